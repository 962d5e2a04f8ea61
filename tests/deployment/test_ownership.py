import os

import pytest

from fidsync.deployment.ownership import require_root_ownership
from fidsync.errors import ConfigurationError
from tests.support.cli import run_fidsync

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def test_agent_refuses_a_ca_file_of_the_service_account(tmp_path):
    run_fidsync("init", tmp_path)
    os.chown(tmp_path / "tls/ca.crt", 1234, 1234)
    arguments = ["agent", "-c", tmp_path / "fidsync.toml", "--name", "server0"]
    result = run_fidsync(*arguments, expected_exit_code=2, timeout=30)
    assert f"can modify {tmp_path}/tls/ca.crt" in result.stderr


def test_directories_of_a_symlink_target_must_be_private_too(tmp_path):
    (tmp_path / "directory").mkdir(mode=0o750)
    (tmp_path / "directory/file").touch(mode=0o640)
    (tmp_path / "link").symlink_to("directory/file")
    require_root_ownership(tmp_path / "link")
    (tmp_path / "directory").chmod(0o770)
    with pytest.raises(ConfigurationError, match=r"can modify \S+/directory;"):
        require_root_ownership(tmp_path / "link")


def test_symlink_of_another_user_in_a_sticky_directory_is_refused(tmp_path):
    tmp_path.chmod(0o1770)
    (tmp_path / "file").touch(mode=0o640)
    (tmp_path / "link").symlink_to("file")
    os.lchown(tmp_path / "link", 1234, 1234)
    with pytest.raises(ConfigurationError, match=r"can modify \S+/link;"):
        require_root_ownership(tmp_path / "link")
