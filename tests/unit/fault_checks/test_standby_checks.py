"""The checks of standbys pass a sound record, and each notices a violation that is planted in it."""

import pytest

from tests.support.faults.groups.checks import Run
from tests.support.faults.record import Entry
from tests.support.faults.standbys.checks import activations, launches, out_of_service

PATH = "/v1/deployments/napper"


def start(**changes: object) -> Entry:
    fields = {"id": "s-1", "deployment": "napper", "version": "v:1", "state": "running", "reason": None}
    return fields | {"standby": False, "activated_at": None} | changes


def call(at: float, method: str, path: str, *items: Entry, **body: object) -> Entry:
    asked = {"kind": "call", "sent": at, "at": at + 0.01, "method": method, "path": path, "key": str(at)}
    return asked | {"body": body, "status": 200, "reply": {"items": list(items), "unconfirmed": []}}


STANDBY = start(standby=True, reason={"code": "not_ready"})
LAUNCH = {"kind": "load_began", "start": "s-1", "rank": 0, "is_first": True}
BEFORE = [call(0, "PUT", PATH, version="v:1"), LAUNCH, call(5, "GET", "/v1/starts", STANDBY)]
SERVED = [*BEFORE, call(10, "GET", f"{PATH}/endpoints", start(activated_at=9))]
RECORDS = [
    (None, [*SERVED, call(12, "GET", "/v1/starts", STANDBY)]),
    ("standby_listed", [*BEFORE, call(6, "GET", f"{PATH}/endpoints", STANDBY)]),
    ("standby_listed", [*BEFORE, call(6, "GET", "/v1/starts", start(standby=True))]),
    ("standby_undrained", [*SERVED, call(11, "GET", "/v1/starts", STANDBY)]),
    ("old_release_activated", [*SERVED, call(8, "PATCH", PATH, version="v:2")]),
    ("standby_launched_again", [*BEFORE, LAUNCH]),
]


@pytest.mark.parametrize(("planted", "record"), RECORDS)
def test_just_what_was_planted_is_found(planted, record):
    found = [kind for check in (out_of_service, activations, launches) for kind, _ in check(Run(record))]
    assert found == [planted] * bool(planted)
