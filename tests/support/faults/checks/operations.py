"""What the manual promises of an operator's commands."""

from collections.abc import Iterator

from tests.support.faults.checks.endings import RESTARTED
from tests.support.faults.checks.history import SETTLING_S, UNHEARD, History, Violation, by, starts_in
from tests.support.faults.record import Entry


def server_dropped(history: History) -> Iterator[Violation]:
    """After `restore` or `accept-loss`, running servers are adopted, and none is stopped unasked."""
    for loss, adoption in zip(history.of["loss"], history.of["adoption"], strict=False):
        for start in set(adoption["wanted"]) - set(adoption["adopted"]):
            launch = history.launches[start][0]
            machine, span = launch["machine"], (launch["at"], adoption["at"])
            if not (
                _may_be_stopped(history, machine, *span)
                or history.suffered(machine, *span, RESTARTED)
                or history.suffered(machine, loss["reopened"] - SETTLING_S, adoption["at"], UNHEARD)
            ):
                yield Violation("server_dropped", f"{launch} was not adopted by {adoption['at']:.2f}")
    for sigterm in history.of["sigterm"]:
        start = sigterm["start"]
        if start in history.doubtful and history.stop_sent.get(start, sigterm["at"]) >= sigterm["at"]:
            launch, first = history.launches[start][0], history.sightings[start][0]
            if (
                not first.start["deployment"]
                and launch["behaviour"] != "mute"
                and start not in history.unwell
                and not _may_be_stopped(history, launch["machine"], first.at, sigterm["at"])
            ):
                yield Violation("server_dropped", f"{launch} got SIGTERM at {sigterm['at']:.2f}")


def _may_be_stopped(history: History, machine: str, begin: float, end: float) -> bool:
    drained = history.suffered(machine, begin - SETTLING_S, end, {"drain"})
    return drained or history.may_be_dead(machine, begin, end)


def retirement_ignored(history: History) -> Iterator[Violation]:
    retired_at: dict[str, float] = {}
    for call in history.calls("POST /v1/versions/", 200):
        if call["path"].endswith("/retire"):
            retired_at.setdefault(call["reply"]["version"], call["at"])
    for tries in history.requests.values():
        since = retired_at.get(tries[0]["body"]["version"])
        for call in tries if since and since < tries[0]["sent"] else []:
            accepted = any(start["state"] != "refused" for start in starts_in(call))
            if accepted:
                yield Violation("retirement_ignored", f"retired at {since:.2f}, and then {call}")


def purge_undone(history: History) -> Iterator[Violation]:
    """A purged version that came back would be reported as damaged at the origin."""
    purges = [call for call in history.calls("POST /v1/versions/", 200) if call["path"].endswith("/purge")]
    purged_at = {call["path"].split("/")[-2]: call["at"] for call in reversed(purges)}
    for call in history.calls("GET /v1/versions", 200):
        for version in call["reply"].get("items", [call["reply"]]):
            if not version.get("purged") and purged_at.get(version["version"], call["at"]) < call["sent"]:
                yield Violation("purge_undone", f"{version['version']} is not purged at {call['sent']:.2f}")


def revocation_undone(history: History) -> Iterator[Violation]:
    """A machine that was forgotten after the backup is still unknown after the restore."""
    for machine in history.of["forgotten"]:
        if "name" in machine["view"]:
            yield Violation("revocation_undone", str(machine))


def drill_escaped(history: History) -> Iterator[Violation]:
    """A drill neither writes to the origin nor goes into service."""
    for drill in history.of["drill"]:
        yield from (Violation("drill_escaped", deed) for deed in drill["escaped"])


def cordon_ignored(history: History) -> Iterator[Violation]:
    """A start that was asked for after a cordon or drain is not given that machine before the uncordon."""
    closed = by(_closures(history), "machine")
    for start, asked_at in history.asked_at.items():
        for one in history.sightings[start]:
            if any(
                span["from"] < asked_at and one.at < span["to"]
                for span in closed.get(one.start["machine"], [])
                if not history.may_be_undone(span["from"], one.at)
            ):
                yield Violation("cordon_ignored", str(one))
                break


def _closures(history: History) -> list[Entry]:
    """An uncordon may take effect at any time from its first try until one is answered."""
    openings = [
        (tries[0]["body"]["machines"], min(call["sent"] for call in tries), _settled_at(tries))
        for tries in by(history.calls("POST /v1/fleet/uncordon"), "key").values()
    ]
    spans = []
    for action in ("cordon", "drain"):
        for tries in by(history.calls(f"POST /v1/fleet/{action}", 200), "key").values():
            (machine,), since = tries[0]["body"]["machines"], tries[0]["at"]
            ends = [sent for named, sent, done in openings if machine in named and done > tries[0]["sent"]]
            spans.append({"machine": machine, "from": since, "to": min(ends, default=float("inf"))})
    return spans


def _settled_at(tries: list[Entry]) -> float:
    return min((call["at"] for call in tries if call["status"] == 200), default=float("inf"))


CHECKS = [server_dropped, retirement_ignored, purge_undone, revocation_undone, drill_escaped, cordon_ignored]
