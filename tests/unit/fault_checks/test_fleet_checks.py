"""The checks of a fleet pass a sound record, and each notices a violation that is planted in it."""

import pytest

from tests.support.faults import made_up
from tests.support.faults.fleet.checks import CHECKS, judge
from tests.support.faults.fleet.checks.index import FleetRecord
from tests.support.faults.made_up import FILES, LIVE
from tests.support.faults.record import Entry

SITES = {
    "oslo": {"name": "oslo", "region": "eu", "controllers": ["c0"], "machines": ["m0", "m1"]},
    "rented": {"name": "rented", "region": "us", "guest": True, "controllers": ["c1"], "machines": ["m2"]},
}
HOME = {"site": "oslo", "via": "oslo", "who": "admin"}
GUEST = {"site": "rented", "via": "rented", "controller": "c1"}
ENDPOINTS = "GET /v1/deployments/d/endpoints"
READ = {"a": "1" * 16}
SQL = {"sql": {"version": "v:1", "state": "attached"}}
ASKED = {"version": "v:1", "replicas": 1, "key": "k", "anywhere": True, "regions": ["eu"]}
RANKS = [{"path": f"rank-{rank}.bin", "sha256": str(rank) * 64} for rank in range(3)]


def start(state: str = "running", **changes: object) -> Entry:
    """The replica of the deployment d."""
    facts = {"site": "oslo", "deployment": "d", "attachments": SQL, "created_at": 1, "running_at": 4}
    return made_up.start(state, **facts | changes)


def plain(state: str = "queued", **changes: object) -> Entry:
    return start(state, **{"id": "p", "deployment": None, "gpus": [1], "attachments": {}} | changes)


def call(at: float, route: str, *items: Entry, **changes: object) -> Entry:
    return made_up.call(at, route, *items, **HOME | changes)


def error(at: float, route: str, status: int, code: str, **changes: object) -> Entry:
    return made_up.error(at, route, status, code, **HOME | changes)


def event(at: float, shown: Entry) -> Entry:
    return made_up.event(at, shown) | HOME


def note(at: float, kind: str, **facts: object) -> Entry:
    return {"kind": kind, "at": at, **facts}


def server(at: float, kind: str, **facts: object) -> Entry:
    usual = {"process": "x", "rank": 0, "size": 1, "version": "v:1", "gpus": [0], "files": READ}
    return made_up.server(at, kind, **usual | facts)


def launch(at: float, **facts: object) -> Entry:
    return server(at, "load_began", is_first=True, **facts)


def fault(began: float, at: float, action: str, node: str) -> Entry:
    return note(at, "fault", began=began, in_effect=began, mending=at, action=action, nodes=[node], **HOME)


def saved(version: str, files: list[Entry] = FILES) -> list[Entry]:
    publish = made_up.publish(0.5, files, version=version, options={})
    return [publish | {"kind": "offer"}, publish]


def version(name: str = "v:1", **changes: object) -> Entry:
    return {"version": name, "files": FILES, "retired": False, "purged": False} | changes


def reason(code: str, cause: str = "", message: str = "") -> Entry:
    return {"code": code, "cause": cause, "message": message}


def censuses(*flood_ids: str) -> list[Entry]:
    lists = (
        note(30, "census", site=site, began=30, ids=["s"], flood_ids=flood_ids, versions=[]) for site in SITES
    )
    return [*lists, *(note(29, "stream_began", site=site) for site in SITES)]


def flood(*ids: str, **changes: object) -> Entry:
    return note(9, "flooded", **{"flooded": "oslo", "ids": ids, "odd": [], "statuses": {}} | changes)


SOUND = [
    note(0, "fleet", sites=SITES),
    note(0, "founded"),
    *saved("v:1"),
    launch(2),
    server(3, "load_ended"),
    server(4, "attach_ended", name="sql"),
    event(4.5, start()),
    call(5, ENDPOINTS, start()),
    note(99, "end"),
]
RESTART = [server(7, "died"), launch(8, process="y"), server(9, "load_ended", process="y")]
NO_CATALOG = [fault(6, 20, "kill", "c0"), note(20, "no_catalog", asked=4.8, starts=["s"], old=[], **HOME)]
BARE = [event(5.5, start(attachments={})), NO_CATALOG[0], NO_CATALOG[1] | {"asked": 5.2}]
"""The catalog is away after the replica has given up its attachment."""
SWAP = [
    call(5.2, "PUT /v1/deployments/d/attachments/sql", body={"version": "v:2"}, key="k"),
    server(5.3, "detached", name="sql", had=True),
]
REVOKED = call(6, "DELETE /v1/tokens/t", reply={"unheard": []})
PURGED = [
    *saved("big:1"),
    *saved("big:4"),
    call(6, "GET /v1/versions", version("big:1", retired=True, purged=True)),
]

