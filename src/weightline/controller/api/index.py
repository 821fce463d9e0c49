"""Sorted indexes over the catalog, so that a list costs only as much as its output."""

import heapq
import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import islice

from sortedcontainers import SortedList

from weightline.policy.state import CatalogState, Transition
from weightline.records.base import Data
from weightline.records.deployments import Deployment
from weightline.records.machines import Machine
from weightline.records.names import version_of
from weightline.records.starts import CopySource, Start, State
from weightline.records.teams import claimant_of
from weightline.records.versions import Version

Term = tuple[str, str | None]
"""A field and its value."""

UNSERVED = (State.REFUSED, State.FAILED, State.LOST)

_EVERY_START: Term = ("", None)
_BEYOND_ALL_IDS = "\U0010ffff"
_MOST_UNINDEXED = 15_000
"""The most starts that may wait to be indexed. A list first indexes them, which takes about 50 ms."""
_PASSING = (State.QUEUED, State.PLACED, State.STOPPING)


class Names:
    """The names of versions, machines and deployments, in order."""

    def __init__(self, state: CatalogState) -> None:
        self._sorted: dict[type, SortedList[str]] = {
            kind: SortedList(state.tables[kind]) for kind in (Version, Machine, Deployment)
        }

    def update(self, transitions: Iterable[Transition]) -> None:
        for old, new in transitions:
            if old is None and new is not None and type(new) in self._sorted:
                self._sorted[type(new)].add(new.name)
            elif new is None and old is not None and type(old) in self._sorted:
                self._sorted[type(old)].discard(old.name)

    def after(self, kind: type[Version | Machine | Deployment], name: str) -> Iterator[str]:
        """Stays valid while names come and go."""
        while batch := list(islice(self._sorted[kind].irange(name, inclusive=(False, True)), 256)):
            yield from batch
            name = batch[-1]


class StartSummary(Data):
    """What lists filter by, and what the console searches and sums up."""

    state: State
    version: str
    machines: tuple[str, ...]
    deployment: str | None
    pod: str | None
    code: str | None
    source: CopySource | None
    created_at: float
    wait_s: float | None
    """Until it was ready or gave up. None while it waits."""
    ready: bool
    failed_at: float | None
    """When it was refused, failed or lost."""
    team: str = ""
    """The one that has it, or would if there were a team of that name."""
    further: tuple[str, ...] = ()
    """Its other versions."""
    wanted_at: float | None = None
    standby: bool = False
    """It has been nothing else, so nobody has waited for it."""

    @property
    def waits_from(self) -> float:
        return self.wanted_at or self.created_at

    def text(self) -> str:
        words = (
            self.state,
            self.version,
            *self.further,
            *self.machines,
            self.deployment,
            self.pod,
            self.code,
        )
        return " ".join(filter(None, words)).lower()

    def has(self, field: str, value: str | None) -> bool:
        return value in self.machines if field == "machine" else bool(getattr(self, field) == value)

    def terms(self) -> list[Term]:
        terms = [_EVERY_START, ("version", self.version)]
        terms += [("machine", machine) for machine in self.machines]
        if self.deployment:
            terms.append(("deployment", self.deployment))
        if self.team:
            terms.append(("team", self.team))
        return terms


@lru_cache(maxsize=20_000)
def _shared(names: tuple[str, ...]) -> tuple[str, ...]:
    """One object for all the starts that have ever had these machines, or these further versions."""
    return names


@dataclass
class Gap:
    """The ids above `after`, up to and including `until`."""

    after: str = ""
    until: str = _BEYOND_ALL_IDS

    def could_change(self, found: Sequence[str], after: str, limit: int, reverse: bool) -> bool:
        """Whether an id in the gap could belong in what `StartIndex.find` found."""
        last = found[-1] if len(found) == limit else None
        low, high = (last or "", after or _BEYOND_ALL_IDS) if reverse else (after, last or _BEYOND_ALL_IDS)
        return max(low, self.after) < min(high, self.until)


