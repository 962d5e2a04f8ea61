"""Entry point. Command `a b` is the function `run_command` of module `fidsync.cli.a_b`."""

import gc
import importlib
import os
import signal
import sys
from typing import Annotated

import typer

from fidsync.cli.output import ExitCode, print_error
from fidsync.cli.parsing import CommandGroup, StrictCommand
from fidsync.errors import ConfigurationError, FidsyncError

# Help panel to command to summary. A name that prefixes other names is a command group.
COMMANDS = {
    "Setup": {
        "demo": "Replicate a simulated file system, destroy it and restore it.",
        "init": "Write a commented configuration and the certificates of both sites.",
        "check": "Test the configuration, certificates, connectivity and repository.",
        "finalize-upgrade": "End a rolling upgrade, and use what the new release has added.",
    },
    "Nodes": {
        "sender": "Run a sender at the primary site.",
        "receiver": "Run a receiver at the backup site.",
        "agent": "Run an agent on a Lustre server.",
        "reload": "Apply a changed configuration to the running nodes.",
        "detach": "Release the pool of a stopped Lustre target, for its failover.",
    },
    "Replication": {
        "status": "Show the replication state and the recovery point age.",
        "dashboard": "Serve the read-only dashboard.",
        "sync": "Wait until all changes made so far are in a recovery point.",
        "pause": "Stop publishing recovery points.",
        "resume": "Continue after a pause.",
        "limit": "Set the bandwidth limit.",
        "resync": "Compare a subtree with the backup and send the differences.",
        "exclude": "Publish recovery points without the data of an unreadable file.",
        "deregister": "Release everything that replication holds on the source.",
    },
    "Recovery": {
        "points": "List the recovery points.",
        "ls": "List a directory of a recovery point.",
        "find": "Search the backup for present or deleted files.",
        "diff": "List the changes between two recovery points.",
        "history": "List the versions of a path.",
        "restore": "Copy a recovery point to a directory.",
        "drill": "Restore and check a sample, and project the time of a whole recovery.",
        "mount": "Mount a recovery point.",
        "mirror": "Keep a directory equal to the newest recovery point.",
        "promote": "Fence the primary site, so that it can no longer publish.",
        "failback": "Copy the backup site's tree to a source, and resume replication from it.",
        "failback-writer": "Write the files of a failback at the primary site.",
    },
    "Repository": {
        "verify": "Check the checksums and the tree structure of the backup.",
        "usage": "Show which directories, users, projects and holds fill the backup.",
        "hold": "Exempt a recovery point from retention.",
        "release": "Remove a hold.",
        "prune": "Apply the retention policy now.",
        "events": "List who held, released, pruned, promoted or failed back, and when.",
        "copy": "Copy the repository to another location.",
        "key": "Replace the key file of an encrypted repository.",
        "key add": "Create another key file that opens the repository.",
        "key revoke-others": "Make the configured key file the only one that opens it.",
    },
    "Simulation": {
        "cluster": "Run both sites as processes on this host.",
        "cluster up": "Create the cluster, or start the nodes that are down.",
        "cluster ps": "List the nodes.",
        "cluster link": "Show or change the emulated link between the sites.",
        "cluster down": "Stop all nodes and keep their data.",
        "sim": "Use the simulated file system.",
        "sim server": "Run a metadata or storage server.",
        "sim drain": "Stop placing new files on a server, or retire an empty one.",
        "sim replay": "Execute a trace of file system operations.",
        "sim load": "Generate changes at a fixed rate.",
        "sim mount": "Mount the simulated file system.",
        "sim stats": "Show the log indexes and the read counters.",
    },
}


def create_app(arguments: list[str]) -> typer.Typer:
    """Import only the command that `arguments` select; the columnar libraries load slowly."""
    app = typer.Typer(
        cls=CommandGroup, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    app.callback()(_declare_global_options)
    groups = {"": app}
    for panel, summaries in COMMANDS.items():
        for name, summary in summaries.items():
            group_name, _, command_name = name.rpartition(" ")
            if any(other.startswith(f"{name} ") for other in summaries):
                groups[name] = typer.Typer(cls=CommandGroup, no_args_is_help=True)
                app.add_typer(groups[name], name=name, help=summary, rich_help_panel=panel)
                continue
            register = groups[group_name].command(
                command_name, cls=StrictCommand, short_help=summary, rich_help_panel=panel
            )
            words = name.split()
            if [word for word in arguments if word != "--"][: len(words)] == words:
                module_name = "_".join(words).replace("-", "_")
                register(importlib.import_module(f"fidsync.cli.{module_name}").run_command)
            else:
                register(lambda: None)
    return app


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"fidsync {version('fidsync')}")
        raise typer.Exit


def _declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Disaster recovery replicator for parallel file systems."""


def main() -> None:
    # If the parent ignores SIGCHLD, `subprocess` reports the exit code 0 for every child.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if sys.argv[1:2] in (["find"], ["usage"]):  # Their threads all submit to the pool of Polars.
        os.environ.setdefault("POLARS_MAX_THREADS", str(min(len(os.sched_getaffinity(0)), 8)))
    # Tasks already run in parallel, and the libraries' own thread pools would compete with them.
    for variable in ("POLARS_MAX_THREADS", "OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS"):
        os.environ.setdefault(variable, "1")
    # Most queries are small, and the streaming engine needs 0.3 ms to start one.
    os.environ.setdefault("POLARS_ENGINE_AFFINITY", "in-memory")
    if sys.argv[1:2] in (["restore"], ["mirror"], ["verify"], ["promote"]):  # These hold leases.
        from fidsync.watchdog import start_supervisor

        start_supervisor()
    # Modules are never garbage. Searching them would add a third to the time of a short command.
    gc.disable()
    app = create_app(sys.argv[1:])
    gc.freeze()
    gc.enable()
    try:
        app(prog_name="fidsync")
    except UnicodeEncodeError as error:  # A file name that must be stored as text, as in TOML.
        line = error.object.split("\n")[error.object.count("\n", 0, error.start)]
        print_error(f"'{line}' cannot be encoded as {error.encoding}")
        sys.exit(ExitCode.USAGE)
    except (FidsyncError, OSError) as error:
        print_error(str(error))
        sys.exit(ExitCode.USAGE if isinstance(error, ConfigurationError) else ExitCode.FAILURE)