PLANTED = [
    ("wrong_bytes", [server(9, "load_ended", files={"a": "bad"})]),
    ("wrong_bytes", [server(9, "attach_ended", name="n", files=READ | {"b": "more"})]),
    (
        "wrong_bytes",
        [
            *saved("w:1", RANKS),
            server(9, "load_ended", version="w:1", size=3, files={"rank-1.bin": "1" * 16}),
        ],
    ),
    ("pinned_copy_changed", [server(9, "copy_changed")]),
    ("gpu_shared", [server(9, "shares_gpu", gpu=0)]),
    ("gpu_shared", [event(6, plain(gpus=[0])), event(7, start())]),
    ("weights_before_placed", [server(9, "process_began", start=None, sees=["v@1"])]),
    ("launch_without_placement", [call(9, LIVE, start(gpus=[3]))]),
    ("running_without_server", [call(9, LIVE, start(), plain("running", site="rented", machine="m2"))]),
    ("running_unpinned", [call(7, "GET /v1/copies"), call(9, LIVE, start())]),
    ("freed_while_alive", [event(8, start("stopped")), server(9, "member_alive")]),
    ("disk_over_cap", [note(9, "disks", cap=1, used={"m0": 2})]),
    ("version_changed", saved("v:1", RANKS)),
    ("version_changed", [call(9, "GET /v1/versions", version(only_in=["eu"]))]),
    ("version_lost", [error(9, "GET /v1/versions/v:1", 404, "unknown_version")]),
    (
        "held_where_not_allowed",
        [call(9, "GET /v1/copies", {"version": "v:1", "machine": "m2", "pins": []}, **GUEST)],
    ),
    ("held_where_not_allowed", [note(9, "crossed", counts=[["oslo", "rented", "v:1~d", 60_000]])]),
    ("guest_learnt", [call(9, "GET /v1/cluster", reply={"controllers": [], "notices": ["v:1"]}, **GUEST)]),
    ("retired_while_needed", [call(9, "GET /v1/versions", version(retired=True))]),
    ("retired_while_needed", [*PURGED, call(9, "GET /v1/deployments", {"name": "d", "version": "big:1"})]),
    ("purged_while_used", [*PURGED, call(9, LIVE, start(next_version="big:1"))]),
    ("purge_undone", [*PURGED, call(9, "GET /v1/versions", version("big:1"))]),
    ("start_lost", [call(7, LIVE), call(9, LIVE, start())]),
    ("start_lost", [flood("f"), *censuses()]),
    ("key_broken", [flood(), *censuses("f")]),
    ("key_broken", [call(at, "POST /v1/starts", plain(id=str(at)), body=ASKED) for at in (8, 9)]),
    ("went_backwards", [call(9, "GET /v1/starts?state=live&site=oslo", start("placed"), via="ohio")]),
    ("stream_broken", [event(9, start("placed"))]),
    ("launched_twice", RESTART),
    ("launched_twice", [*NO_CATALOG, server(7, "died"), launch(8, process="y", machine="m2")]),
    ("not_restarted", [*BARE, server(7, "died")]),
    ("restarted_without_attachments", [*NO_CATALOG, *RESTART]),
    ("not_as_asked", [call(8, "POST /v1/starts", plain(), body=ASKED), launch(9, start="p", machine="m2")]),
    (
        "ended_without_cause",
        [fault(6, 20, "cut", "site:oslo"), event(19, start("lost", reason=reason("dead")))],
    ),
    ("ended_without_cause", [fault(6, 9, "crash", "m0"), event(9, start("failed", reason=reason("exited")))]),
    ("ended_without_cause", [event(9, plain("stopped"))]),
    ("false_reason", [event(9, plain("refused", reason=reason("no_capacity", "over_quota")))]),
    ("false_reason", [event(9, plain("refused", reason=reason("no_capacity", "not_allowed_here")))]),
    ("preempted_wrongly", [event(9, start(reason=reason("no_capacity", "preempted", "gives way to p")))]),
    (
        "deployment_reverted",
        [
            call(
                7, "PATCH /v1/deployments/d", body={"replicas": 2}, reply={"replicas": 2}, key="k", who="ads"
            ),
            call(9, "GET /v1/deployments/d", reply={"replicas": 1}),
        ],
    ),
    (
        "attachment_reverted",
        [
            call(7, "PUT /v1/deployments/d/attachments/n", body={"version": "v:1"}, key="k"),
            call(9, "GET /v1/deployments/d/attachments"),
        ],
    ),
    ("slow_answer", [call(20, "GET /v1/machines?site=rented", site="rented", sent=9)]),
    ("slow_answer", [flood(odd=[{"place": 0, "sent": 6, "at": 17, "status": 200, "body": None}])]),
    ("bad_answer", [error(9, "GET /v1/machines", 500, "internal")]),
    ("silent_start", [call(at, LIVE, start(), plain(site="rented")) for at in range(6, 20)]),
    ("no_convergence", [note(9, "goal", goal="calm", began=1, reached=False)]),
    ("node_failed", [note(9, "traceback", node="c0", text="KeyError")]),
    ("wrongly_listed", [call(9, f"{ENDPOINTS}?attached=tone", start())]),
    ("silent_offered", [fault(6, 20, "pause", "m0"), call(12, ENDPOINTS, start())]),
    ("stopped_without_drain", [server(5.5, "sigterm")]),
    (
        "partial_group_offered",
        [event(9, plain(members=[plain(rank=0), plain("placed", rank=1, machine="m1")]))],
    ),
    ("hook_ran_twice", [server(9, "load_began", is_first=False)]),
    ("hook_ran_twice", [server(9, "attach_began", name="sql", had=True)]),
    ("listed_with_another_version", [call(9, ENDPOINTS, start(version="v:2"))]),
    ("reloaded_without_drain", [server(5.5, "load_began", is_first=False, version="v:2")]),
    ("attached_but_not_loaded", [*NO_CATALOG, *RESTART, call(25, ENDPOINTS, start())]),
    ("detached_without_drain", SWAP[1:]),
    ("detached_without_drain", [event(5.1, start(reason=reason("not_ready", "reloading"))), *SWAP]),
    ("detached_without_drain", [*(call(at, ENDPOINTS, start(id="other")) for at in (5.1, 6)), *SWAP]),
    (
        "deadline_missed",
        [note(20, "deadline", machine="m0", by=18, meanwhile=None, **HOME), server(19, "member_alive")],
    ),
    ("teams_mixed", [call(9, "GET /v1/copies", {"version": "search/m:1"}, who="ads")]),
    ("teams_mixed", [call(9, "GET /v1/starts/s/logs", who="ads-astray")]),
    ("over_quota", [call(9, LIVE, start(team="ads"), plain(team="ads", gpus=[1, 2, 3, 4]))]),
    ("revocation_undone", [REVOKED, call(9, "GET /v1/machines", who="t")]),
    ("token_lost", [error(9, "GET /v1/machines", 401, "unauthorized", who="ads")]),
]
ALLOWED = {
    "nothing": [],
    "a restart with no catalog": [*BARE, *RESTART],
    "the same with an attachment, by an older agent": [
        NO_CATALOG[0],
        NO_CATALOG[1] | {"old": ["m0"]},
        *RESTART,
    ],
    "an undrained change of a name that no other replica has": SWAP,
    "a surge beyond the quota": [
        call(9, LIVE, start(team="ads", created_at=2), plain(team="ads", gpus=[1, 2, 3, 4]))
    ],
    "a token in a site that has not heard": [
        REVOKED | {"reply": {"unheard": ["oslo"]}},
        call(9, "GET /v1/machines", who="t"),
    ],
    "a flood whose starts were all told of": [flood("f"), *censuses("f")],
    "the purge of an old tag": PURGED,
}


def record_with(more: list[Entry]) -> list[Entry]:
    return sorted(SOUND + more, key=lambda entry: entry["at"])


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_manual_allows_is_no_violation(case: str) -> None:
    assert judge(record_with(ALLOWED[case])).violations == []


@pytest.mark.parametrize(("check", "more"), PLANTED, ids=[check for check, _ in PLANTED])
def test_a_planted_violation_is_noticed(check: str, more: list[Entry]) -> None:
    assert check in {violation.check for violation in judge(record_with(more)).violations}


def test_every_check_has_a_planted_violation() -> None:
    records = [FleetRecord(record_with(more)) for _, more in PLANTED]
    assert [check.__name__ for check in CHECKS if not any(any(check(each)) for each in records)] == []
