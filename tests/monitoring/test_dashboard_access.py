"""On a loopback address, the dashboard shows file names only to the allowed users."""

import base64
import contextlib
import os
import pwd
import socket
import subprocess
import threading
from unittest import mock

import pytest

from fidsync.errors import ConfigurationError
from fidsync.monitoring.dashboard import DashboardServer
from fidsync.monitoring.socket_owner import find_peer_uid
from tests.support.cli import run_fidsync, start_fidsync

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def create_socket(host, uid):
    own_uid = os.geteuid()
    os.seteuid(uid)
    try:
        return socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    finally:
        os.seteuid(own_uid)


def fetch_status_code(host, port, uid, header=b""):
    with create_socket(host, uid) as client:
        client.connect((host, port))
        client.sendall(b"GET /status.json HTTP/1.0\r\nHost: localhost\r\n%s\r\n" % header)
        with client.makefile("rb") as reply:
            return int(reply.read().split()[1])


@contextlib.contextmanager
def serve_one_request(host):
    address = f"[{host}]:0" if ":" in host else f"{host}:0"
    with DashboardServer(address, mock.Mock(encode_document=lambda: b"{}")) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        yield server.server_port


@pytest.mark.parametrize("is_own_user", [True, pytest.param(False, marks=requires_root)])
@pytest.mark.parametrize(
    ("server_host", "host"), [("127.0.0.1",) * 2, ("127.0.0.1", "::ffff:127.0.0.1"), ("::1",) * 2]
)
def test_dashboard_refuses_other_users(server_host, host, is_own_user):
    if ":" in host:
        try:
            socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        except OSError:
            pytest.skip("this host has no IPv6 loopback address")
    with serve_one_request(server_host) as port:
        status_code = fetch_status_code(host, port, os.geteuid() if is_own_user else 4321)
    assert status_code == (200 if is_own_user else 403)


def test_other_address_needs_a_password(monkeypatch):
    with pytest.raises(ConfigurationError, match="FIDSYNC_DASHBOARD_PASSWORD"):
        DashboardServer("0.0.0.0:0", mock.Mock()).server_close()
    monkeypatch.setenv("FIDSYNC_DASHBOARD_PASSWORD", "s\xe9cret")
    credentials = (base64.b64encode(f"fidsync:{text}".encode()) for text in ("s\xe9cret", "other"))
    codes = []
    for value in (*credentials, b"\xff", None):
        with serve_one_request("0.0.0.0") as port:
            header = b"Authorization: Basic %s\r\n" % value if value else b""
            codes.append(fetch_status_code("127.0.0.1", port, os.geteuid(), header))
    assert codes == [200, 401, 401, 401]


def test_closed_socket_has_no_owner():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        with listener.accept()[0] as connection:
            assert find_peer_uid(connection) == os.geteuid()
            client.close()
            assert find_peer_uid(connection) is None


@requires_root
def test_option_admits_only_the_named_user(create_cluster):
    config_path, user = create_cluster(start=False).config_path, pwd.getpwnam("nobody")
    arguments = "dashboard", "-c", config_path, "--listen", "127.0.0.1:0", "--allow-user"
    with start_fidsync(*arguments, user.pw_name, stdout=subprocess.PIPE) as process:
        port = int(process.stdout.readline().rpartition(":")[2].strip("/\n"))
        codes = [fetch_status_code("127.0.0.1", port, uid) for uid in (0, user.pw_uid, 4321)]
    assert codes == [200, 200, 403]
    assert "is not a user" in run_fidsync(*arguments, "no such user", expected_exit_code=2).stderr
