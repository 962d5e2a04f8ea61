"""Can a short alias of a directory avoid EXDEV for a rename out of a long path in an overlay?

The kernel stores the old path of a renamed directory, up to `redirect_max` bytes. This script gives
the parent a redirect to a short name, in a lower layer or in the upper one, and tries the rename.
It requires root. See journal/bugs/overlay-limits.md.
"""

import errno
import os
import subprocess
import tempfile
from pathlib import Path

# The layer that has the redirect, and the length of the renamed directory's name.
CASES = [(None, 10), (None, 100), ("middle", 100), ("upper", 100), ("upper", 255)]
PARENT_NAME = "p" * 200
OPTIONS = "lowerdir=middle:lower,upperdir=upper,workdir=work,redirect_dir=on,metacopy=on"


def try_rename(root: Path, redirect_layer: str | None, name_length: int) -> str:
    for name in ("lower", "middle", "upper", "work", "mount"):
        (root / name).mkdir()
    child_name = "c" * name_length
    (root / "lower" / ("a" if redirect_layer else PARENT_NAME) / child_name).mkdir(parents=True)
    if redirect_layer:
        (parent := root / redirect_layer / PARENT_NAME).mkdir()
        os.setxattr(parent, "trusted.overlay.redirect", b"/a")
    command = ["mount", "-t", "overlay", "-o", OPTIONS, "overlay", "mount"]
    subprocess.run(command, cwd=root, check=True)
    try:
        assert os.listdir(root / "mount" / PARENT_NAME) == [child_name]
        (root / "mount" / PARENT_NAME / child_name).rename(root / "mount" / "renamed")
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    finally:
        subprocess.run(["umount", root / "mount"], check=True)
    return "renamed"


def main() -> None:
    for redirect_layer, name_length in CASES:
        with tempfile.TemporaryDirectory() as directory:
            result = try_rename(Path(directory), redirect_layer, name_length)
        print(f"redirect in {redirect_layer or 'no'} layer, name of {name_length} bytes: {result}")


if __name__ == "__main__":
    main()
