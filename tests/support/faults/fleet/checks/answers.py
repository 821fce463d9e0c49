"""Promise 4, also for calls that one site passes to another, and in a flood."""

from collections import Counter
from collections.abc import Iterator

from tests.support.faults.checks import answers
from tests.support.faults.checks.history import History, Violation
from tests.support.faults.fleet.checks.index import FleetRecord
from tests.support.faults.record import Entry


def _calls(record: FleetRecord) -> list[Entry]:
    """Of a flood's, only the late and the strange ones are recorded."""
    return record.of["call"] + [
        {
            "kind": "call",
            "method": "",
            "path": "a flood",
            "who": "noisy",
            "via": flood["flooded"],
            **call,
        }
        | {"controller": record.sites[flood["flooded"]].about["controllers"][call["place"]]}
        for flood in record.of["flooded"]
        for call in flood["odd"]
    ]


def slow_answer(record: FleetRecord) -> Iterator[Violation]:
    timed = [call | {"status": None, "was": call["status"]} for call in _calls(record)]
    return answers.slow_answer(History(timed + record.of["fault"]))


def bad_answer(record: FleetRecord) -> Iterator[Violation]:
    """Until every node is upgraded, what is new may be refused."""
    for call in (call for call in _calls(record) if call["status"] not in (None, 200)):
        allowed = {401, 404, 409, 429, 503} | ({403} if call["who"].endswith("-astray") else set())
        allowed |= {400, 405} if call["sent"] < record.upgraded_at else set()
        if call["status"] not in allowed or not all(
            word in str(call["reply"]) for word in ("code", "message")
        ):
            yield Violation("bad_answer", str(call))
    for publish in (
        one for one in record.of["publish"] if not one["saved"] and one["sent"] > record.upgraded_at
    ):
        allowed = ["catalog_unavailable", "origin_unavailable", "overloaded"]
        allowed += ["version_conflict"] * publish["version"].startswith("race:")
        if not any(code in publish["output"] for code in allowed):
            yield Violation("bad_answer", f"{publish['version']} at {publish['at']:.2f}: {publish['output']}")


def flood_miscounted(record: FleetRecord) -> Iterator[Violation]:
    """Each request that was accepted made one start, which lasts, and one that was shed made none."""
    told = Counter(id for flood in record.of["flooded"] for id in flood["ids"])
    listed = Counter({id for census in record.of["census"] for id in census["flood_ids"]})
    if len(record.of["census"]) == len(record.sites):
        yield from (Violation("start_lost", f"{id} of a flood") for id in told - listed)
        yield from (
            Violation("key_broken", f"no request of a flood was told of {id}") for id in listed - told
        )


def no_convergence(record: FleetRecord) -> Iterator[Violation]:
    return answers.no_convergence(History(record.of["goal"] + record.of["exit"] + record.of["end"]))


def node_failed(record: FleetRecord) -> Iterator[Violation]:
    return (Violation("node_failed", f"{note['node']}: {note['text']}") for note in record.of["traceback"])


CHECKS = [slow_answer, bad_answer, flood_miscounted, no_convergence, node_failed]
