"""Made-up entries of a record, and a sound record to add them to."""

from tests.support.faults.checks import judge
from tests.support.faults.record import Entry

FILES = [{"path": "a", "bytes": 1, "sha256": "1" * 64}]
BODY = {"version": "v:1", "replicas": 1, "key": "k"}
LIVE = "GET /v1/starts?state=live"


def start(state: str, **changes: object) -> Entry:
    return {
        "id": "s",
        "version": "v:1",
        "state": state,
        "machine": "m0",
        "gpus": [0],
        "attempt": 1,
        "progress": None,
        "reason": None,
        "runtime": "plain",
        "deployment": None,
        "fetched": True,
        "placed_at": None if state == "queued" else 1,
        **changes,
    }


def call(at: float, route: str, *items: Entry, **changes: object) -> Entry:
    method, path = route.split()
    return {
        "kind": "call",
        "sent": at - 0.1,
        "at": at,
        "controller": "c0",
        "method": method,
        "path": path,
        "body": None,
        "key": None,
        "status": 200,
        "reply": {"items": list(items)},
        **changes,
    }


def error(at: float, route: str, status: int, code: str, **changes: object) -> Entry:
    return call(at, route, status=status, reply={"reason": {"code": code, "message": code}}, **changes)


def server(at: float, kind: str, **facts: object) -> Entry:
    return {"kind": kind, "at": at, "began": at, "start": "s", "machine": "m0", **facts}


def launch(at: float, **changes: object) -> Entry:
    return server(
        at, "launch", **{"version": "v:1", "gpus": [0], "clashes": [], "behaviour": "plain", **changes}
    )


def event(at: float, shown: Entry) -> Entry:
    return {"kind": "event", "at": at, "id": f"1-{at}-1", "controller": "c0", "start": shown}


def publish(at: float, files: list[Entry], **changes: object) -> Entry:
    facts = {"version": "v:1", "files": files, "saved": True, "output": "", **changes}
    return {"kind": "publish", "at": at, **facts}


def damage(at: float, how: str, machine: str) -> Entry:
    return {"kind": "damage", "at": at, "how": how, "machine": machine, "digest": "bad"}


def deploy(at: float, replicas: int) -> Entry:
    return call(at, "PUT /v1/deployments/d", body={"version": "v:1", "replicas": replicas}, key=str(at))


def fault(began: float, at: float, action: str, node: str = "m0") -> Entry:
    return {"kind": "fault", "began": began, "at": at, "action": action, "nodes": [node]}


def loss(began: float, at: float) -> Entry:
    return {"kind": "loss", "began": began, "closed": at - 0.2, "reopened": at - 0.1, "at": at}


def sound() -> list[Entry]:
    return [
        {"kind": "offer", "at": 1, "version": "v:1", "files": FILES},
        publish(2, FILES),
        call(100, "POST /v1/starts", start("queued"), body=BODY),
        launch(130),
        server(131, "read", files={"a": "1" * 16}),
        call(132, LIVE, start("running")),
        call(138, LIVE, start("running")),
        call(140, "POST /v1/stops", start("stopping"), body={"ids": ["s"]}),
        call(142, "GET /v1/starts/s", start("stopped")),
        {"kind": "end", "at": 200},
    ]


BAD_READ = server(130.5, "read", files={"a": "bad"})
FAILED = event(139, start("failed", reason={"code": "machine_restarted"}))
ORIGIN_LOSS = {"kind": "origin_loss", "began": 10, "at": 35, "version": "v:1", "notices": ["v:1 is damaged"]}
DROPPED = [
    call(13, "GET /v1/copies", {"machine": "m0", "version": "v:1", "pins": []}),
    call(20, "GET /v1/copies"),
]
EXPIRED = error(170, "POST /v1/starts", 410, "starts_expired", body=BODY)


def reported(extra: list[Entry]) -> set[str]:
    record = sorted(sound() + extra, key=lambda entry: entry["at"])
    return {violation.check for violation in judge(record).violations}
