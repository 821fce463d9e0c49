"""The leader's regular backups of the catalog: when one is due, which stay, and how old the newest is."""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import aclosing
from itertools import groupby
from pathlib import Path

from weightline.catalog import operations
from weightline.controller.basics import Basics
from weightline.net.pki.authority import Authority
from weightline.origin import backups
from weightline.origin.backups import Backup, Label
from weightline.origin.bucket import Bucket
from weightline.records.mirrors import FIRST_NAME, Mirror, in_use
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

KEPT = 24
KEPT_OF_EARLIER = 3
"""Of each earlier series. They stay for good, since the catalog that followed may be empty or outdated."""
LOOKS_A_PERIOD = 12
OLD_AFTER_PERIODS = 3
_START_S = 0.5

log = logging.getLogger(__name__)


def outlived(whole: Sequence[Backup], own: tuple[int, int]) -> Iterator[Backup]:
    """Those that the leader of this series may delete. It thins earlier series only once its own is full."""
    is_full = sum(each.label.series == own for each in whole) >= KEPT
    for series, members in groupby(whole, lambda each: each.label.series):
        if series == own or (series < own and is_full):
            yield from list(members)[: -(KEPT if series == own else KEPT_OF_EARLIER)]


class Backups:
    """A guest and a drill take none, since they cannot write to the origin."""

    def __init__(self, core: Basics) -> None:
        self._core, self._catalog = core, core.catalog
        self._every_s = core.config.backup_every_s
        self._series = 0, 0
        self._newest: Label | None = None
        self._needed_since: float | None = None
        self._problem = ""

    @property
    def age_s(self) -> float | None:
        return max(0.0, self._core.now() - self._newest.taken_at) if self._newest else None

    def notices(self) -> list[str]:
        if self._needed_since is None:
            return []
        age_s = self._core.monotonic() - self._needed_since if self.age_s is None else self.age_s
        state = f"the catalog's newest backup is {age_s / 3600:.1f} hours old"
        cause = self._problem or "the leader's log says why"
        notice = f"{state if self._newest else 'the catalog has no backup'} ({cause})"
        return [notice] * (age_s > OLD_AFTER_PERIODS * self._every_s)

    async def run(self) -> None:
        while not self._catalog.loaded:
            await asyncio.sleep(_START_S)
        while True:
            try:
                await self.look()
                self._problem = ""
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                self._problem = str(error) or repr(error)
                log.warning("cannot back up the catalog: %s", self._problem)
            await asyncio.sleep(self._every_s / LOOKS_A_PERIOD)

    async def look(self) -> None:
        """Takes a backup if one is due. A series gets its first at the second look, once it has settled."""
        core, catalog = self._core, self._catalog
        has_settled = self._needed_since is not None
        if (
            core.recovery.is_drill
            or core.names.is_guest
            or not (catalog.state.versions or catalog.state.enrolments)
        ):
            self._needed_since = None
            return
        self._needed_since = self._needed_since if has_settled else core.monotonic()
        secret, cluster, origin = await self._secret(), catalog.cluster, core.origin.bucket
        found = await backups.listed(origin, cluster)
        await catalog.barrier()
        whole = [each.label for each in found if each.is_whole]
        self._follow_series(whole)
        usable = [
            each for each in whole if each.key_id == backups.id_of(secret) and each.series <= self._series
        ]
        self._newest = max(usable, default=None)
        is_due = has_settled
        if self._newest and self._newest.series == self._series:
            is_due = abs(core.now() - self._newest.taken_at) > self._every_s * (1 - 0.5 / LOOKS_A_PERIOD)
        if is_due and core.leader() == core.config.name and not catalog.recovering:
            unfinished = (each for each in found if not each.is_whole and each.label.series <= self._series)
            await backups.delete(origin, unfinished)
            await self._take(origin, secret, cluster)
        for mirror in core.stores.mirrors if core.leader() == core.config.name else ():
            if self._newest and not mirror.is_away:
                await self._copy(self._newest, origin, mirror.bucket)

    async def _copy(self, label: Label, origin: Bucket, mirror: Bucket) -> None:
        there = await backups.listed(mirror, label.cluster)
        if not any(each.label == label and each.is_whole for each in there):
            for each in await backups.listed(origin, label.cluster):
                for key in each.keys if each.label == label else ():
                    await mirror.put(key, await origin.get(key))
            there = await backups.listed(mirror, label.cluster)
            whole = [each for each in there if each.is_whole]
            unfinished = (each for each in there if not each.is_whole and each.label < label)
            await backups.delete(mirror, (*unfinished, *outlived(whole, self._series)))

    def _follow_series(self, labels: Sequence[Label]) -> None:
        generation = self._catalog.generation
        known = [self._series, (generation, 0), *(each.series for each in labels)]
        series = max(each for each in known if each[0] == generation)
        is_set_back = any(each.series == series and each.revision > self._catalog.revision for each in labels)
        self._series = generation, series[1] + is_set_back

    async def _take(self, origin: Bucket, secret: bytes, cluster: str) -> None:
        catalog, now = self._catalog, int(self._core.now())
        if (catalog.cluster, catalog.generation) != (cluster, self._series[0]):
            return
        label = Label(cluster, *self._series, catalog.revision, now, backups.id_of(secret))
        # Compaction waits for as long as it is open.
        async with aclosing(await operations.back_up(catalog)) as blocks:
            await backups.write(origin, secret, label, blocks)
        whole = [each for each in await backups.listed(origin, cluster) if each.is_whole]
        if any(each.label == label for each in whole):
            self._newest = label
            await backups.delete(origin, outlived(whole, self._series))

    async def readable(self) -> list[Backup]:
        return (await self._readable())[1]

    async def _readable(self) -> tuple[Bucket, list[Backup]]:
        """The newest first. They are known by their key, since an empty controller may have another id."""
        key_id, stores, wanted = (
            backups.id_of(await self._secret()),
            self._core.stores,
            self._core.config.mirror,
        )
        configured = {FIRST_NAME: Mirror(FIRST_NAME, wanted.url, wanted.options)} if wanted else {}
        mirrors = in_use((configured | self._core.recovery.facts.mirrors).values())
        failures = []
        for bucket in (stores.origin.bucket, *(stores.open(each).bucket for each in mirrors)):
            try:
                found = [
                    each
                    for each in await backups.listed(bucket)
                    if each.is_whole and each.label.key_id == key_id
                ]
                return bucket, sorted(found, key=lambda each: each.label[1:])[::-1]
            except WeightlineError as error:
                failures.append(error)
        raise failures[0]

    async def read(self, name: str) -> AsyncIterator[bytes]:
        bucket, found = await self._readable()
        for each in found:
            if each.label.name == name:
                return backups.read(bucket, await self._secret(), each)
        message = f"the origin has no backup called {shown(name)}; `weightline catalog backups` lists them"
        raise WeightlineError(Code.NOT_FOUND, message)

    async def _secret(self) -> bytes:
        config = self._core.config
        if not config.authority:
            message = f"{config.name} has no `authority`, from whose key that of the backups is derived"
            raise WeightlineError(Code.CONFLICT, message)
        return (await asyncio.to_thread(Authority, Path(config.authority))).secret_for("catalog backups")
