"""Lists of history records in the order of their writing, one for each team, and which record goes next."""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from heapq import heapify, heappop, heappush
from operator import attrgetter

from msgspec import msgpack

from weightline.records.catalog import Expiry
from weightline.records.starts import EndedStart, Request

DAY_S = 86_400.0
HEADS = "head/"
NAMES_AN_EXPIRY = 1_000
TEAM_MARK = "@"
_STORED_BYTES = 150
"""What a record takes besides its value: its key, its line in an expiry and etcd's own fields."""


@dataclass
class Series:
    name: str
    total: int = 0
    total_bytes: int = 0
    oldest: deque[Expiry] = field(default_factory=deque)
    taken: Expiry | None = None
    read_up_to: str | None = None
    read_again_at: float = 0.0

    @property
    def head(self) -> str:
        """Names a record of the running total, which a new leader reads instead of the whole series."""
        return HEADS + self.name

    @property
    def has_unread(self) -> bool:
        return self.total > 0 and self.read_up_to != self.name_at(self.total)

    @property
    def count(self) -> int:
        """Of the records after its oldest expiry. None count until that has been read."""
        return self.total - first.total if (first := self._first) else 0

    @property
    def bytes(self) -> int:
        return self.total_bytes - first.total_bytes if (first := self._first) else 0

    @property
    def _first(self) -> Expiry | None:
        return self.oldest[0] if self.oldest else self.taken

    def name_at(self, total: int) -> str:
        return f"{self.name}{total:016x}"

    def add(self, records: Sequence[EndedStart | Request], now: float) -> Iterator[Expiry]:
        for first in range(0, len(records), NAMES_AN_EXPIRY):
            listed = records[first : first + NAMES_AN_EXPIRY]
            self.total += len(listed)
            self.total_bytes += sum(len(msgpack.encode(each)) + _STORED_BYTES for each in listed)
            names = tuple(each.name for each in listed)
            yield Expiry(self.name_at(self.total), now, names, self.total, self.total_bytes)
        yield Expiry(self.head, now, (), self.total, self.total_bytes)


@dataclass
class Family:
    """The series of one sort of record, which share its limits."""

    name: str
    kind: type[EndedStart | Request]
    keep_s: float
    keep_newest: float = math.inf
    """Applies to records over a day old, since a key may be repeated until then."""
    keep_bytes: float = math.inf
    least_s: float = 0.0
    """No number of bytes expires a record sooner."""
    by_team: dict[str, Series] = field(default_factory=dict)
    count: int = 0
    bytes: int = 0

    def series(self, team: str) -> Series:
        if team not in self.by_team:
            self.by_team[team] = Series(f"{self.name}{TEAM_MARK}{team}/" if team else f"{self.name}/")
        return self.by_team[team]

    def recount(self) -> None:
        self.count = sum(each.count for each in self.by_team.values())
        self.bytes = sum(each.bytes for each in self.by_team.values())

    def take_expired(self, now: float) -> Iterator[Expiry]:
        """The oldest go first. Within their day, only those of the team that has the most go."""
        self.recount()
        firsts = [(each.oldest[0].at, team) for team, each in self.by_team.items() if each.oldest]
        heapify(firsts)
        while firsts and self._is_old(now - firsts[0][0]):
            series = self.by_team[team := heappop(firsts)[1]]
            yield self._take(series)
            if series.oldest:
                heappush(firsts, (series.oldest[0].at, team))
            elif series.has_unread:
                return  # Its next may be older than any other's.
        if self.bytes > self.keep_bytes:
            largest = max(self.by_team.values(), key=attrgetter("bytes"))
            while self.bytes > self.keep_bytes and largest.oldest:
                if now - largest.oldest[0].at < self.least_s:
                    return
                yield self._take(largest)

    def _is_old(self, age_s: float) -> bool:
        is_over = self.count >= self.keep_newest or self.bytes > self.keep_bytes
        return age_s > (min(DAY_S, self.keep_s) if is_over else self.keep_s)

    def _take(self, series: Series) -> Expiry:
        count, size = series.count, series.bytes
        series.taken = series.oldest.popleft()
        self.count += series.count - count
        self.bytes += series.bytes - size
        return series.taken
