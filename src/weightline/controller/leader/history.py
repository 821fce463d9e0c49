"""Records outside the mirror: indexing them as they are written, and deleting them when they are old."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import msgpack

from weightline.catalog.catalog import Catalog
from weightline.records.catalog import Change, Deletion, Expiry
from weightline.records.starts import EndedStart, Request, State

_KINDS = (EndedStart, Request)
DAY_S = 86_400.0
KEEP_ENDED_S = 7 * DAY_S
KEEP_NEWEST_ENDED = 250_000
ENDED_SHARE, CALL_KEYS_SHARE = 1 / 8, 1 / 4
"""Of the catalog's quota."""
START_KEY_PREFIX = "start/"
ONCE_KEY_PREFIX = "once/"
CLOCK = "head/clock"
SAVE_CLOCK_S = 60.0
MAX_START_KEYS = 18_000_000
"""A day at over 200 requests a second. They take about half of the catalog's quota."""
BRIEF_S = 600.0
"""Even a flood leaves a brief key for this long."""
INDEX_PAGE = 500
NAMES_AN_EXPIRY = 1_000
MAX_DELETIONS_A_BATCH = 1_000
"""Beyond twice the number that the batch adds, so that deleting always keeps up."""
_STORED_BYTES = 150
"""What a record takes besides its value: its key, its line in an expiry and etcd's own fields."""


@dataclass
class _Series:
    name: str
    kind: type[EndedStart | Request]
    prefix: str
    keep_s: float
    keep_newest: int | None = None
    """Applies to records over a day old, since a key may be repeated until then."""
    keep_bytes: float = math.inf
    least_s: float = 0.0
    """No number of bytes expires a record sooner."""
    minor: bool = False
    """Refused starts and brief keys have series of their own, so a flood of them pushes out no others."""
    total: int = 0
    total_bytes: int = 0
    oldest: deque[Expiry] = field(default_factory=deque)
    read_up_to: str | None = None
    read_again_at: float = 0.0

    @property
    def head(self) -> str:
        """Names a record of the running total, which a new leader reads instead of the whole series."""
        return f"head/{self.name}"

    @property
    def has_unread(self) -> bool:
        return self.total > 0 and self.read_up_to != self.name_at(self.total)

    def takes(self, change: Change) -> bool:
        if type(change) is not self.kind or not change.name.startswith(self.prefix):
            return False
        if type(change) is EndedStart:
            return self.minor == (change.start.state is State.REFUSED)
        return self.minor == (type(change) is Request and change.brief)

    def name_at(self, total: int) -> str:
        return f"{self.name}{total:016x}"

    def is_expired(self, expiry: Expiry, now: float) -> bool:
        surplus = self.keep_newest is not None and self.total - expiry.total >= self.keep_newest
        return (
            (surplus and now - expiry.at > DAY_S)
            or (self.total_bytes - expiry.total_bytes > self.keep_bytes and now - expiry.at >= self.least_s)
            or now - expiry.at > self.keep_s
        )


class History:
    """Deletes ended starts and request keys from the catalog once they are old. Each term has its own.

    Records age by a clock that each leader takes over from the last, so no wrong wall clock can expire them.
    """

    def __init__(self, catalog: Catalog, monotonic: Callable[[], float], quota_bytes: int) -> None:
        self._catalog = catalog
        self._monotonic = monotonic
        self._offset = 0.0
        self._saved_at = 0.0
        self._start_keys = _Series("start/", Request, START_KEY_PREFIX, DAY_S)
        self._call_keys = _Series("once/", Request, ONCE_KEY_PREFIX, DAY_S)
        self._call_key_bytes = quota_bytes * CALL_KEYS_SHARE
        self._series = [
            _Series("ended/", EndedStart, "", KEEP_ENDED_S, KEEP_NEWEST_ENDED, quota_bytes * ENDED_SHARE),
            self._start_keys,
            self._call_keys,
            _Series("brief/", Request, ONCE_KEY_PREFIX, DAY_S, None, quota_bytes / 32, BRIEF_S, minor=True),
            _Series(
                "refused/", EndedStart, "", KEEP_ENDED_S, KEEP_NEWEST_ENDED, quota_bytes / 32, minor=True
            ),
        ]

    @property
    def has_room_for_keys(self) -> bool:
        keys = self._start_keys
        return not keys.oldest or keys.total - keys.oldest[0].total < MAX_START_KEYS

    @property
    def has_room_for_calls(self) -> bool:
        """Whether one more Idempotency-Key can be kept for a day."""
        keys = self._call_keys
        return not keys.oldest or keys.total_bytes - keys.oldest[0].total_bytes < self._call_key_bytes

    async def open(self) -> None:
        heads = await self._catalog.read(Expiry, [CLOCK, *(series.head for series in self._series)])
        self._saved_at = max((head.at for head in heads.values()), default=0.0)
        self._offset = self._saved_at - self._monotonic()
        for series in self._series:
            if head := heads.get(series.head):
                series.total, series.total_bytes = head.total, head.total_bytes

    async def read_ahead(self) -> None:
        now = self._offset + self._monotonic()
        for series in self._series:
            if not series.oldest and series.has_unread and now >= series.read_again_at:
                page = await self._catalog.scan(Expiry, series.read_up_to, INDEX_PAGE, prefix=series.name)
                series.oldest.extend(page)
                series.read_up_to = page[-1].name if page else series.read_up_to
                series.read_again_at = now if len(page) == INDEX_PAGE else now + 1.0

    def upkeep(self, batch: list[Change]) -> list[Change]:
        """What to commit along with `batch`."""
        upkeep: list[Change] = []
        now = self._offset + self._monotonic()
        if now - self._saved_at > SAVE_CLOCK_S:
            self._saved_at = now
            upkeep.append(Expiry(CLOCK, now, (), 0))
        batch = [change for change in batch if type(change) in _KINDS]
        for series in self._series:
            added = {change.name: change for change in batch if series.takes(change)}
            listed = list(added)
            for first in range(0, len(listed), NAMES_AN_EXPIRY):
                names = tuple(listed[first : first + NAMES_AN_EXPIRY])
                series.total += len(names)
                series.total_bytes += sum(len(msgpack.encode(added[name])) + _STORED_BYTES for name in names)
                totals = series.total, series.total_bytes
                upkeep.append(Expiry(series.name_at(series.total), now, names, *totals))
            if added:
                upkeep.append(Expiry(series.head, now, (), series.total, series.total_bytes))
            deleted, most = 0, MAX_DELETIONS_A_BATCH + 2 * len(added)
            while series.oldest and deleted < most and series.is_expired(series.oldest[0], now):
                expiry = series.oldest.popleft()
                upkeep.append(Deletion(Expiry, expiry.name))
                upkeep += [Deletion(series.kind, name) for name in expiry.names if name not in added]
                deleted += len(expiry.names)
        return upkeep
