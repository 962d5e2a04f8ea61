"""Reads the tree of a point from the repository's tables, by the documented format.

Versions, resets, extents and pending rows are resolved here, not by fidsync's query code.
"""

import io
import itertools
import stat
from collections import Counter, defaultdict

import msgspec
import polars as pl
import pyarrow.parquet as pq
from blake3 import blake3
from msgspec.structs import replace
from pyroaring import BitMap64

from fidsync.changelog.fid import ROOT_FID
from fidsync.errors import CorruptDataError
from fidsync.repository.format.packs import read_intact_chunks
from fidsync.repository.format.tables import CHUNKS, TABLES
from fidsync.repository.store.base import ObjectMissingError
from tests.faults.model import (
    CHECKED_ROOT,
    STRIPE_BYTES,
    Entry,
    Omission,
    decode_path,
    hash_stripes,
    normalize_time,
)

KEY_COLUMNS = {
    "entries": ("parent_fid", "name"),
    "inodes": ("fid",),
    "chunks": ("fid", "offset"),
    "pending": ("fid", "offset", "batch_id"),
}


def list_copy_keys(key):
    return [key] if key.endswith(".pack") else [key, f"copies/{key}"]


class ParquetTables:
    """All row versions of a manifest, in memory. Suits only a small repository."""

    def __init__(self):
        self._rows_by_run = {}

    def load_manifest(self, repository, manifest):
        """Return the runs that have no intact copy."""
        self._versions = {table: defaultdict(list) for table in KEY_COLUMNS}
        rows_by_run, lost_runs = {}, []
        for run in repository.catalog.list_runs(manifest):
            # The object is read every time, so that cached rows cannot hide its loss.
            if (data := read_intact_copy(repository.store, run)) is None:
                lost_runs.append(run)
                continue
            if run.table not in KEY_COLUMNS or run.epoch != manifest.epoch:
                continue
            rows = self._rows_by_run.get(run.checksum)
            rows = rows or pq.ParquetFile(io.BytesIO(data)).read(use_threads=False).to_pylist()
            rows_by_run[run.checksum] = rows
            for row in rows:
                self._versions[run.table][row[KEY_COLUMNS[run.table][0]]].append(row)
        self._rows_by_run = rows_by_run
        return lost_runs

    def list_duplicate_chunks(self, point_id):
        """Return the keys that have several rows of `point_id`, or data under a hole of that point.

        The order of such rows is undefined.
        """
        rows = itertools.chain.from_iterable(self._versions["chunks"].values())
        rows = [row for row in rows if row["point_id"] == point_id]
        counts = Counter((row["fid"], row["offset"], bool(row.get("is_patch"))) for row in rows)
        holes = [row for row in rows if row["deleted"] and row.get("is_patch")]
        return [key[:2] for key, count in counts.items() if count > 1] + [
            (row["fid"], row["offset"])
            for hole, row in itertools.product(holes, rows)
            if row["fid"] == hole["fid"] and not row["deleted"]
            if -row["length"] < row["offset"] - hole["offset"] < hole["length"]
        ]

    def read_rows(self, table, point_id, fids=None):
        """Return the live rows whose first key column is in `fids`, by default all."""
        versions, live_rows = self._versions[table], []
        for fid in list(versions) if fids is None else fids:
            rows = [row for row in versions[fid] if row["point_id"] <= point_id]
            reset_id = max((row["point_id"] for row in rows if row.get("resets_file")), default=0)
            rows.sort(key=lambda row: (row["point_id"], row["deleted"]))
            newest = {
                tuple(row[name] for name in KEY_COLUMNS[table]): row
                for row in rows
                if not row.get("is_patch")
            }
            parts = [row for _, row in sorted(newest.items()) if not row["deleted"]]
            for patch in (row for row in rows if row.get("is_patch")):
                parts = [part for row in parts for part in subtract_patch(row, patch)]
                parts += [] if patch["deleted"] else [patch]
                parts.sort(key=lambda row: row["offset"])
            live_rows += [row for row in parts if row["point_id"] >= reset_id]
        return live_rows


def subtract_patch(row, patch):
    """Return the parts of `row` that remain. Rows of one point stay overlapping, as a defect."""
    start, end = row["offset"], row["offset"] + row["length"]
    patch_start, patch_end = patch["offset"], patch["offset"] + patch["length"]
    if row["point_id"] >= patch["point_id"] or patch_end <= start or end <= patch_start:
        return [row]
    return [
        row
        | {
            "offset": part_start,
            "length": part_end - part_start,
            "chunk_length": row.get("chunk_length") or row["length"],
            "offset_in_chunk": (row.get("offset_in_chunk") or 0) + part_start - start,
        }
        for part_start, part_end in [(start, patch_start), (patch_end, end)]
        if part_start < part_end
    ]


class ViewTables:
    """The same interface on fidsync's `View`, which reads only the rows that it needs."""

    def load_manifest(self, repository, manifest):
        self._open_view = lambda point_id: repository.open_view(manifest, point_id)
        return []

    def list_duplicate_chunks(self, _point_id):
        return []  # A view returns one row per key.

    def read_rows(self, table, point_id, fids=None):
        view = self._open_view(point_id)
        if fids is None:
            pages = view.scan_table(TABLES[table])
        elif table == "entries":
            pages = view.list_entries(BitMap64(fids))
        else:
            pages = [view.read_rows(TABLES[table], BitMap64(fids))]
        return [row for page in pages for row in page.to_dicts()]


def read_intact_copy(store, run):
    for key in list_copy_keys(run.object_key):
        try:
            data = store.get(key)
        except (ObjectMissingError, CorruptDataError):  # Decryption detects corruption.
            continue
        if blake3(data).hexdigest().startswith(run.checksum):
            return data
    return None


