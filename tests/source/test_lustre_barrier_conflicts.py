"""`check --time-cut` and the coordinator request a barrier of Lustre at the same time."""

from unittest import mock

import pytest

from fidsync.source.lustre import barriers, messages
from fidsync.source.lustre.agent import management
from fidsync.source.lustre.agent.node import CommandError
from fidsync.source_errors import BarrierConflictError


def test_second_barrier_can_be_repeated_and_leaves_the_first_intact(monkeypatch):
    def run_tool(_tool, command, *_arguments):
        if command == "barrier_freeze" and states[-1] == "frozen":
            raise CommandError("Operation already in progress")
        if command != "barrier_stat":
            states.append("frozen" if command == "barrier_freeze" else "thawed")
        return states[-1]

    def call_target(_target, request):
        return {messages.Freeze: service.freeze, messages.Thaw: service.thaw}[type(request)](
            request
        )

    states, router = ["thawed"], mock.Mock(call_target=call_target)
    router.list_targets.return_value = ["OST0000"]
    monkeypatch.setattr(management, "run_tool", run_tool)
    monkeypatch.setattr(management, "start_restarting_thread", mock.Mock())
    scope = barriers._Scope(["OST0000"], [], [], "", {})
    monkeypatch.setattr(barriers.BarrierController, "_prepare_targets", lambda _: scope)
    service = management.ManagementService(mock.Mock())
    first, second = (barriers.BarrierController(router, mock.Mock(), list, 0) for _ in range(2))
    barrier = first.freeze(60)
    with pytest.raises(BarrierConflictError):
        second.freeze(60)
    router.call_reachable_targets.assert_not_called()  # It would send `StopFlushing`.
    assert first.thaw(barrier)
    assert second.thaw(second.freeze(60))
