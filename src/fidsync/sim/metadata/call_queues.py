"""Delays that all of the replicator's processes share: bounded call slots, and mounts."""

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
        self._end_times = {name: end for name, end in self._end_times.items() if end > now}
        end_time = self._end_times.get(request.queue_name, now) + request.seconds
        self._end_times[request.queue_name] = end_time
        return end_time - now
