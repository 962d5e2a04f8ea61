"""The checks of partial points, rules and damage accept a history, and reject it after a change."""

import pytest
from msgspec.structs import replace

from tests.faults import history
from tests.faults.checker import FID_SHARD_SHIFT, FIRST_SHARD_PREFIX
from tests.faults.model import Omission, is_excluded
from tests.faults.test_checker import (
    SECOND,
    create_operation,
    create_point,
    create_point_read,
    list_violated_promises,
)

FID = FIRST_SHARD_PREFIX << FID_SHARD_SHIFT
DIRECTORY, FILE = "/checked/shard0/first-d", "/checked/shard0/first-d/file"
OPERATIONS = [
    create_operation("first", 3, 4, "mkdir", "d"),
    replace(create_operation("first", 4, 5, "create", "d/file"), created_fid=FID),
    create_operation("first", 5, 6, "write", "d/file", length=10),
    create_operation("first", 6, 7, "close", "d/file"),
]
BASE = [*OPERATIONS, *create_point(1, 1, 2, [5])]
PARTIAL = [*BASE, *create_point(2, 8, 9, [9], complete_point_id=1)]
COMPLETE = [*BASE, *create_point(2, 8, 9, [9])]
TREE = create_point_read(2, OPERATIONS).changes
PENDING_FILE = {FILE: TREE[FILE].omit_fields(Omission.PENDING_DATA)}
PENDING_DIRECTORY = {DIRECTORY: TREE[DIRECTORY].omit_fields(Omission.PENDING_INODE), FILE: None}
EXCLUDED_FILE = {FILE: TREE[FILE].omit_fields(Omission.EXCLUDED_DATA)}
DAMAGED_FILE = {FILE: TREE[FILE].omit_fields(Omission.DAMAGED_DATA)}


def create_event(event_type, second, *fields, **options):
    if "start_ns" in event_type.__struct_fields__:
        fields = (second * SECOND, *fields)
    return event_type(*fields, time_ns=second * SECOND + 1, **options)


def create_read(second, changes, **options):
    return history.PointRead(
        2,
        TREE | changes,
        second * SECOND,
        time_ns=second * SECOND + 1,
        **{"is_complete": False} | options,
    )


def create_listing(second, complete_point_id=2, **options):
    return create_event(history.PointsListed, second, [1, 2], complete_point_id, **options)


def create_rules(patterns, changes):
    return [
        create_event(history.RulesChanged, 3, patterns),
        create_read(10, changes, exclude_patterns=patterns),
    ]


def create_status(second, state):
    return create_event(history.StatusReturned, second, state)


CLEAR = create_event(history.RecordsCleared, 11, 0, 9)
RELOAD = create_event(history.RulesChanged, 3, ["/other"], keeps_previous=True)
PENDING_LISTING = create_listing(12, 1, pending_point_ids={FID: {2}})
PACK_LOSS = [
    create_event(history.ObjectDamaged, 10, "pack", True),
    create_read(11, DAMAGED_FILE, lost_keys=["pack"]),
]
RESYNC = [
    create_event(history.IdleResyncRequested, 3, 5),
    history.SyncReturned(4 * SECOND, 2, None, time_ns=10 * SECOND),
]

