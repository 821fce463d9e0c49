"""One node's lasting trouble must not fall on the machines that are well."""

from collections.abc import Iterator

from tests.support.faults.checks.answers import LIMIT_S
from tests.support.faults.checks.delays import outages, without_majority
from tests.support.faults.checks.history import SETTLING_S, History, Violation
from tests.support.faults.checks.spans import gaps


def starts_held_up(history: History) -> Iterator[Violation]:
    """Stops go on meanwhile, so this is no outage of all writes."""
    spared = without_majority(history)
    spans = list(outages(history, ("POST /v1/starts",), lambda call: call["status"] == 503))
    for fault in (one for one in history.faults if "hung_until" in one):
        for begin, end in spans:
            begin, end = max(begin, fault["hung_from"]), min(end, fault["hung_until"])
            if begin < end and max(gaps(begin, end, spared)) > LIMIT_S:
                yield Violation("starts_held_up", f"{begin:.2f} to {end:.2f}, in {fault}")


def false_silence(history: History) -> Iterator[Violation]:
    """Once agents have had time to move, a link between two controllers makes no machine silent."""
    for fault in (one for one in history.faults if "deposing" in one):
        since, until = fault["in_effect"] + LIMIT_S, fault["deposing"]
        for sighting in (
            one for seen in history.sightings.values() for one in seen if since < one.at < until
        ):
            said = (sighting.start["reason"] or {}).get("code") == "machine_silent"
            troubled = any(
                one["began"] < sighting.at and fault["began"] - SETTLING_S < one["at"]
                for one in history.troubles[sighting.start["machine"]]
                if one["action"] not in ("cordon", "drain")
            )
            if said and sighting.state == "running" and not troubled:
                yield Violation("false_silence", str(sighting))


CHECKS = [starts_held_up, false_silence]
