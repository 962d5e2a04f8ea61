from contextlib import closing

import pytest
from msgspec.structs import replace

from fidsync.cluster.certificates import create_certificates, get_tls_config
from fidsync.errors import UnreachableError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import Ping
from fidsync.rpc.server import Server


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
