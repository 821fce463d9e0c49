"""A fault excuses only what it can have caused."""

import pytest

from tests.support.faults.checks import judge
from tests.support.faults.checks.bystanders import false_silence, starts_held_up
from tests.support.faults.checks.history import History
from tests.support.faults.made_up import (
    BAD_READ,
    BODY,
    DROPPED,
    EXPIRED,
    FAILED,
    LIVE,
    ORIGIN_LOSS,
    call,
    damage,
    deploy,
    event,
    fault,
    launch,
    loss,
    reported,
    server,
    sound,
    start,
)
from tests.support.faults.record import Entry

REASON = {"code": "disk_error", "cause": "copy_damaged", "message": "its copy of v:1 was found damaged"}
*ASKED, LAUNCH, READ, RUNNING, _, _, _, END = sound()
LATE_LOSS = [
    *(LAUNCH, READ, server(194, "read", files={"a": "1" * 16}), launch(250, start="t")),
    *(call(190, LIVE, start("running")), event(195, start("lost", reason={"code": "machine_dead"}))),
]
REPLICA = [
    LAUNCH,
    READ,
    *(call(at, LIVE, start(s, deployment="d")) for at, s in ((132, "running"), (142, "stopped"))),
]
RESETS = [call(at, "POST /v1/stops", status=None, reply=None, body={"ids": []}) for at in range(10, 30)]
HELD_UP = [call(at, LIVE, start("placed", reason={"code": "stalled"})) for at in range(101, 129)]
EXPIRING = [*sound()[3:-1], EXPIRED]


def never_placed(code: str) -> list[Entry]:
    return [event(105, start("failed", placed_at=None, reason={"code": code}))]


def rot(version: str) -> Entry:
    return damage(14, "flip", "m0") | {"copies": [version]}


@pytest.mark.parametrize(
    ("check", "effect", "no_cause", "cause"),
    [
        ("ended_without_cause", LATE_LOSS, fault(134, 134.1, "crash"), fault(180, 194, "cut")),
        ("ended_without_cause", REPLICA, fault(133, 140, "kill", "c0"), deploy(135, 0)),
        (
            "ended_without_cause",
            [LAUNCH, READ, RUNNING, FAILED],
            fault(133, 134, "kill_child") | {"starts": ["t"]},
            fault(133, 134, "kill_child") | {"starts": ["s"]},
        ),
        ("wrong_bytes", [LAUNCH, BAD_READ], damage(110, "flip", "m0"), damage(129, "flip", "m0")),
        (
            "false_reason",
            never_placed("origin_changed"),
            fault(3, 4, "change_origin", "origin"),
            fault(90, 104, "change_origin", "origin"),
        ),
        ("false_reason", never_placed("disk_error"), fault(3, 4, "flip", "m1"), fault(3, 4, "flip")),
        ("false_reason", never_placed("stalled"), fault(3, 4, "pause"), fault(100, 104, "pause")),
        ("last_copy_lost", [ORIGIN_LOSS, *DROPPED, fault(13, 15, "flip")], rot("v:2"), rot("v:1")),
        ("no_answer", RESETS, fault(9, 30, "kill", "c1"), fault(9, 30, "kill", "c0")),
        ("key_broken", EXPIRING, fault(3, 4, "fill", "catalog"), fault(150, 160, "fill", "catalog")),
        ("stuck_start", HELD_UP, fault(3, 4, "slow-disk"), fault(100, 130, "slow-disk")),
    ],
)
def test_only_a_fitting_fault_is_an_excuse(
    check: str, effect: list[Entry], no_cause: Entry, cause: Entry
) -> None:
    def reported(extra: Entry) -> set[str]:
        record = sorted([*ASKED, *effect, extra, END], key=lambda entry: entry["at"])
        return {violation.check for violation in judge(record).violations}

    assert check in reported(no_cause) and check not in reported(cause)


@pytest.mark.parametrize(
    ("cause", "excused"),
    [
        ([fault(194, 195.5, "declare-dead")], True),
        ([fault(180, 194, "cut")], True),
        ([], False),
        ([fault(134, 135, "declare-dead")], False),
        ([fault(194, 195.5, "declare-dead", "m1")], False),
        ([fault(218, 219, "declare-dead")], False),
    ],
)
def test_a_loss_that_a_restore_undid_is_judged_by_its_own_time(cause: list[Entry], excused: bool) -> None:
    restored = [loss(192, 215), call(220, LIVE, start("running"))]
    record = sorted([*ASKED, *LATE_LOSS, *restored, *cause, END], key=lambda entry: entry["at"])
    reported = {violation.check for violation in judge(record).violations}
    assert ("ended_without_cause" not in reported) == excused


@pytest.mark.parametrize(
    ("fields", "at", "machine", "copy", "excused"),
    [
        ({"deployment": "d"}, 135, "m0", "v:1", True),
        ({}, 135, "m0", "v:1", True),
        ({"keep_if_damaged": True}, 135, "m0", "v:1", False),
        ({"runtime": "pin"}, 135, "m0", "v:1", False),
        ({"deployment": "d"}, 135, "m1", "v:1", False),
        ({"deployment": "d"}, 135, "m0", "v:2", False),
        ({"deployment": "d"}, 20, "m0", "v:1", False),
    ],
)
def test_a_stop_for_damage_needs_that_damage(fields, at, machine, copy, excused):
    end = event(139, start("failed", reason=REASON, **fields))
    found = reported([damage(at, "flip", machine) | {"copies": [copy]}, end])
    assert ("ended_without_cause" not in found) == excused


@pytest.mark.parametrize(("refused_s", "violations"), [(8, 0), (15, 1)])
def test_starts_may_not_wait_long_for_an_agent_on_a_hung_disk(refused_s: int, violations: int) -> None:
    fault = {"kind": "fault", "action": "crash", "nodes": ["m0"], "began": 99, "at": 130}
    refused = [call(100 + second, "POST /v1/starts", body=BODY, status=503) for second in range(refused_s)]
    history = History([*refused, fault | {"hung_from": 100, "hung_until": 125}])
    assert len(list(starts_held_up(history))) == violations


@pytest.mark.parametrize(("paused", "violations"), [("m0", 0), ("m1", 1)])
def test_a_severed_link_makes_no_machine_silent(paused: str, violations: int) -> None:
    sever = {"kind": "fault", "action": "sever", "nodes": ["c0", "c1"], "began": 99, "at": 140}
    pause = {"kind": "fault", "action": "pause", "nodes": [paused], "began": 110, "at": 125}
    shown = call(120, LIVE, start("running", reason={"code": "machine_silent"}))
    history = History([shown, pause, sever | {"in_effect": 100, "deposing": 129}])
    assert len(list(false_silence(history))) == violations


@pytest.mark.parametrize(
    ("fields", "may_run_on"),
    [
        ({}, False),
        ({"deployment": "d"}, False),
        ({"keep_if_damaged": True}, True),
        ({"runtime": "pin"}, True),
    ],
)
def test_only_a_start_that_asked_for_it_runs_on_over_damage(fields, may_run_on):
    reason = REASON | {"message": f"{REASON['message']}, so its answers may be wrong"}
    shown = start("running", reason=reason, **{"keep_if_damaged": False} | fields)
    found = reported([damage(135, "flip", "m0"), event(139, shown)])
    assert ("kept_on_damage" not in found) == may_run_on
