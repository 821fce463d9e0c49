"""Each check reports a made-up record that breaks its promise, and none reports the sound one."""

from collections.abc import Callable

import pytest

from tests.support.faults.checks.history import History
from tests.support.faults.checks.slowness import AWAITING_FACTS, reopenings, slow_return
from tests.support.faults.checks.witnessed import interrupted_faults, witnessed_faults
from tests.support.faults.made_up import (
    BAD_READ,
    BODY,
    DROPPED,
    EXPIRED,
    FAILED,
    FILES,
    LIVE,
    ORIGIN_LOSS,
    call,
    damage,
    deploy,
    error,
    event,
    fault,
    launch,
    loss,
    publish,
    reported,
    server,
    start,
)
from tests.support.faults.record import Entry

OTHER_FILES = [{"path": "a", "bytes": 1, "sha256": "2" * 64}]
TRIED = "/v1/deployments/tried"


def patch(at: float, field: str, value: object, **shown: object) -> Entry:
    reply = {"version": None, "replicas": None, "runtime": None, field: value, **shown}
    return call(at, "PATCH /v1/deployments/d", body={field: value}, key=str(at), reply=reply)


def moved(at: float, move: str, **shown: object) -> Entry:
    wanted = {"version": "v:1" if move == "rollback" else "v:2", "canary": 1 if move == "canary" else None}
    facts = {"move": move, "sent": at - 1, "wanted": wanted, "settled": True}
    return {"kind": "move", "at": at + 5, "call": call(at, f"POST {TRIED}", reply=wanted | shown), **facts}


def canaries(at: float, *ids: str) -> Entry:
    serving = (start("running", id=name, version="v:2", deployment="tried") for name in ids)
    return call(at, f"GET {TRIED}/endpoints", *serving)


def loser(state: str, **changes: object) -> Entry:
    reason = {
        "code": "no_capacity",
        "message": "it gives way to w, of a higher priority",
        "cause": "preempted",
    }
    return start(
        state, **{"id": "l", "gpus": [1], "priority": -1, "preemptible": True, "reason": reason} | changes
    )


def winner(state: str, phase: str = "pinned") -> Entry:
    return start(state, id="w", gpus=[], priority=0, progress={"phase": phase, "done_bytes": 0})


def through_client(at: float, route: str, **changes: object) -> Entry:
    return call(at, route, kind="client_call", controller="py", **changes)


def fleet(at: float, action: str) -> Entry:
    return call(at, f"POST /v1/fleet/{action}", body={"machines": ["m0"]}, key=action)


def queued_for(seconds: int, shown: Callable[[int], Entry]) -> list[Entry]:
    return [call(101 + second, LIVE, shown(second)) for second in range(seconds)]


