import os

from fidsync.recovery.destination.attributes import _remove_xattrs


def test_attribute_that_another_host_has_removed_is_no_error(tmp_path, monkeypatch):
    os.setxattr(tmp_path, "user.obsolete", b"1")
    with monkeypatch.context() as patch:
        patch.setattr(os, "listxattr", lambda *_, **__: ["user.removed", "user.obsolete"])
        _remove_xattrs(bytes(tmp_path), set(), follow_symlinks=False)
    assert "user.obsolete" not in os.listxattr(tmp_path)
