"""The order of a snapshot's mount and its destruction, on a mock agent."""

import threading
from contextlib import closing

from fidsync.source.lustre import messages
from fidsync.source.lustre.adapter import LustreSource
from tests.source.test_lustre_agent import CONSUMER, captured_node, start_agents  # noqa: F401


def test_configuration_is_not_erased_during_a_mount(start_agents, captured_node):  # noqa: F811
    is_mounting, is_erased, events = threading.Event(), threading.Event(), []

    def mount_snapshot(request):
        if request.target == messages.ROOT_TARGET:
            is_mounting.set()
            is_erased.wait(1)
            events.append("mounted")

    def erase_configuration(_request):
        events.append("erased")
        is_erased.set()

    config = start_agents(
        captured_node.handlers
        | {
            messages.ListSnapshots: lambda _: ["cut"],
            messages.HasConfiguration: lambda _: True,
            messages.MountSnapshot: mount_snapshot,
            messages.EraseConfiguration: erase_configuration,
            messages.MountClient: lambda _: None,
            messages.UnmountClient: lambda _: None,
            messages.DestroySnapshot: lambda _: None,
        }
    )
    with closing(LustreSource(config.source, config.primary_tls, CONSUMER)) as source:
        source._mounter.start_mount("cut", [])
        assert is_mounting.wait(60)
        source.destroy_snapshot("cut")
    assert events == ["mounted", "erased"]
