"""Records outside the image: indexing them as they are written, and deleting them when they are old."""

from collections import defaultdict
from collections.abc import Callable, Container
from itertools import islice

from weightline.catalog.catalog import Catalog
from weightline.controller.leader.series import DAY_S, HEADS, TEAM_MARK, Family
from weightline.policy.shares import has_room
from weightline.records.catalog import Change, Deletion, Expiry
from weightline.records.starts import EndedStart, Request, State
from weightline.records.teams import team_of, team_of_key

KEEP_ENDED_S = 7 * DAY_S
KEEP_NEWEST_ENDED = 250_000
ENDED_SHARE, CALL_KEYS_SHARE = 1 / 8, 1 / 4
"""Of the catalog's quota."""
START_KEY_PREFIX = "start/"
ONCE_KEY_PREFIX = "once/"
CLOCK = HEADS + "clock"
SAVE_CLOCK_S = 60.0
MAX_START_KEYS = 18_000_000
"""A day at over 200 requests a second. They take about half of the catalog's quota."""
BRIEF_S = 600.0
"""Even a flood leaves a brief key for this long."""
INDEX_PAGE, TEAMS_INDEX_PAGE = 500, 50
READS_A_COMMIT = 8
LOOK_S = 1.0
MAX_DELETIONS_A_BATCH = 1_000
"""Beyond twice the number that the batch adds, so that deleting always keeps up."""


class History:
    """Deletes ended starts and request keys from the catalog once they are old. Each term has its own.

    Records age by a clock that each leader takes over from the last, so no wrong wall clock can expire them.
    Teams, refused starts and brief keys have series of their own, so that no flood pushes out the others.
    """

    def __init__(
        self, catalog: Catalog, monotonic: Callable[[], float], quota_bytes: int, teams: Container[str]
    ) -> None:
        self._catalog, self._monotonic, self._teams = catalog, monotonic, teams
        self._offset = self._saved_at = 0.0
        self._ended = Family("ended", EndedStart, KEEP_ENDED_S, KEEP_NEWEST_ENDED, quota_bytes * ENDED_SHARE)
        self._refused = Family("refused", EndedStart, KEEP_ENDED_S, KEEP_NEWEST_ENDED, quota_bytes / 32)
        self._start_keys = Family("start", Request, DAY_S)
        self._call_keys = Family("once", Request, DAY_S)
        self._brief = Family("brief", Request, DAY_S, keep_bytes=quota_bytes / 32, least_s=BRIEF_S)
        self._call_key_bytes = quota_bytes * CALL_KEYS_SHARE
        families = self._ended, self._start_keys, self._call_keys, self._brief, self._refused
        self._families = {each.name: each for each in families}
        self._look_at = dict.fromkeys(self._families, 0.0)

    def has_room_for_start(self, key: str) -> bool:
        keys, team = self._start_keys, team_of_key(key, self._teams)
        return has_room(MAX_START_KEYS - keys.count, keys.series(team).count if team else 0)

    def has_room_for_call(self, key: str) -> bool:
        """Whether one more Idempotency-Key can be kept for a day."""
        keys, team = self._call_keys, team_of_key(key, self._teams)
        return has_room(self._call_key_bytes - keys.bytes, keys.series(team).bytes if team else 0)

    async def open(self) -> None:
        after = None
        while heads := await self._catalog.scan(Expiry, after, INDEX_PAGE, prefix=HEADS):
            after = heads[-1].name
            for head in heads:
                self._saved_at = max(self._saved_at, head.at)
                name, _, team = head.name.removeprefix(HEADS).removesuffix("/").partition(TEAM_MARK)
                if family := self._families.get(name):
                    series = family.series(team)
                    series.total, series.total_bytes = head.total, head.total_bytes
        self._offset = self._saved_at - self._monotonic()

    async def read_ahead(self) -> None:
        now = self._offset + self._monotonic()
        due = [
            (family, team, series)
            for family in self._families.values()
            for team, series in family.by_team.items()
            if not series.oldest and series.has_unread and now >= series.read_again_at
        ]
        due.sort(key=lambda each: -each[2].total)
        for family, team, series in islice(due, READS_A_COMMIT):
            size = TEAMS_INDEX_PAGE if team else INDEX_PAGE
            page = await self._catalog.scan(Expiry, series.read_up_to, size, prefix=series.name)
            series.oldest.extend(page)
            series.read_up_to = page[-1].name if page else series.read_up_to
            series.read_again_at = now if len(page) == size else now + 1.0
            self._look_at[family.name] = 0.0

    def upkeep(self, batch: list[Change]) -> list[Change]:
        """What to commit along with `batch`."""
        upkeep: list[Change] = []
        now = self._offset + self._monotonic()
        if now - self._saved_at > SAVE_CLOCK_S:
            self._saved_at = now
            upkeep.append(Expiry(CLOCK, now, (), 0))
        added: defaultdict[str, dict[str, EndedStart | Request]] = defaultdict(dict)
        for change in batch:
            if type(change) is EndedStart or type(change) is Request:
                added[self._family_of(change).name][change.name] = change
        for name, family in self._families.items():
            if name in added or now >= self._look_at[name]:
                upkeep += self._index(family, added[name], now)
                upkeep += self._expire(family, added[name], now)
        return upkeep

    def _family_of(self, record: EndedStart | Request) -> Family:
        if isinstance(record, EndedStart):
            return self._refused if record.start.state is State.REFUSED else self._ended
        if record.name.startswith(START_KEY_PREFIX):
            return self._start_keys
        return self._brief if record.brief else self._call_keys

    def _index(self, family: Family, added: dict[str, EndedStart | Request], now: float) -> list[Expiry]:
        by_team: defaultdict[str, list[EndedStart | Request]] = defaultdict(list)
        for record in added.values():
            if isinstance(record, EndedStart):
                by_team[team_of(record.start, self._teams)].append(record)
            else:
                by_team[team_of_key(record.name, self._teams)].append(record)
        return [each for team, records in by_team.items() for each in family.series(team).add(records, now)]

    def _expire(self, family: Family, added: dict[str, EndedStart | Request], now: float) -> list[Deletion]:
        deletions: list[Deletion] = []
        left = MAX_DELETIONS_A_BATCH + 2 * len(added)
        for expiry in family.take_expired(now):
            deletions.append(Deletion(Expiry, expiry.name))
            deletions += [Deletion(family.kind, name) for name in expiry.names if name not in added]
            if (left := left - len(expiry.names)) <= 0:
                break
        self._look_at[family.name] = now if deletions else now + LOOK_S
        return deletions
