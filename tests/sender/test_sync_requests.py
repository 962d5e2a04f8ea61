from fidsync.protocol.sender import Sync
from fidsync.sender.coordinator import sync_requests


def test_request_gets_one_more_cut_after_its_plan_was_closed(monkeypatch):
    monkeypatch.setattr(sync_requests, "_POLL_SECONDS", 0)
    requests = sync_requests.SyncRequests()
    requests.poll_request(Sync("request", keep_snapshot=False))

    def is_cut_requested():
        requests.interrupt_wait()
        return requests.wait_for_cut(3600)

    for expected in (True, False):
        requests.assign_cut("snapshot")
        assert not is_cut_requested()
        requests.repeat_cut()
        assert is_cut_requested() == expected
