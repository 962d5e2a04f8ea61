"""Restores layouts, striping, project IDs and flags on a real Lustre, and asks `lfs` for them."""

import pytest

from tests.source.deployment import TIMEOUT_SECONDS, start_deployment

pytestmark = pytest.mark.timeout(1800)

CREATION = """
lfs setstripe -c 2 -S 256K plain
lfs setstripe -E 1M -c 1 -E -1 -c 2 -S 2M composite
lfs mirror create -N2 mirrored
lfs setstripe -E -1 -c 1 --ec-expert 1+1 coded
lfs mkdir -c 2 striped
mkdir defaults first second
lfs setstripe -c 2 -S 512K defaults
lfs setdirstripe -D -c 2 defaults
lfs project -sp 11 first
lfs project -sp 12 second
mkdir first/directory
for name in plain composite mirrored striped/file defaults/file first/file; do
    echo data >> $name
done
ln plain link
ln -s target symlink
mkfifo first/fifo
lfs project -p 13 symlink first/fifo
chattr +i plain
chattr +ad composite
"""
MODIFICATION = """
mv first/file second/file
lfs project -sp 12 first/directory
mv first/directory second/directory
lfs setstripe -d defaults
lfs setdirstripe -d defaults
lfs project -p 0 symlink
echo more >> composite
chattr -i plain
mv plain renamed
"""
DESCRIPTION = """
for name in $(find . -mindepth 1 | sort); do
    echo "== $name"
    lfs project -d $name
    if [ -d $name ]; then
        lfs getdirstripe -c $name
    elif [ -f $name ]; then
        lfs getstripe $name | grep -E 'stripe_(count|size)|lmm_pattern|e_end|mirror_count|link_id'
    fi
done
lfs getstripe -d -c -S defaults
lfs getdirstripe -D -c defaults
lsattr -d $(find . -mindepth 1 -maxdepth 1 ! -type l | sort)
"""


def test_restore_and_mirror_keep_the_properties(lustre_site, tmp_path):
    def run_script(directory, script):
        return client.run_command("sh", "-ec", f'cd "$0"; {script}', client.get_path(directory))

    client, root, copies = lustre_site.client, *(lustre_site.create_directory() for _ in range(2))
    with start_deployment(lustre_site, tmp_path) as deployment:
        for script, commands in [(CREATION, ["restore", "mirror"]), (MODIFICATION, ["mirror"])]:
            run_script(root, script)
            deployment.run("sync", "--timeout", TIMEOUT_SECONDS)
            for command in commands:
                destination = client.get_path(f"{copies}/{command}")
                options = ["--once"] if command == "mirror" else []
                deployment.run_on_client(
                    command, *options, "--path", root, "--workers", 1, destination
                )
                assert run_script(f"{copies}/{command}", DESCRIPTION) == run_script(
                    root, DESCRIPTION
                )
        deployment.run("verify", "--against-source")
    for directory in (root, copies):
        run_script(directory, "chattr -R -ia .; rm -r *")
