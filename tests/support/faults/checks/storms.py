"""Servers outlast an absent catalog and a long cut. These judge what storms.py does."""

from collections.abc import Iterator

from tests.support.faults.checks.history import CLOCK_ERROR_S, History, Sighting, Violation, by
from tests.support.faults.record import Entry

STEADY = "steady"
DRAIN_S = 5
RESTARTED_WITHIN_S = 10


def _was_stopping(history: History, start: str, until: float) -> bool:
    return any(one.state in ("stopping", "lost") and one.at < until for one in history.sightings[start])


def not_restarted(history: History) -> Iterator[Violation]:
    """A running replica whose server is killed while the catalog is away has another within 10 s."""
    for crash in history.of["crash"]:
        start, at = crash["start"], crash["at"]
        launches = history.launches[history.server_of(start)]
        if not any(at < one["at"] < at + RESTARTED_WITHIN_S for one in launches):
            # An operator's last command may have taken effect unseen.
            meddled = history.suffered(launches[0]["machine"], at - DRAIN_S, at, {"drain", "declare-dead"})
            if not (meddled or _was_stopping(history, start, at + RESTARTED_WITHIN_S)):
                yield Violation("not_restarted", str(crash))


def _lost_behind(history: History, cut: Entry) -> Iterator[Sighting]:
    """The ends of the starts that ran until then, and that nobody had stopped."""
    for start, sightings in history.certain.items():
        end, states = sightings[-1], {one.state for one in sightings}
        if end.state == "lost" and end.start["machine"] in cut["machines"] and end.start["running_at"]:
            is_left_alone = "stopping" not in states and start not in history.unwell
            if is_left_alone and cut["began"] < end.start["ended_at"] < cut["at"]:
                yield end


def dropped_after_cut(history: History) -> Iterator[Violation]:
    """When the cut heals, the steady deployment's servers are adopted, and no server misses its drain."""
    sigterms = by(history.of["sigterm"], "start")
    for cut in history.of["healing"]:
        later = (start for start, seen in history.sightings.items() if seen[0].at > cut["at"])
        adopted = set(map(history.server_of, later))
        for end in _lost_behind(history, cut):
            server, deployment = history.server_of(end.start["id"]), end.start["deployment"]
            if deployment in (None, STEADY):
                for one in (
                    one for one in sigterms[server] if one["at"] < cut["at"] + DRAIN_S - CLOCK_ERROR_S
                ):
                    yield Violation(
                        "lost_undrained", f"{end} got SIGTERM {one['at'] - cut['at']:.2f} s later"
                    )
            declared = history.suffered(
                end.start["machine"], cut["began"], cut["at"] + DRAIN_S, {"declare-dead"}
            )
            is_given_up = declared or end.start["id"] in history.stop_sent
            if deployment == STEADY and server not in adopted and not is_given_up:
                yield Violation("not_adopted", str(end))


CHECKS = [not_restarted, dropped_after_cut]