def read_run_rows(store, run, columns):
    data = read_intact_copy(store, run)
    return pq.ParquetFile(io.BytesIO(data)).read(columns).to_pylist() if data else []


class PointContents:
    """The checked subtree of one point, and the defects of its rows."""

    def __init__(self, store, tables, point_id, damage, hash_cache):
        """`damage` has the manifest's damage records, and the lost runs that still lack one."""
        self._hash_cache = hash_cache  # Shared by the points of one manifest.
        self.tree, self.errors, self.lost_keys = {}, [], set()
        self._store, self._tables, self._point_id = store, tables, point_id
        self._damage = [item for item in damage if affects_point(item, point_id)]
        # Further records of one object have the suffix "#N".
        self.lost_keys.update(item.object_key.partition("#")[0] for item in self._damage)
        self.pending_rows = tables.read_rows("pending", point_id)
        self.pending_fids = {row["fid"] for row in self.pending_rows}
        self._unread_fids = {row["fid"] for row in self.pending_rows if not row["length"]}
        fids, listed_fids = {"": ROOT_FID}, set()
        while fids:
            entries = self._read_entries(set(fids.values()))
            directories = {}
            for path, fid in fids.items():
                if fid not in entries:
                    self.errors.append(f"{path!r} has neither an inode nor a pending row")
                elif fid in listed_fids:
                    self.errors.append(f"directory {path!r} has two paths")
                else:
                    self.tree[path] = entries[fid]
                    if stat.S_ISDIR(entries[fid].mode):
                        directories[fid] = path
                        listed_fids.add(fid)
            fids = {
                path: row["fid"]
                for row in tables.read_rows("entries", point_id, directories)
                if (path := f"{directories[row['parent_fid']]}/{decode_path(row['name'])}")
                if f"{path}/".startswith(f"{CHECKED_ROOT}/")
            }

    def _read_entries(self, fids):
        entries = {}
        for fid in fids:
            if self._is_damaged(fid, "entries", "inodes", "pending"):
                entries[fid] = Entry(fid, omission=Omission.DAMAGED_INODE)
            elif fid in self._unread_fids:
                entries[fid] = Entry(fid, omission=Omission.PENDING_INODE)
        sizes = {}
        for row in self._tables.read_rows("inodes", self._point_id, fids - entries.keys()):
            fid, entry = row["fid"], create_entry(row)
            if fid in self.pending_fids:
                entry = entry.omit_fields(Omission.PENDING_DATA)
            elif stat.S_ISREG(entry.mode) and row["data_version"] is None:
                entry = entry.omit_fields(Omission.EXCLUDED_DATA)
            elif stat.S_ISREG(entry.mode) and self._is_damaged(fid, "chunks"):
                entry = entry.omit_fields(Omission.DAMAGED_DATA)
            elif stat.S_ISREG(entry.mode):
                sizes[fid] = entry.size
            entries[fid] = entry
        extents = defaultdict(list)
        for row in self._tables.read_rows("chunks", self._point_id, sizes):
            extents[row["fid"]].append(row)
        keys = {f: (size, *(tuple(r.values()) for r in extents[f])) for f, size in sizes.items()}
        new_fids = [fid for fid in sizes if keys[fid] not in self._hash_cache]
        rows = [row for fid in new_fids for row in extents[fid]]
        chunks = iter(rows and read_intact_chunks(self._store, pl.DataFrame(rows, CHUNKS.schema)))
        for fid in new_fids:
            parts = [(row, next(chunks)) for row in extents[fid]]
            if lost_keys := {row["pack_key"] for row, data in parts if data is None}:
                self.lost_keys |= lost_keys
                entries[fid] = entries[fid].omit_fields(Omission.DAMAGED_DATA)
                del keys[fid]
            else:
                self._hash_cache[keys[fid]] = self._hash_file(sizes[fid], parts)
        for fid, key in keys.items():
            entries[fid] = replace(entries[fid], stripe_hashes=self._hash_cache[key])
        return entries

    def _hash_file(self, size, parts):
        content, previous_end = bytearray(size), 0
        for row, data in parts:
            start, end = row["offset"], row["offset"] + row["length"]
            # Data past the size would reappear when the file grows.
            if start < previous_end or end > min(size, start - start % STRIPE_BYTES + STRIPE_BYTES):
                self.errors.append(
                    f"extent {start}-{end} of FID {row['fid']} overlaps one that ends at "
                    f"{previous_end}, crosses a block boundary, or passes the size {size}"
                )
            content[start:end], previous_end = data, end
        return hash_stripes(content)

    def _is_damaged(self, fid, *tables):
        return any(
            item.table in tables
            and item.first_row_key[0] <= fid <= item.last_row_key[0]
            and (item.fids is None or fid in item.fids)
            for item in self._damage
        )


def affects_point(damage, point_id):
    repaired_point_id = getattr(damage, "repaired_point_id", None) or point_id + 1
    return damage.table in KEY_COLUMNS and damage.min_point_id <= point_id < repaired_point_id


def create_entry(row):
    mode, xattrs = row["mode"], msgspec.msgpack.decode(row["xattrs"]) if row["xattrs"] else {}
    return Entry(
        fid=row["fid"],
        mode=mode,
        owner=(row["uid"], row["gid"]),
        link_count=0 if stat.S_ISDIR(mode) else row["link_count"],
        mtime_ns=normalize_time(row["mtime_ns"]),
        size=row["size"] if stat.S_ISREG(mode) else 0,
        symlink_target=decode_path(row["symlink_target"] or b""),
        xattrs={name.decode(): value.decode() for name, value in xattrs.items()},
    )
