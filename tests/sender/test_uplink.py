import threading
import time
from types import SimpleNamespace

from fidsync.protocol.tasks import UploadClass
from fidsync.repository.format.tables import BLOCK_BYTES
from fidsync.rpc.cancellation import check_cancellation
from fidsync.sender import admission
from fidsync.sender.admission import MAX_PACK_BYTES
from fidsync.sender.uplink import Uplink
from tests.support.waiting import wait_until


def test_large_pack_is_given_up_soon_after_the_link_slows_down(monkeypatch):
    def send_request(_request, _lane):
        if is_link_slow.is_set():
            wait_until(check_cancellation)

    monkeypatch.setattr(admission, "_LARGE_PACK_OVERRUN_SECONDS", 0.01)
    monkeypatch.setattr(admission, "_HISTORY_SECONDS", 3600)
    receivers, is_link_slow = SimpleNamespace(call=send_request), threading.Event()
    monkeypatch.setattr("fidsync.sender.uplink.ServerPool", lambda *_, **__: receivers)
    uplink = Uplink(SimpleNamespace(receivers=[]), lambda: None)

    def put_pack():
        data = bytes(MAX_PACK_BYTES)
        return uplink.start_pack("key", data, UploadClass.WINDOW, time.monotonic()).result()

    wait_until(lambda: put_pack() and uplink.pack_bytes == MAX_PACK_BYTES)
    is_link_slow.set()
    assert not put_pack()
    assert uplink.pack_bytes == BLOCK_BYTES
