"""The leader's regular backups of the catalog: when one is due, which stay, and how old the newest is."""

import asyncio
import logging
from collections.abc import AsyncIterator, Container, Iterator, Sequence
from contextlib import aclosing, closing
from functools import partial
from itertools import groupby
from pathlib import Path

from weightline.catalog import operations
from weightline.controller.basics import Basics
from weightline.net.pki.authority import Authority
from weightline.origin import backups
from weightline.origin.backups import Backup, Label, Listings
from weightline.origin.every_store import Failures, StoreTasks, ask_each, name_of, outcome_of
from weightline.origin.store import Origin
from weightline.records.backups import OwnBackups, Stamp
from weightline.records.commands import RecordStores
from weightline.records.levels import OWN_BACKUPS_LEVEL
from weightline.records.mirrors import FIRST_NAME, Mirror
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

KEPT = 24
KEPT_OF_EARLIER = 3
"""Of each earlier history. They stay for good, since the catalog that followed may be empty or outdated."""
REMEMBERED = 7 * KEPT
"""Beside those that the stores list. A store that is away for longer keeps three more than it must."""
LOOKS_A_PERIOD = 12
OLD_AFTER_PERIODS = 3
LISTING_S = 7.0
_START_S = 0.5

log = logging.getLogger(__name__)


def outlived(whole: Sequence[Backup], current: tuple[int, int], own: Container[Stamp]) -> Iterator[Backup]:
    """Those that the leader of this series may delete. It thins earlier series only once its own is full."""
    latest = [each for each in whole if each.label.series == current and each.label.stamp in own]
    if len(latest) < KEPT:
        return
    yield from latest[:-KEPT]
    for series, group in groupby((e for e in whole if e.label.series < current), lambda e: e.label.series):
        members = list(group)
        lost = [each for each in members if each.label.stamp not in own]
        parted_at = min((each.label.taken_at for each in lost), default=0)
        # Two histories share a series if the stores with the lost one's backups were away when they parted.
        shared = [each for each in members if each not in lost and each.label.taken_at <= parted_at]
        kept = [*shared, *lost][-KEPT_OF_EARLIER:]
        if series[0] < current[0]:
            kept += [each for each in members if each not in (*shared, *lost)][-KEPT_OF_EARLIER:]
        yield from (each for each in members if each not in kept)