class StartIndex:
    """The index by which starts are listed.

    It holds live and ended starts alike, so one that ends while it is being listed keeps its one place.
    """

    def __init__(self) -> None:
        self._summaries: dict[str, StartSummary] = {}
        self._ids: dict[State, dict[Term, SortedList[str]]] = {state: {} for state in State}
        self._unsorted: dict[State, defaultdict[Term, dict[str, None]]] = {
            state: defaultdict(dict) for state in State
        }
        """Ids are sorted only when a list asks for them. Most have left their state again by then."""
        self._counts = dict.fromkeys(State, 0)
        self._unindexed: dict[str, Start] = {}
        """Those in a state that most leave within a second."""

    def __contains__(self, start_id: str) -> bool:
        return start_id in self._summaries or start_id in self._unindexed

    def summary(self, start_id: str) -> StartSummary:
        self._catch_up()
        return self._summaries[start_id]

    def put(self, start: Start) -> None:
        if earlier := self._unindexed.pop(start.name, None) or self._summaries.get(start.name):
            self._counts[earlier.state] -= 1
        self._counts[start.state] += 1
        if start.state not in _PASSING or len(self._unindexed) >= _MOST_UNINDEXED:
            self._index(start)
        else:
            self._unindexed[start.name] = start

    def _catch_up(self) -> None:
        while self._unindexed:
            self._index(self._unindexed.popitem()[1])

    def _index(self, start: Start) -> None:
        waited_until = start.ready_at or start.ended_at
        summary = StartSummary(
            start.state,
            sys.intern(start.spec.version),
            _shared(() if start.site else start.machines),
            start.deployment and sys.intern(start.deployment),
            f"{start.owner.namespace}/{start.owner.name}" if start.owner else None,
            start.reason.code if start.reason else None,
            start.source,
            start.created_at,
            None if waited_until is None else max(0.0, waited_until - start.waits_from),
            start.running_at is not None,
            (start.ended_at or start.created_at) if start.state in UNSERVED else None,
            sys.intern(claimant_of(start)),
            _shared(tuple(map(version_of, further)))
            if (further := start.spec.with_versions.values())
            else (),
            start.wanted_at or start.activated_at,
            start.standby and not start.role_since,
        )
        if earlier := self._summaries.get(start.name):
            if earlier.state is summary.state and earlier.terms() == summary.terms():
                self._summaries[start.name] = summary
                return
            self._unlist(start.name)
        self._summaries[start.name] = summary
        unsorted = self._unsorted[start.state]
        for term in summary.terms():
            unsorted[term][start.name] = None

    def remove(self, start_id: str) -> None:
        if latest := self._unindexed.pop(start_id, None) or self._summaries.get(start_id):
            self._counts[latest.state] -= 1
        self._unlist(start_id)

    def _unlist(self, start_id: str) -> None:
        if summary := self._summaries.pop(start_id, None):
            unsorted, lists = self._unsorted[summary.state], self._ids[summary.state]
            for term in summary.terms():
                if start_id in unsorted.get(term, ()):
                    del unsorted[term][start_id]
                    if not unsorted[term]:
                        del unsorted[term]
                else:
                    lists[term].remove(start_id)
                    if not lists[term]:
                        del lists[term]

    def count(self, state: State, term: Term = _EVERY_START) -> int:
        if term == _EVERY_START:
            return self._counts[state]
        self._catch_up()
        return len(self._ids[state].get(term, ())) + len(self._unsorted[state].get(term, ()))

    def find(
        self,
        states: Collection[State],
        terms: Collection[Term],
        after: str,
        limit: int,
        reverse: bool = False,
    ) -> list[str]:
        """The first ids beyond `after` that are in one of the states and have every term."""
        self._catch_up()
        rarest = min(
            terms, key=lambda term: sum(self.count(state, term) for state in states), default=_EVERY_START
        )
        lists = [self._sorted(state, rarest) for state in states if self.count(state, rarest)]
        low, high = (None, after or None) if reverse else (after, None)
        ranges = (each.irange(low, high, inclusive=(False, False), reverse=reverse) for each in lists)
        ids: Iterable[str] = heapq.merge(*ranges, reverse=reverse)
        if len(terms) > 1:
            ids = (id for id in ids if all(self._summaries[id].has(key, value) for key, value in terms))
        return list(islice(ids, limit))

    def _sorted(self, state: State, term: Term) -> "SortedList[str]":
        """The sorted ids of the starts in that state with that term, of which there must be at least one."""
        lists = self._ids[state]
        if term not in lists:
            lists[term] = SortedList()
        if added := self._unsorted[state].pop(term, None):
            lists[term].update(added)
        return lists[term]
