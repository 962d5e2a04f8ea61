"""`fidsync dashboard`."""

import contextlib
import pwd
import threading
import time
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption
from fidsync.errors import ConfigurationError
from fidsync.monitoring.dashboard import PASSWORD_VARIABLE, DashboardServer, History
from fidsync.monitoring.reader import DEFAULT_FLAG_TIMEOUT_SECONDS
from fidsync.monitoring.settings import RunningStatusReader


def run_command(
    config_path: ConfigOption,
    listen: Annotated[
        str,
        typer.Option(
            metavar="HOST:PORT",
            help=f"Any other address than loopback needs {PASSWORD_VARIABLE}.",
        ),
    ] = "127.0.0.1:8377",
    user_names: Annotated[
        list[str] | None,
        typer.Option(
            "--allow-user", metavar="NAME", help="Also answer this local user. Repeatable."
        ),
    ] = None,
) -> None:
    """Serve the read-only dashboard until interrupted.

    On a loopback address, it answers only root, its own user and each --allow-user.
    """
    allowed_uids = list(map(_find_uid, user_names or []))
    history = History(reader := RunningStatusReader(config_path, DEFAULT_FLAG_TIMEOUT_SECONDS))
    server = DashboardServer(listen, history, allowed_uids)
    if allowed_uids and server.allowed_uids is None:
        raise ConfigurationError(f"--allow-user needs a loopback address, but --listen is {listen}")
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(f"Dashboard: http://{listen.rpartition(':')[0]}:{server.server_port}/", flush=True)
    with contextlib.suppress(KeyboardInterrupt):
        while True:
            time.sleep(reader.config.monitoring.poll_interval_seconds)
            history.take_sample()


def _find_uid(user_name: str) -> int:
    try:
        return pwd.getpwnam(user_name).pw_uid
    except KeyError:
        raise ConfigurationError(f"--allow-user {user_name!r} is not a user of this host") from None