class Backups:
    """A guest and a drill take none, since they cannot write to the origin."""

    def __init__(self, core: Basics) -> None:
        self._core, self._catalog = core, core.catalog
        self._every_s = core.config.backup_every_s
        self._series = 0, 0
        self._newest: Label | None = None
        self._needed_since: float | None = None
        self._problem = ""
        self._writers = StoreTasks()
        self._behind_since: dict[Origin, float] = {}
        """The stores that were not seen to have the newest backup."""

    @property
    def age_s(self) -> float | None:
        return max(0.0, self._core.now() - self._newest.taken_at) if self._newest else None

    def notices(self) -> list[str]:
        if self._needed_since is None:
            return []
        now, old_s = self._core.monotonic(), OLD_AFTER_PERIODS * self._every_s
        age_s, unknown = (
            now - self._needed_since if self.age_s is None else self.age_s,
            "the leader's log says why",
        )
        if age_s > old_s:
            state = f"the catalog's newest backup is {age_s / 3600:.1f} hours old"
            return [f"{state if self._newest else 'the catalog has no backup'} ({self._problem or unknown})"]
        return [
            f"{name_of(store)} lacks the catalog's newest backups "
            f"({self._writers.problems.get(store.id) or unknown})"
            for store, since in self._behind_since.items()
            if now - since > old_s
        ]

    async def run(self) -> None:
        while not self._catalog.loaded:
            await asyncio.sleep(_START_S)
        with closing(self._writers):
            while True:
                try:
                    await self.look()
                    self._problem = ""
                except Exception as error:  # Nothing that a store answers may stop the controller.
                    self._problem = str(error) or repr(error)
                    log.warning("cannot back up the catalog: %s", self._problem)
                await asyncio.sleep(self._every_s / LOOKS_A_PERIOD)

    async def look(self) -> None:
        """Takes a backup if one is due. A series gets its first at the second look, once it has settled."""
        core, catalog = self._core, self._catalog
        is_due = self._needed_since is not None
        if (
            core.recovery.is_drill
            or core.names.is_guest
            or not (catalog.state.versions or catalog.state.enrolments)
        ):
            self._needed_since = None
            return
        self._needed_since = self._needed_since if is_due else core.monotonic()
        secret, cluster = await self._secret(), catalog.cluster
        stores = [core.stores.origin, *(each for each in core.stores.mirrors if not each.is_away)]
        found = await self._survey(stores, cluster, secret)
        if core.leader() != core.config.name:
            return
        if self._newest and self._newest.series == self._series:
            is_due = abs(core.now() - self._newest.taken_at) > self._every_s * (1 - 0.5 / LOOKS_A_PERIOD)
        if is_due and not catalog.recovering:
            await self._take(found, secret, cluster)
            found = await self._survey([*found], cluster, secret)
        await self._writers.run(
            {store: partial(self._bring_up_to_date, store, found, secret) for store in found},
            self._every_s / LOOKS_A_PERIOD,
        )

    async def _survey(self, stores: Sequence[Origin], cluster: str, secret: bytes) -> Listings:
        found, _ = await _listings(stores, cluster)
        await self._catalog.barrier()  # So that it has entered all of its own that were listed.
        whole, generation = backups.whole_among(found), self._catalog.generation
        known = [self._series, (generation, 0), *(each.series for each in whole)]
        known += [stamp[:2] for stamp in self._entered]
        self._series = max(each for each in known if each[0] == generation)
        own = self._own_among(whole)
        if any(each.series == self._series and each.stamp not in own for each in whole):
            self._series = generation, self._series[1] + 1
        usable = (e for e in whole if e.key_id == backups.id_of(secret) and e.series <= self._series)
        self._newest, now = max(usable, default=None), self._core.monotonic()
        self._behind_since = {
            store: self._behind_since.get(store, now)
            for store in self._core.stores.every
            if not any(each.label == self._newest and each.is_whole for each in found.get(store, ()))
        }
        return found

    @property
    def _entered(self) -> tuple[Stamp, ...]:
        return self._catalog.state.own_backups.get(OwnBackups().name, OwnBackups()).stamps

    def _own_among(self, labels: Sequence[Label]) -> set[Stamp]:
        """Until an upgrade has ended, only a revision that is yet to come shows a lost history."""
        if self._catalog.format >= OWN_BACKUPS_LEVEL:
            return {*self._entered}
        return {e.stamp for e in labels if e.series == self._series and e.revision <= self._catalog.revision}

    async def _take(self, found: Listings, secret: bytes, cluster: str) -> None:
        """Into the first store that takes it."""
        catalog, now = self._catalog, int(self._core.now())
        if (catalog.cluster, catalog.generation) != (cluster, self._series[0]):
            return

        async def write(store: Origin, label: Label) -> None:
            await backups.delete(store.bucket, self._unfinished(found[store], self._wanted(found, secret)))
            # Compaction waits for as long as it is open.
            async with aclosing(await operations.back_up(catalog)) as blocks:
                if catalog.generation == label.generation:
                    await backups.write(store.bucket, secret, label, blocks)

        failures = []
        # Each try reads the catalog anew, so it has a label of its own, or their parts would be mixed.
        for taken_at, store in enumerate(found, now):
            label = Label(cluster, *self._series, catalog.revision, taken_at, backups.id_of(secret))
            if catalog.format >= OWN_BACKUPS_LEVEL:
                there = {each.stamp for each in backups.whole_among(found)}.union(self._entered[-REMEMBERED:])
                stamps = *(each for each in self._entered if each in there), label.stamp
                await self._core.submit(RecordStores((OwnBackups(stamps=stamps),)))
            if not (failure := await outcome_of(store, write(store, label))):
                return
            failures.append(failure)
        raise failures[0]

    def _wanted(self, found: Listings, secret: bytes) -> list[Label]:
        """What every store should have, the newest first. An earlier history's are not brought back."""
        usable = (each for each in backups.whole_among(found) if each.key_id == backups.id_of(secret))
        return [each for each in usable if each.series == self._series or each == self._newest][::-1][:KEPT]

    def _unfinished(self, there: Sequence[Backup], wanted: Container[Label]) -> list[Backup]:
        return [e for e in there if not (e.is_whole or e.label in wanted) and e.label.series <= self._series]

    async def _bring_up_to_date(self, store: Origin, found: Listings, secret: bytes) -> None:
        wanted, bucket = self._wanted(found, secret), store.bucket
        series, own = self._series, self._own_among(backups.whole_among(found))
        whole = {each.label: each for each in found[store] if each.is_whole}
        await backups.delete(bucket, self._unfinished(found[store], wanted))
        try:
            for label in (each for each in wanted if each not in whole):
                if copied := await backups.copy(found, secret, label, store):
                    whole[label] = copied
        except WeightlineError as error:
            log.warning("cannot copy a backup of the catalog to %s: %s", name_of(store), error)
            raise
        if self._newest in whole:
            self._behind_since.pop(store, None)
        await backups.delete(bucket, outlived([whole[label] for label in sorted(whole)], series, own))

    async def readable(self) -> tuple[dict[str, Backup], str]:
        """By name, the newest first, and a notice if a store may have more."""
        found, failures = await self._in_every_store()
        return self._by_name(found, await self._secret()), _may_have_more(failures)

    async def read(self, name: str) -> AsyncIterator[bytes]:
        (found, failures), secret = await self._in_every_store(), await self._secret()
        if backup := self._by_name(found, secret).get(name):
            return backups.read(found, secret, backup.label)
        message = f"the stores have no backup called {shown(name)}; `weightline catalog backups` lists them"
        if failures:
            message = (
                f"the stores that answer have no backup called {shown(name)}. {_may_have_more(failures)}"
            )
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE if failures else Code.NOT_FOUND, message)

    async def _in_every_store(self) -> tuple[Listings, Failures]:
        wanted = self._core.config.mirror
        configured = {FIRST_NAME: Mirror(FIRST_NAME, wanted.url, wanted.options)} if wanted else {}
        mirrors = (configured | self._core.recovery.facts.mirrors).values()
        return await _listings(self._core.stores.with_those_of(mirrors, but=()))

    @staticmethod
    def _by_name(found: Listings, secret: bytes) -> dict[str, Backup]:
        """They are known by their key, since an empty controller may have another id."""
        whole = {each.label: each for there in found.values() for each in there if each.is_whole}
        named: dict[str, Backup] = {}
        for label in sorted(whole, key=lambda each: each.stamp):
            if label.key_id == backups.id_of(secret):
                # Two histories can reach the same revision.
                named[f"{label.name}-{label.taken_at}" if label.name in named else label.name] = whole[label]
        return dict(reversed(named.items()))

    async def _secret(self) -> bytes:
        config = self._core.config
        if not config.authority:
            message = f"{config.name} has no `authority`, from whose key that of the backups is derived"
            raise WeightlineError(Code.CONFLICT, message)
        return (await asyncio.to_thread(Authority, Path(config.authority))).secret_for("catalog backups")


async def _listings(stores: Sequence[Origin], cluster: str = "") -> tuple[Listings, Failures]:
    """Raises if no store answers."""
    found, failures = await ask_each(stores, lambda store: backups.listed(store.bucket, cluster), LISTING_S)
    if not found:
        raise failures[stores[0]]
    return found, failures


def _may_have_more(failures: Failures) -> str:
    return " ".join(f"There may be more in {name_of(store)}: {error}." for store, error in failures.items())
