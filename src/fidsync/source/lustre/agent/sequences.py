"""The FID location database, which says which MDT has each sequence. MDT0000 has all of it."""

import re

from fidsync.source.lustre.agent.node import Node, read_parameter
from fidsync.source.lustre.messages import ROOT_TARGET


def list_sequence_ranges(node: Node) -> list[tuple[int, int, int]]:
    return parse_sequence_ranges(
        read_parameter(f"fld/srv-{node.get_device_name(ROOT_TARGET)}/fldb")
    )


def parse_sequence_ranges(text: str) -> list[tuple[int, int, int]]:
    """Return the start, the exclusive end and the MDT index of each range."""
    rows = re.findall(r"\[(0x\w+)-(0x\w+)[\])]:(\w+):mdt", text)
    return [(int(start, 16), int(end, 16), int(index, 16)) for start, end, index in rows]
