"""The time that the replicator's processes together spend in a server's bounded call slots."""

import time

from fidsync.rpc.protocol import CrossSiteRequest


class ReserveTime(CrossSiteRequest[float]):
    """Appends work to a queue, and returns the seconds until that work has ended."""

    queue_name: str
    seconds: float


class CallQueues:
    def __init__(self) -> None:
        self._end_times: dict[str, float] = {}

    def reserve_time(self, request: ReserveTime) -> float:
        now = time.monotonic()
        end_time = max(self._end_times.get(request.queue_name, now), now) + request.seconds
        self._end_times[request.queue_name] = end_time
        return end_time - now
