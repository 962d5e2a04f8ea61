"""The agent runs as root, so whoever can replace its configuration or CA controls the server."""

import stat
from pathlib import Path

from fidsync.errors import ConfigurationError


def require_root_ownership(path: Path) -> None:
    """Raise `ConfigurationError` if a user other than root can change what `path` refers to."""
    path = path.absolute()
    for component in (path, *path.parents):
        status = component.stat()
        is_sticky_directory = stat.S_ISDIR(status.st_mode) and status.st_mode & stat.S_ISVTX
        is_shared = status.st_mode & (stat.S_IWGRP | stat.S_IWOTH) and not is_sticky_directory
        if status.st_uid != 0 or component.lstat().st_uid != 0 or is_shared:
            raise ConfigurationError(
                f"the agent does not trust {path}, because a user other than root can modify "
                f"{component}; apply `chown -h root` and `chmod go-w` to it"
            )
        if component.is_symlink():
            require_root_ownership(component.parent / component.readlink())
