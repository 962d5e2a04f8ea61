"""The range of the times in an inode row."""

_MAX_TIME_NS = 2**63 - 1  # The year 2262. File systems store up to 64 bits of seconds.


def clamp_time(time_ns: int) -> int:
    return max(-_MAX_TIME_NS, min(time_ns, _MAX_TIME_NS))