LATER_BAD_READ = server(136, "read", files={"a": "bad"})
RETIRED = call(50, "POST /v1/versions/v:1/retire", reply={"version": "v:1"})
UNADOPTED = {"kind": "adoption", "at": 137, "wanted": ["s"], "adopted": []}
LOST = event(139, start("lost", reason={"code": "machine_dead"}))
PRIVATE_READ = server(136, "read", files={"a": "1" * 16}, private=True)
UNPINNED = call(135, "GET /v1/copies", {"machine": "m0", "pins": []})
CLUSTER = {"controllers": [{"name": f"c{index}", "state": "voting"} for index in range(3)]}
NO_WRITES = [
    call(5, "GET /v1/cluster", reply=CLUSTER),
    *(error(at, "POST /v1/stops", 503, "catalog_unavailable", body={"ids": []}) for at in range(10, 25)),
]
PLACED_FOR_LONG = [call(at, LIVE, start("placed")) for at in (105, 125)]
UNKNOWN_WHILE_RECOVERING = error(3.45, "GET /v1/versions/v:1", 404, "unknown_version")
VOTING, *_ = NO_WRITES
NO_STOPS = [
    VOTING,
    *(error(at, "POST /v1/stops", 429, "overloaded", body={"ids": []}) for at in range(10, 25)),
    deploy(17.5, 1),
]
NO_READS = [VOTING, *(error(at, LIVE, 503, "catalog_unavailable") for at in range(10, 25))]
SLOW_C1 = fault(10, 30, "delay", "c1")
CRAWLING = queued_for(
    18, lambda second: start("queued", progress={"phase": "fetching", "done_bytes": second})
)
SILENCED = fault(131, 139, "cut") | {"in_effect": 131.5, "mending": 138.5}
STUCK_ROLL = {
    "kind": "stuck_roll",
    "began": 10,
    "stopped": 11,
    "at": 56,
    "kept": False,
    "waiting": [],
    "view": {},
}
CLONE = fault(10, 25, "clone") | {"address": "127.9.0.101", "took_over": False, "notices": []}
FLOOD = {"kind": "flood", "at": 5, "key": "f", "status": 200, "replicas": 9, "count": 9, "ids": "a"}
SMALL_QUOTA = {"kind": "small_quota", "at": 0}
LATE_FLOOD = FLOOD | {"sent": 150, "at": 151}
BROKEN = [
    ("key_broken", [EXPIRED, LATE_FLOOD]),
    ("key_broken", [EXPIRED, SMALL_QUOTA, FLOOD | {"sent": 4}]),
    ("saw_other_copy", [server(131, "snoop", found=["../other@v/config.json"])]),
    ("retirement_ignored", [RETIRED, loss(40, 60)]),
    ("version_lost", [loss(1.5, 3.5), UNKNOWN_WHILE_RECOVERING]),
    (
        "purge_undone",
        [
            call(5, "POST /v1/versions/v:1/purge"),
            call(9, "GET /v1/versions", {"version": "v:1", "files": FILES}),
        ],
    ),
    ("revocation_undone", [{"kind": "forgotten", "at": 5, "view": {"name": "x1"}}]),
    ("needless_outage", NO_STOPS),
    ("needless_outage", NO_READS),
    (
        "needless_outage",
        [VOTING, *(error(at, "POST /v1/starts", 429, "overloaded", body=BODY) for at in range(10, 25))],
    ),
    ("slow_minority", [VOTING, SLOW_C1, *(error(at, LIVE, 429, "overloaded") for at in range(16, 21))]),
    ("key_broken", [error(90, "POST /v1/starts", 429, "overloaded", body=BODY), event(91, start("queued"))]),
    ("slow_minority", [VOTING, SLOW_C1, call(20, LIVE, sent=16)]),
    ("slow_minority", [VOTING, SLOW_C1, through_client(20, "POST /v1/stops", sent=16, body={"ids": []})]),
    (
        "slow_minority",
        [VOTING, SLOW_C1, *(error(at, LIVE, 503, "catalog_unavailable") for at in range(16, 21))],
    ),
    ("slow_return", [fault(10, 20, "kill", "c0"), through_client(36, LIVE, sent=11)]),
    ("slow_return", [through_client(at, LIVE, status=None, sent=at - 9) for at in (20, 30)]),
    (
        "slow_rejoin",
        [fault(50, 80, "cut", "c0") | {"long": True}, call(96, LIVE), call(85, LIVE, controller="c1")],
    ),
    ("slow_fetch", [*CRAWLING, fault(100, 125, "trickle", "m1"), fault(100, 125, "firewall")]),
    ("silent_start", [*(call(at, LIVE, start("placed")) for at in (105, 111, 117)), fault(100, 130, "cut")]),
    ("stuck_start", [*PLACED_FOR_LONG, fault(100, 130, "slow-disk")]),
    ("unwell_offered", [server(127, "unwell")]),
    ("silent_offered", [SILENCED]),
    ("deployment_reverted", [patch(5, "version", "v:2"), patch(6, "replicas", 2, version="v:1")]),
    ("count_not_kept", [STUCK_ROLL]),
    ("preempted_wrongly", [call(10, LIVE, loser("running", preemptible=False))]),
    ("preempted_wrongly", [call(10, LIVE, loser("running", priority=0), winner("queued"))]),
    ("ended_without_cause", [event(10, loser("stopped", preemptible=False))]),
    ("left_drained", [event(9, winner("stopped")), call(10, LIVE, loser("running"))]),
    (
        "preempted_early",
        [event(8, loser("stopping")), *(call(at, LIVE, winner("queued", "fetching")) for at in (7, 10))],
    ),
    (
        "preempted_undrained",
        [
            call(8, LIVE, loser("running", reason=None)),
            server(10, "sigterm", start="l"),
            event(11, loser("stopped")),
        ],
    ),
    (
        "move_undone",
        [moved(10, "canary"), call(12, f"GET {TRIED}", reply={"version": "v:2", "canary": None})],
    ),
    ("move_undone", [moved(10, "rollback", version="v:0")]),
    ("canary_exceeded", [moved(10, "canary"), canaries(12, "a", "b")]),
    (
        "canary_replaced",
        [
            *(moved(10, "canary"), canaries(12, "a"), moved(20, "promote")),
            event(22, start("stopping", id="a", version="v:2", deployment="tried")),
        ],
    ),
    ("last_copy_lost", [ORIGIN_LOSS, *DROPPED]),
    ("last_copy_lost", [ORIGIN_LOSS | {"began": 30, "protected_from": 10}, *DROPPED]),
    ("no_notice", [ORIGIN_LOSS | {"notices": []}]),
    ("no_notice", [CLONE]),
    ("no_notice", [fault(10, 35, "firewall") | {"dialled": ["m0"], "notices": []}]),
    ("no_notice", [fault(10, 35, "fill", "catalog") | {"notices": []}]),
    ("ended_without_cause", [FAILED, fault(125, 140, "clone")]),
    ("key_broken", [FLOOD, FLOOD | {"ids": "b"}]),
    ("key_broken", [FLOOD | {"count": 8}]),
    (
        "false_reason",
        [call(5, LIVE, status=429, reply={"reason": {"code": "overloaded", "cause": "catalog_full"}})],
    ),
    ("wrong_bytes", [BAD_READ]),
    ("wrong_bytes", [BAD_READ, damage(99, "flip", "m0")]),
    ("wrong_bytes", [BAD_READ, damage(30, "lie", "m0")]),
    ("wrong_bytes", [BAD_READ, damage(99, "lie", "m0")]),
    ("wrong_bytes", [BAD_READ, damage(129, "lie", "m1")]),
    ("pinned_copy_changed", [server(135, "read", files={})]),
    ("launch_without_placement", [call(131, LIVE, start("queued"))]),
    ("running_without_server", [call(120, LIVE, start("running"))]),
    ("running_unpinned", [UNPINNED]),
    ("running_unpinned", [UNPINNED, damage(133, "flip", "m0") | {"copies": ["v:2"]}, PRIVATE_READ]),
    ("running_unpinned", [UNPINNED, fault(133, 134, "flip"), server(136, "read", files={"a": "1" * 16})]),
    ("pinned_copy_changed", [BAD_READ, damage(130.2, "flip", "m0")]),
    ("freed_while_alive", [server(150, "read", files={"a": "1" * 16})]),
    ("disk_over_cap", [{"kind": "disks", "at": 5, "cap": 9, "used": {"m0": 10}}]),
    ("version_changed", [publish(3, OTHER_FILES)]),
    ("version_lost", [error(3, "GET /v1/versions/v:1", 404, "unknown_version")]),
    ("same_bytes_refused", [publish(3, FILES, saved=False, output="[version_conflict]")]),
    ("went_backwards", [call(135, LIVE, start("placed"))]),
    ("went_backwards", [event(135, start("running", machine="m1"))]),
    ("start_lost", [call(135, LIVE)]),
    ("key_broken", [call(150, "POST /v1/starts", start("queued", id="t"), body=BODY)]),
    ("launched_twice", [launch(135)]),
    ("stop_ignored", [call(150, LIVE, start("running", id="t", launched_as="s"))]),
    ("adopted_wrongly", [call(150, LIVE, start("running", id="t", launched_as="s", deployment="d"))]),
    ("gpu_used_twice", [launch(135, start="t", clashes=["s"])]),
    ("gpu_booked_twice", [event(133, start("running")), event(134, start("placed", id="t"))]),
    ("stream_broken", [event(133, start("running")), event(134, start("placed"))]),
    ("stop_ignored", [call(135, "DELETE /v1/starts/s", start("running"))]),
    (
        "deployment_reverted",
        [deploy(5, 1), deploy(6, 2), call(7, "GET /v1/deployments", {"name": "d", **deploy(5, 1)["body"]})],
    ),
    ("ended_without_cause", [server(135, "sigterm")]),
    ("ended_without_cause", [FAILED, fault(110, 111, "kill")]),
    ("ended_without_cause", [event(5, start("stopped", id="t", placed_at=None))]),
    ("false_reason", [event(5, start("failed", id="t", reason={"code": "origin_changed"}))]),
    ("false_reason", [event(5, start("refused", id="t", reason={"code": "version_retired"}))]),
    ("needless_outage", [*NO_WRITES, fault(9, 30, "cut", "c0")]),
    ("stuck_start", PLACED_FOR_LONG),
    ("stuck_start", [call(at, LIVE, start("stopping", id="t")) for at in (150, 180)]),
    ("slow_answer", [error(20, LIVE, 503, "catalog_unavailable", sent=9), fault(10, 10.1, "pause", "c0")]),
    ("server_dropped", [loss(133, 134), server(135, "sigterm"), fault(134, 134.5, "crash")]),
    ("server_dropped", [loss(133, 134), UNADOPTED]),
    ("server_dropped", [loss(133, 134), server(135, "sigterm")]),
    ("start_lost", [loss(150, 160), error(170, "GET /v1/starts/s", 404, "unknown_start")]),
    ("start_lost", [loss(50, 60), call(135, LIVE)]),
    ("gpu_used_twice", [loss(133, 134), launch(135, start="t", clashes=["s"])]),
    ("gpu_booked_twice", [event(133, start("running")), event(134, start("queued", id="t"))]),
    ("gpu_booked_twice", [loss(101, 132), event(133, start("running")), event(134, start("placed", id="t"))]),
    ("stop_ignored", [loss(133, 134), call(135, "DELETE /v1/starts/s", start("running"))]),
    ("stop_ignored", [loss(133, 134), call(135, "DELETE /v1/starts/s", start("running"), sent=133.5)]),
    ("launched_twice", [loss(133, 134), launch(135)]),
    ("version_changed", [loss(1.5, 2.5), publish(3, OTHER_FILES)]),
    ("version_lost", [loss(1.5, 2.5), error(3, "GET /v1/versions/v:1", 404, "unknown_version")]),
    ("retirement_ignored", [RETIRED]),
    ("cordon_ignored", [fleet(50, "cordon"), fleet(110, "uncordon")]),
    ("cordon_ignored", [fleet(49, "uncordon"), fleet(50, "cordon"), fleet(51, "uncordon")]),
    ("no_convergence", [{"kind": "exit", "at": 5, "node": "m0", "status": 1}]),
    ("slow_answer", [error(20, LIVE, 503, "catalog_unavailable", sent=9)]),
    ("slow_answer", [call(25, LIVE, sent=14, controller="c1"), SLOW_C1 | {"round_trip_ms": 300}]),
    (
        "start_lost",
        [
            fault(150, 160, "fill", "catalog"),
            error(170, "GET /v1/starts/s", 404, "unknown_start"),
            call(171, "GET /v1/starts/s", start("stopped")),
        ],
    ),
    ("bad_answer", [error(20, LIVE, 500, "internal")]),
    ("no_reason", [event(5, start("refused", id="t"))]),
    ("silent_start", queued_for(12, lambda _: start("queued"))),
    ("no_convergence", [{"kind": "goal", "at": 190, "began": 100, "goal": "calm", "reached": False}]),
]
SOUND = [
    [],
    [EXPIRED, SMALL_QUOTA, LATE_FLOOD],
    [loss(133, 134), call(135, LIVE)],
    [loss(133, 134), UNADOPTED, fault(135, 136, "cut")],
    [error(20, LIVE, 503, "catalog_unavailable", sent=9), fault(10, 12, "pause", "c0")],
    [*NO_WRITES, fault(9, 30, "cut", "c0"), fault(9, 30, "pause", "c1")],
    [*PLACED_FOR_LONG, fault(105, 120, "cut")],
    [UNPINNED, damage(133, "flip", "m0") | {"copies": ["v:1"]}, PRIVATE_READ],
    [UNPINNED, damage(133, "flip", "m0"), fault(133, 134, "flip"), LATER_BAD_READ],
    [*NO_STOPS, fault(9, 30, "kill", "c0"), fault(9, 30, "kill", "c1")],
    [
        VOTING,
        SLOW_C1,
        call(20, LIVE, sent=17.5),
        call(14, LIVE, sent=10),
        call(28, LIVE, sent=22, controller="c1"),
    ],
    [VOTING, SLOW_C1, fault(10, 30, "slow-disk", "c2"), call(20, LIVE, sent=16)],
    [fault(10, 20, "kill", "c0"), through_client(34, LIVE, sent=11)],
    [*CRAWLING, fault(100, 115, "trickle", "origin")],
    [*CRAWLING, fault(100, 115, "slow-link")],
    [fault(50, 80, "cut", "c0") | {"long": True}, call(94, LIVE)],
    [server(129, "unwell")],
    [SILENCED, fault(130, 131, "pause", "c2")],
    [patch(5, "version", "v:1"), patch(6, "replicas", 2, version="v:1")],
    [STUCK_ROLL | {"kept": True}],
    [ORIGIN_LOSS, *DROPPED, fault(14, 15, "wipe")],
    [fault(150, 160, "fill", "catalog"), error(170, "GET /v1/starts/s", 404, "unknown_start")],
    [CLONE | {"notices": ["an agent at 127.9.0.101 uses the key of machine m0"]}],
    [fleet(50, "cordon"), fleet(90, "uncordon")],
    [fleet(49, "uncordon") | {"status": None}, fleet(50, "cordon"), fleet(51, "uncordon")],
    [LATER_BAD_READ, damage(130.2, "flip", "m0")],
    [LATER_BAD_READ, damage(130.2, "lie", "m0")],
    queued_for(20, lambda _: start("queued", reason={"code": "origin_unavailable"})),
    queued_for(20, lambda second: start("queued", progress={"done_bytes": second // 8})),
]


@pytest.mark.parametrize(("check", "extra"), BROKEN)
def test_a_broken_promise_is_reported(check, extra):
    assert check in reported(extra)


@pytest.mark.parametrize(
    ("route", "origin_until", "told_at", "is_slow"),
    [
        ("POST /v1/starts", 44, 43, False),
        ("POST /v1/starts", 25, 43, True),
        ("POST /v1/starts", 44, 25, True),
        (LIVE, 44, 43, True),
    ],
)
def test_only_starts_wait_after_a_restore_while_the_origin_ails_and_they_say_so(
    route, origin_until, told_at, is_slow
):
    record = [
        loss(10, 20) | {"at": 50},
        fault(15, origin_until, "trickle", "origin"),
        error(told_at, "POST /v1/starts", 429, AWAITING_FACTS, body=BODY),
        through_client(45, route, sent=12, body=BODY),
    ]
    assert any(slow_return(History(sorted(record, key=lambda one: one["at"])))) == is_slow


@pytest.mark.parametrize("extra", SOUND)
def test_a_sound_record_passes(extra):
    assert not reported(extra)


@pytest.mark.parametrize(("action", "excuses"), [("kill", True), ("crash", False), ("upgrade", False)])
def test_a_running_server_must_outlast_its_agent(action, excuses):
    assert ("ended_without_cause" not in reported([FAILED, fault(133, 134, action)])) == excuses


@pytest.mark.parametrize(
    ("faults", "excuse"),
    [
        ([fault(120, 135, "cut")], True),
        ([fault(130, 131, "pause"), fault(134, 135, "crash")], True),
        ([fault(130, 131, "crash"), launch(145, start="t")], True),
        ([fault(130, 131, "crash"), launch(132, start="t")], False),
        ([fault(133, 134, "pause")], False),
        ([fault(120, 135, "full_disk")], False),
        ([fault(120, 135, "slow-disk")], False),
        ([fault(120, 135, "delay")], False),
        ([fault(120, 135, "delay"), fault(121, 122, "kill", "c0")], True),
        ([fault(120, 135, "delay") | {"round_trip_ms": 300}, fault(121, 122, "kill", "c0")], False),
        ([fault(120, 135, "loss") | {"percent": 30}], True),
        ([fault(120, 135, "loss") | {"percent": 2}], False),
        ([fault(120, 135, "slow-link") | {"rate": 1_250_000}], False),
        ([fault(120, 135, "clock_jump")], False),
    ],
)
def test_only_a_long_silence_loses_a_start(faults, excuse):
    assert ("ended_without_cause" not in reported([LOST, *faults])) == excuse


@pytest.mark.parametrize(
    ("separate", "later_s", "excuses"), [(True, 0.03, True), (True, 0.3, False), (False, 0.03, False)]
)
def test_a_fault_may_seem_to_follow_its_effect_only_by_another_hosts_clock(separate, later_s, excuses):
    boots = [{"kind": "boot", "node": "m0", "at": 1}] * separate
    kill = fault(FAILED["at"] + later_s, 140, "kill_child")
    assert ("ended_without_cause" not in reported([FAILED, kill, *boots])) == excuses


@pytest.mark.parametrize(("last_pulse", "expected"), [(10.2, [7]), (21.5, [])])
def test_a_reopening_is_timed_from_the_last_boot_if_all_were_down_at_once(last_pulse, expected):
    record = [VOTING, call(30, LIVE)]
    for node, pulse, boot in [("c0", 10, 20), ("c1", 10.1, 21), ("c2", last_pulse, 23)]:
        record.append({"kind": "pulse", "node": node, "at": pulse, "heard": []})
        record.append({"kind": "boot", "node": node, "at": boot})
    assert list(reopenings(History(record))) == expected


def test_a_fault_that_a_power_loss_cut_short_lasts_until_the_boot():
    begun = {"kind": "fault_began", "at": 5, "began": 5, "action": "flip", "nodes": ["m0"]}
    boots = [{"kind": "boot", "node": "m0", "at": at} for at in (1, 9, 20)]
    assert interrupted_faults([begun], [], boots) == [fault(5, 9, "flip")]
    assert not interrupted_faults([begun], [fault(5, 6, "flip")], boots)


def test_a_controller_that_is_cut_off_excuses_no_machine():
    nodes = ["c0", "c1", "c2", "m0"]

    def heard(node: str, at: int) -> list[str]:
        return [other for other in nodes if not (10 <= at < 20 and "c0" in (node, other))]

    pulses = [
        {"kind": "pulse", "node": node, "at": at, "heard": heard(node, at)}
        for node in nodes
        for at in range(30)
    ]
    assert [(fault["action"], fault["nodes"]) for fault in witnessed_faults([], pulses)] == [("cut", ["c0"])]


@pytest.mark.parametrize(("lost_at", "stuck"), [(145, True), (170, False), (190, True)])
def test_a_start_is_stuck_only_within_one_generation(lost_at, stuck):
    shown = [call(at, LIVE, start("stopping", id="t")) for at in (150, 180)]
    assert ("stuck_start" in reported([*shown, loss(lost_at - 1, lost_at)])) == stuck


REPLICA = call(133, LIVE, start("running", deployment="d", running_at=131))
KILLED = fault(134, 134.1, "kill_child") | {"starts": ["s"]}
NO_CATALOG = fault(133, 137, "pause", "c0")


@pytest.mark.parametrize(
    ("extra", "is_allowed"),
    [
        ([REPLICA, KILLED, NO_CATALOG], True),
        ([REPLICA, KILLED, fault(133, 137, "cut")], True),
        ([REPLICA, KILLED, call(135.5, "POST /v1/stops", sent=134, body={"ids": []})], True),
        ([REPLICA, KILLED], False),
        ([KILLED, NO_CATALOG], False),
        ([REPLICA, NO_CATALOG], False),
        ([REPLICA, fault(134, 135, "crash")], False),
        ([REPLICA, KILLED | {"starts": ["t"]}, NO_CATALOG], False),
        ([REPLICA, KILLED, NO_CATALOG, launch(137)], False),
        ([REPLICA, KILLED, NO_CATALOG, fault(134.5, 135, "kill")], False),
        ([call(137, LIVE, start("running", deployment="d", running_at=136.5)), KILLED, NO_CATALOG], False),
    ],
)
def test_only_a_running_replica_that_was_killed_with_no_catalog_is_launched_again(extra, is_allowed):
    assert ("launched_twice" not in reported([*extra, launch(136)])) == is_allowed