# Name to the promise, the common events, and the events of a correct and of a wrong history.
CASES = {
    "wrong data in a partial point": (
        "consistency",
        PARTIAL,
        [create_read(10, PENDING_FILE)],
        [create_read(10, {FILE: replace(TREE[FILE], stripe_hashes=("",))})],
    ),
    "wrong attributes of a pending file": (
        "consistency",
        PARTIAL,
        [create_read(10, PENDING_FILE)],
        [create_read(10, {FILE: replace(PENDING_FILE[FILE], size=0)})],
    ),
    "missing entry of an exact directory": (
        "consistency",
        PARTIAL,
        [create_read(10, PENDING_DIRECTORY)],
        [create_read(10, {FILE: None})],
    ),
    "exact file becomes pending": (
        "consistency",
        PARTIAL,
        [create_read(10, PENDING_FILE), create_read(11, {})],
        [create_read(10, {}), create_read(11, PENDING_FILE)],
    ),
    "complete point with a pending file": (
        "consistency",
        COMPLETE,
        [create_read(10, {}, is_complete=True)],
        [create_read(10, PENDING_FILE, is_complete=True)],
    ),
    "clear while data is pending": (
        "pending_records",
        [*PARTIAL, PENDING_LISTING],
        [replace(CLEAR, time_ns=13 * SECOND)],
        [CLEAR],
    ),
    "clear below the cap": (
        "pending_records",
        [*PARTIAL, PENDING_LISTING, CLEAR],
        [create_event(history.FlagStored, 10, 0, 5, 9)],
        [],
    ),
    "sync returns a partial point": ("sync", [RESYNC[1]], COMPLETE, PARTIAL),
    "sync returns a pending path": (
        "sync",
        [*PARTIAL, replace(RESYNC[1], path=DIRECTORY)],
        [create_read(11, {})],
        [create_read(11, PENDING_FILE)],
    ),
    "sync precedes a resync": (
        "sync",
        [*COMPLETE, *RESYNC],
        [create_event(history.IdleSubtreeRead, 9, "cut8", 5)],
        [create_event(history.IdleSubtreeRead, 9, "cut8", 4)],
    ),
    "rescan after lost records": (
        "no_rescan",
        [*COMPLETE, create_event(history.FaultsHealed, 3, ["deregister_consumer"], [])],
        [],
        [create_event(history.IdleSubtreeRead, 9, "cut8", 1)],
    ),
    "rescan after a lost pack": (
        "no_rescan",
        [*COMPLETE, create_event(history.ObjectDamaged, 3, "a.pack", True, True, {FID})],
        [create_event(history.IdleSubtreeRead, 9, "cut8", 1, {FID})],
        [create_event(history.IdleSubtreeRead, 9, "cut8", 2, {FID, FID + 1})],
    ),
    "partial points hide lag": (
        "no_silent_lag",
        [*BASE, create_status(402, "ok")],
        create_point(2, 400, 401),
        create_point(2, 400, 401, complete_point_id=1),
    ),
    "included file without data": (
        "path_rules",
        COMPLETE,
        create_rules([DIRECTORY], EXCLUDED_FILE),
        create_rules(["/other"], EXCLUDED_FILE),
    ),
    "outdated rules": (
        "path_rules",
        [*COMPLETE, create_read(10, {})],
        [create_event(history.RulesChanged, 10, ["/other"])],
        [create_event(history.RulesChanged, 3, ["/other"])],
    ),
    "outdated rules after a reload and a sync": (
        "path_rules",
        [*COMPLETE, create_read(10, {}), RELOAD],
        [create_event(history.RulesChanged, 11, ["/other"], first_point_id=3)],
        [create_event(history.RulesChanged, 11, ["/other"], first_point_id=2)],
    ),
    "excluded data is read": (
        "path_rules",
        [*COMPLETE, create_event(history.DataRead, 9, "cut8", {FID})],
        create_rules(["/other"], {}),
        create_rules([DIRECTORY], EXCLUDED_FILE),
    ),
    "one damaged copy loses data": (
        "damage",
        [*COMPLETE, PACK_LOSS[1]],
        PACK_LOSS[:1],
        [replace(PACK_LOSS[0], is_lost=False)],
    ),
    "ok despite recorded damage": (
        "damage",
        [*COMPLETE, create_listing(10, is_damaged=True), create_listing(12, is_damaged=True)],
        [create_status(11, "lagging")],
        [create_status(11, "ok")],
    ),
    "ok during a slow listing, despite recorded damage": (
        "damage",
        [
            *COMPLETE,
            create_listing(10, is_damaged=True),
            replace(create_listing(13, is_damaged=True), start_ns=11 * SECOND),
            create_status(12, "ok"),
        ],
        [create_event(history.ManifestSubmitted, 11, "cut8", 3, [9], 3)],
        [create_event(history.ManifestSubmitted, 13, "cut8", 3, [9], 3)],
    ),
    "damage stays undetected": (
        "damage",
        [*COMPLETE, *PACK_LOSS, create_listing(12), create_listing(51)],
        [create_status(13, "ok")],
        [create_status(50, "ok")],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_wrong_history_violates_promise(name):
    promise, common_events, correct_events, wrong_events = CASES[name]
    assert list_violated_promises(*common_events, *correct_events) == []
    assert list_violated_promises(*common_events, *wrong_events) == [promise]


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("/a", True),
        ("/a/**/c", True),
        ("/a/**/b", True),
        ("c", True),
        ("/b", False),
        ("/*/c", False),
    ],
)
def test_pattern_matches_a_path_or_its_ancestor(pattern, expected):
    assert is_excluded("/a/b/c/d", [pattern]) == expected
