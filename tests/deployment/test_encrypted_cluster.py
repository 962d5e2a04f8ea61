import os

from fidsync.config import KEY_FILE_VARIABLE, read_settings
from fidsync.sim.replay import trace
from tests.support.cli import run_fidsync
from tests.support.traces import apply_line, write_trace
from tests.support.waiting import wait_until


def test_encrypted_backup_restores_only_with_its_current_key(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv(KEY_FILE_VARIABLE, "")  # Undoes the export by `load_config` afterwards.
    environment = dict(os.environ)
    old_key, new_key = tmp_path / "etc/repository.key", tmp_path / "new.key"
    run_fidsync("init", tmp_path / "etc", "--encrypt")
    assert read_settings(tmp_path / "etc/fidsync.toml")["encryption"] == {"key_file": old_key.name}
    cluster = create_cluster({"encryption": {"key_file": str(old_key)}}, shards=1, storage_nodes=1)
    lines = [trace.Create("secret-name", 0o644), trace.Write("secret-name", 0, 300_000, seed=1)]
    for line in lines:
        apply_line(tmp_path, line)
    data = (tmp_path / "secret-name").read_bytes()
    cluster.run("sim", "replay", write_trace(tmp_path / "trace", lines))
    cluster.run("sync", "--hold", "secret-label", "--timeout", 60)
    assert "equals the source" in cluster.run("verify", "--against-source", env=environment).stdout
    repository = cluster.directory / "repository"
    slots = {path: path.read_bytes() for path in repository.glob("**/encryption/slots/*")}
    for path in slots:
        path.unlink()
    wait_until(lambda: all(map(os.path.exists, slots)))
    cluster.stop()

    assert len(slots) == 2 and all(path.read_bytes() == slot for path, slot in slots.items())
    stored = b"".join(path.read_bytes() for path in repository.rglob("*") if path.is_file())
    assert len(stored) > len(data)
    assert b"secret-" not in stored and b"repository_id" not in stored and data[:16] not in stored

    cluster.run("mirror", "--repository", repository, "--once", tmp_path / "copy", env=environment)
    assert (tmp_path / "copy/secret-name").read_bytes() == data

    cluster.run("key", "add", new_key, env=environment)
    cluster.update_settings({"encryption": {"key_file": str(new_key)}})
    output = cluster.run("key", "revoke-others", env=environment).stdout
    assert "files: 1" in output and "replicate to a new repository" in output

    def restore_backup(key_path, expected_exit_code):
        arguments = ["restore", "--repository", repository, "--workers", 2, tmp_path / "restored"]
        variables = environment | {KEY_FILE_VARIABLE: str(key_path)}
        return run_fidsync(*arguments, env=variables, expected_exit_code=expected_exit_code).stderr

    assert "the repository is encrypted" in restore_backup("", 2)
    assert f"{old_key} is not a key of repository" in restore_backup(old_key, 2)
    restore_backup(new_key, 0)
    assert (tmp_path / "restored/secret-name").read_bytes() == data
