from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.errors import ConfigurationError, UnreachableError
from fidsync.protocol.receiver import ListKeys
from fidsync.protocol.sender import ApplyControls
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from fidsync.rpc.server import Server
from fidsync.sim.client import SimulatorClient


def send_ping(client_tls, server_tls):
    with closing(Server("127.0.0.1:0", server_tls, {})) as server:
        Client(f"127.0.0.1:{server.port}", client_tls).call(Ping())


def test_old_and_new_certificates_interoperate_only_while_both_authorities_are_trusted(tmp_path):
    for name in ("old", "new"):
        create_certificates(tmp_path / name)
    old, new = (
        get_tls_config(tmp_path / "old", "primary"),
        get_tls_config(tmp_path / "new", "backup"),
    )
    bundle_path = tmp_path / "both.crt"
    bundle_path.write_text("".join(path.read_text() for path in tmp_path.glob("*/ca.crt")))
    trusting_old, trusting_new = (replace(tls, ca_file=str(bundle_path)) for tls in (old, new))

    send_ping(trusting_old, trusting_new)
    send_ping(trusting_new, trusting_old)
    with pytest.raises(UnreachableError):
        send_ping(trusting_old, new)


def test_backup_site_can_observe_but_not_command_the_primary(cluster):
    with SimulatorClient(cluster.config) as client:
        client.mkdir("/directory")
    cluster.run("sync")
    config = cluster.config
    Path(config.primary_tls.key_file).unlink()

    assert cluster.run_json("status")["backlog_records"] == 0
    cluster.run("sync", "--hold", "drill")
    cluster.run("verify", "--against-source")
    cluster.run("check", "--site", "backup")
    for arguments in (["pause"], ["resync", "/directory"], ["deregister", "--yes"]):
        assert "primary_tls.key_file" in cluster.run(*arguments, expected_exit_code=2).stderr
    for [node], request in [(config.senders, ApplyControls()), (config.receivers, ListKeys(""))]:
        with pytest.raises(ConfigurationError, match="fidsync primary site"):
            Client(node.address, config.backup_tls).call(request)
    assert cluster.get_status()["state"] == "ok"
