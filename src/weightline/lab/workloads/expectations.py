"""Judges what became of the events that have `expect`."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from enum import StrEnum
from itertools import chain

from weightline.lab.workloads.model import Event, FaultEvent, PublishEvent

ANSWER_WITHIN_S = 10.0


class Outcome(StrEnum):
    DONE = "was done"
    """For a start: at least one replica became ready."""
    REFUSED = "was refused"
    """Or it failed with a reason."""
    WAITING = "was left waiting"
    SILENT = f"got no answer within {ANSWER_WITHIN_S:g} s"


Played = tuple[Event, Outcome]


def breaches(played: Sequence[Played]) -> Iterator[tuple[str, str]]:
    """Each breach's subject and detail. `played` is in the order of the schedule."""
    for event, outcome in played:
        if (event.expect == "refused" and outcome is not Outcome.REFUSED) or (
            event.expect == "answered" and outcome is Outcome.SILENT
        ):
            yield _named(event), f"expected {event.expect}, but it {outcome}"
    for expect in ("one-refused", "at-most-one"):
        for (first, one), (second, other) in _pairs([each for each in played if each[0].expect == expect]):
            refused = [one, other].count(Outcome.REFUSED)
            if refused == 0 or (refused == 2 and expect == "one-refused"):
                yield _named(first), f"expected {expect}, but it {one} and {_named(second)} {other}"


def _pairs(played: Sequence[Played]) -> Iterator[tuple[Played, Played]]:
    """Events about the same name pair up in their order, and then any that are left over."""
    alike: defaultdict[str, list[Played]] = defaultdict(list)
    for each in played:
        alike[_subject(each[0])].append(each)
    odd = [group.pop() for group in alike.values() if len(group) % 2]
    ordered = chain(*alike.values(), sorted(odd, key=lambda each: each[0].at_s))
    return zip(ordered, ordered, strict=False)


def _subject(event: Event) -> str:
    if isinstance(event, FaultEvent):
        return event.target
    return event.saved_as if isinstance(event, PublishEvent) else event.version


def _named(event: Event) -> str:
    place = f" in {event.site}" if event.site else ""
    return f"the {event.__struct_config__.tag} of {_subject(event)}{place} at {event.at_s:g} s"
