"""Random operations with the records that Lustre 2.18 writes for them, after `mdd_dir.c`."""

import itertools
import random
from dataclasses import dataclass, field

from fidsync.changelog.decoder import decode_records
from fidsync.changelog.fid import ROOT_FID
from fidsync.changelog.records import CLF_LAST_LINK, RecordType, encode_record


@dataclass
class Stripe:
    """A plain directory is its own only stripe."""

    fid: int
    entries: dict = field(default_factory=dict)
    logged_fid: int = 0  # Lustre's `mod_striped_pfid`, which no migration invalidates.


@dataclass
class Directory:
    stripes: list
    old_stripes: list = field(default_factory=list)  # Not empty during a migration.


class MigrationModel:
    def __init__(self, seed, logs_stripes=False):
        self._logs_stripes = logs_stripes  # As Lustre 2.15 does.
        self.directories = {ROOT_FID: Directory([Stripe(ROOT_FID)])}
        self._random = random.Random(seed)
        self._fids = itertools.count(10)
        self._records = []

    def list_entries(self):
        return {
            (parent_fid, name): fid
            for parent_fid, stripe in self._list_stripes()
            for name, fid in stripe.entries.items()
        }

    def list_migrating(self):
        fids = {stripe.fid: fid for fid, stripe in self._list_stripes() if stripe.fid != fid}
        return fids | {fid: fid for fid, item in self.directories.items() if item.old_stripes}

    def apply_operations(self, count):
        self._records = []
        operations = [self._create_inode, self._remove_inode, self._rename_inode]
        while len(self._records) < count:
            self._random.choice(operations + [self._migrate_inode] * 3)(self._choose_key())
            if self._random.random() < 0.05:  # The server evicts the object from its cache.
                self._random.choice(self._list_stripes())[1].logged_fid = 0
        return decode_records(b"".join(self._records))

    def _create_inode(self, key):
        if key not in self.list_entries():
            fid, record_type = next(self._fids), RecordType.CREATE
            if len(self.directories) < 5 and self._random.random() < 0.5:
                stripes = self._create_stripes(self._random.choice([0, 2])) or [Stripe(fid)]
                self.directories[fid], record_type = Directory(stripes), RecordType.MKDIR
            self._write_record(record_type, fid, self._insert_entry(key, fid), key[1])

    def _remove_inode(self, key):
        if (fid := self.list_entries().get(key)) and not self._has_entries(fid):
            record_type = RecordType.RMDIR if self.directories.pop(fid, None) else RecordType.UNLINK
            self._write_record(record_type, fid, self._delete_entry(key), key[1], CLF_LAST_LINK)

    def _rename_inode(self, key):
        entries, new_key = self.list_entries(), self._choose_key()
        fid, replaced_fid = entries.get(key), entries.get(new_key, 0)
        parent_fids, ancestor_fid = {fid: key[0] for key, fid in entries.items()}, new_key[0]
        while ancestor_fid not in (fid, ROOT_FID):
            ancestor_fid = parent_fids[ancestor_fid]
        if fid in (None, ancestor_fid, replaced_fid) or self._has_entries(replaced_fid):
            return
        flags = 0
        if replaced_fid:
            self._delete_entry(new_key)
            is_directory = self.directories.pop(replaced_fid, None)
            flags = self._random.choice([0, CLF_LAST_LINK]) if is_directory else CLF_LAST_LINK
        source = fid, self._delete_entry(key), key[1]
        parent_fid = self._insert_entry(new_key, fid)
        self._write_record(RecordType.RENAME, replaced_fid, parent_fid, new_key[1], flags, source)

    def _migrate_inode(self, key):
        if not (fid := self.list_entries().get(key)):
            return
        if fid in self.directories and self.directories[fid].old_stripes:
            self._continue_migration(key, fid)
            return
        new_fid = next(self._fids)
        if directory := self.directories.pop(fid, None):
            stripes = self._create_stripes(self._random.choice([1, 2]))
            self.directories[new_fid] = Directory(stripes, directory.stripes)
        old_parent_fid = self._delete_entry(key)
        source = fid, self._insert_entry(key, new_fid), key[1]
        self._write_record(RecordType.MIGRATE, new_fid, old_parent_fid, key[1], 0, source)

    def _continue_migration(self, key, fid):
        directory = self.directories[fid]
        if names := [name for stripe in directory.old_stripes for name in stripe.entries]:
            self._migrate_inode((fid, names[0]))
            return
        directory.old_stripes = []
        self._write_record(RecordType.LAYOUT, fid)
        if len(directory.stripes) == 1 and self._random.random() < 0.5:  # `mdd_1sd_collapse`
            stripe_fid = self._find_stripe(key).entries[key[1]] = directory.stripes[0].fid
            self.directories[stripe_fid] = self.directories.pop(fid)

    def _insert_entry(self, key, fid):
        stripes = self.directories[key[0]].stripes
        stripe = stripes[sum(key[1]) % len(stripes)]
        stripe.entries[key[1]] = fid
        return self._get_logged_fid(stripe, key[0])

    def _delete_entry(self, key):
        stripe = self._find_stripe(key)
        del stripe.entries[key[1]]
        return self._get_logged_fid(stripe, key[0])

    def _get_logged_fid(self, stripe, directory_fid):
        if self._logs_stripes:
            return stripe.fid
        stripe.logged_fid = stripe.logged_fid or directory_fid
        return stripe.logged_fid

    def _find_stripe(self, key):
        stripes = self._list_stripes()
        return next(stripe for fid, stripe in stripes if fid == key[0] and key[1] in stripe.entries)

    def _list_stripes(self):
        return [
            (fid, stripe)
            for fid, directory in self.directories.items()
            for stripe in directory.stripes + directory.old_stripes
        ]

    def _create_stripes(self, count):
        return [Stripe(next(self._fids)) for _ in range(count)]

    def _choose_key(self):
        return self._random.choice(list(self.directories)), self._random.choice([b"a", b"b", b"c"])

    def _has_entries(self, fid):
        return any(parent_fid == fid for parent_fid, _ in self.list_entries())

    def _write_record(self, record_type, *fields):
        self._records.append(encode_record(record_type, len(self._records) + 1, 0, *fields))
