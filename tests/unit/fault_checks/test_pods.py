"""Each check on a made-up record of one Pod's life, spoiled in one way at a time."""

import pytest

from tests.support.faults.pods.checks import judge
from tests.support.faults.record import Entry

FILES = [{"path": "w", "bytes": 1, "sha256": "a" * 64}]
CALL = {"kind": "csi", "uid": "u", "name": "p", "namespace": "team", "node": "m0", "target": "/t"}
CALL |= {"version": "m:1", "repeated": False, "status": "OK", "message": "", "bound": True}
READ = {"kind": "pod_read", "uid": "u", "target": "/t", "files": {"w": "a" * 16}, "writable": False}
READ |= {"asked_at": 12}
START = {"id": "s", "version": "m:1", "with": {}, "state": "running", "machine": "m0", "placed_at": 11}
START |= {"owner": {"uid": "u"}, "runtime": "(pod)", "deployment": None, "reason": None, "fetched": True}
START |= {"gpus": [], "attempt": 1}
GET = {"kind": "call", "controller": "c0", "method": "GET", "body": None, "status": 200}


def listing(*starts: Entry) -> Entry:
    return {"reply": {"items": list(starts)}}


def life() -> dict[str, Entry]:
    return {
        "allowed": {"kind": "allowed", "at": 0, "namespaces": {"team": ["m:*"]}},
        "saved": {"kind": "publish", "sent": 0, "at": 1, "version": "m:1", "files": FILES}
        | {"saved": True, "output": ""},
        "seen": {
            "kind": "pod_seen",
            "at": 8,
            "uid": "u",
            "name": "p",
            "gated": True,
            "condition": "fetching",
        },
        "waits": {"kind": "pod_waits", "at": 10, "uid": "u", "node": "m0"},
        "publish": CALL | {"method": "NodePublishVolume", "sent": 10, "at": 12},
        "mounted": {"kind": "pod_mounted", "began": 10, "at": 12, "uid": "u", "node": "m0"},
        "container": {"kind": "container", "sent": 12, "at": 12.5, "uid": "u", "node": "m0", "ran": True},
        "driver gone": {"kind": "driver_gone", "began": 20, "at": 21, "node": "m0"},
        "first read": READ | {"began": 13, "at": 13},
        "list": GET | {"path": "/v1/starts?state=live", "sent": 14, "at": 14} | listing(START),
        "repeat": CALL | {"method": "NodePublishVolume", "sent": 15, "at": 15, "repeated": True},
        "deleting": {"kind": "pod_deleting", "at": 30, "name": "p"},
        "unpublish": CALL | {"method": "NodeUnpublishVolume", "sent": 31, "at": 31, "bound": False},
        "last read": READ | {"began": 32, "at": 32},
        "end": {"kind": "end", "at": 40},
    }


def found(record: dict[str, Entry]) -> set[str]:
    entries = sorted(record.values(), key=lambda entry: entry["at"])
    return {violation.check for violation in judge(entries).violations}


def test_a_sound_record_is_clean():
    assert found(life()) == set()


@pytest.mark.parametrize(
    ("check", "entry", "change"),
    [
        ("wrong_bytes", "first read", {"files": {"w": "b" * 16}}),
        ("pinned_copy_changed", "last read", {"files": {}}),
        ("unchecked_container", "driver gone", {"began": 11}),
        ("mount_writable", "first read", {"writable": True}),
        ("mount_not_allowed", "allowed", {"namespaces": {"team": ["n:*"], "default": ["*"]}}),
        ("mount_without_placement", "list", listing(START | {"placed_at": 12.5})),
        ("mount_without_placement", "list", listing(START | {"machine": "m1"})),
        ("pinned_twice", "list", listing(START, START | {"id": "twin"})),
        ("running_unpinned", "list", listing()),
        ("server_on_node", "list", listing(START, START | {"id": "server", "owner": None})),
        ("bad_status", "unpublish", {"bound": True}),
        ("bad_status", "repeat", {"status": "DEADLINE_EXCEEDED"}),
        ("bad_status", "repeat", {"status": "ABORTED", "message": "deleted [not_found]"}),
        ("silent_pod", "waits", {"at": 1}),
        ("silent_gate", "seen", {"condition": None}),
    ],
)
def test_a_spoiled_record_is_not(check: str, entry: str, change: Entry):
    record = life()
    record[entry] |= change
    assert check in found(record)


@pytest.mark.parametrize(("asked_at", "checks"), [(12, set()), (25, {"pinned_copy_changed"})])
def test_only_a_container_that_was_asked_for_before_the_damage_may_see_it(asked_at: int, checks: set[str]):
    record = life()
    record["damage"] = {"kind": "damage", "at": 22, "machine": "m0", "digest": "b" * 16}
    record["last read"] |= {"files": {"w": "b" * 16}, "asked_at": asked_at}
    assert found(record) == checks


@pytest.mark.parametrize(
    ("change", "checks"),
    [
        ({}, set()),
        ({"machine": "m1"}, {"bad_status"}),
        ({"copies": ["n:1"]}, {"bad_status"}),
        ({"at": 17}, {"bad_status"}),
        ({"at": 9}, {"bad_status"}),
    ],
)
def test_a_further_volume_is_refused_as_damaged_only_if_it_was(change: Entry, checks: set[str]):
    record = life()
    record["damage"] = {"kind": "damage", "at": 15, "machine": "m0", "digest": "", "copies": ["m:1"]} | change
    record["further"] = CALL | {"method": "NodePublishVolume", "sent": 16, "at": 16, "target": "/u"}
    record["further"] |= {"status": "ABORTED", "bound": False, "message": "found damaged [disk_error]"}
    assert found(record) == checks
