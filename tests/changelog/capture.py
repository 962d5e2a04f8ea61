"""Reads change logs and tree listings captured from Lustre 2.18.0 with four metadata servers."""

import json
from pathlib import Path

import polars as pl

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import parse_fid

CAPTURE_DIRECTORY = Path(__file__).parent.parent / "fixtures" / "lustre"


def load_cut(capture, cut_name):
    return json.loads((CAPTURE_DIRECTORY / capture / f"cut-{cut_name}.json").read_text())


def load_entries(capture, cut_name):
    return {
        (parse_fid(parent_fid), bytes.fromhex(name)): parse_fid(fid)
        for parent_fid, name, fid, _ in load_cut(capture, cut_name)["entries"]
    }


def load_window_records(capture, start_cut_name, end_cut_name):
    """A `start_cut_name` of None selects the records from the first index."""
    end_indexes = load_cut(capture, end_cut_name)["indexes"]
    start_indexes = load_cut(capture, start_cut_name)["indexes"] if start_cut_name else [0] * 4
    log_paths = sorted((CAPTURE_DIRECTORY / capture).glob("MDT*.bin"))
    return pl.concat(
        decode_records(path.read_bytes()).filter(pl.col("index").is_between(start + 1, end))
        for path, start, end in zip(log_paths, start_indexes, end_indexes, strict=True)
    )


def apply_changes(entries, changes):
    result = dict(entries)
    for parent_fid, name, old_fid, new_fid in changes.iter_rows():
        assert result.pop((parent_fid, name), 0) == old_fid
        if new_fid:
            result[parent_fid, name] = new_fid
    return result
