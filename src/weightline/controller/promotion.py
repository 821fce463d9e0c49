"""Making a mirror the origin, once that is gone for good.

A mark in the mirror decides it, and a majority of the trusted sites then record it. Every vote on a name
passes that on, so no site saves at the old origin afterwards. To the rest of the controller the new origin is
one that has been set back a little: each site writes its own records again before it saves anything.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.mirrors import Mirrors
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.listing import exists, leave_witness, whole_sizes
from weightline.origin.mirroring import files_of, sound_copies
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore, refuse_after_promotion
from weightline.origin.tasks import in_parallel
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.records.commands import RecordStores
from weightline.records.levels import MIRRORS_LEVEL
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN, Site
from weightline.records.versions import Version
from weightline.sites.calls import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted, shares_names

HEAR = Call("hear_mirror", Mirror, bool)
POLL_S, RETRY_S = 0.5, 2.0
ANSWER_S = 3.0
RECORDS_AT_ONCE = 500
_BEGUN_AT = ContextVar[Origin | None]("origin", default=None)

log = logging.getLogger(__name__)


class Promotion:
    def __init__(self, core: Basics, mirrors: Mirrors, upkeep: Upkeep) -> None:
        self._mirrors, self._upkeep = mirrors, upkeep
        self._core, self._catalog, self._stores, self._sites = core, core.catalog, core.stores, core.sites
        self._problem = ""
        self._sites.serve(HEAR, self._hear)
        check_writable = self._stores.check_writable

        def check() -> None:
            check_writable()
            if _BEGUN_AT.get() not in (None, self._stores.origin):
                refuse_after_promotion()

        self._stores.check_writable = check

    @contextmanager
    def one_origin(self, deleting: bool = False) -> Iterator[None]:
        """Surrounds a save or a purge, which must not write to one store on the strength of another."""
        if behind := self._behind() & ({self._seat} if not deleting else self._seats().keys()):
            whose = (
                f"{listed(map(self._seats().__getitem__, behind))}"
                if behind != {self._seat}
                else "this cluster"
            )
            what = "its files stay, so purge again once" if deleting else "nothing can be saved until"
            raise _unfinished(f"the promoted mirror lacks the records of {whose}; {what} it has them")
        token = _BEGUN_AT.set(self._stores.origin)
        try:
            yield
        finally:
            _BEGUN_AT.reset(token)

    def notices(self) -> list[str]:
        if not (behind := self._behind()):
            return []
        whose = ", ".join(sorted(filter(None, map(self._seats().get, behind)))) or "this cluster"
        cause = f" ({self._problem})" * bool(self._problem)
        return [
            f"the promoted mirror still lacks the records of {whose}, so no purge deletes any file{cause}"
        ]

    async def promote(self, name: str, force: bool) -> Mirror:
        """Safe to repeat."""
        core = self._core
        await core.barrier()
        core.names.refuse_in_guest("promote a mirror")
        core.recovery.refuse_in_drill("promote a mirror")
        if (mirror := self._stores.promoted) is None or mirror.name != name:
            store = next((each for each in self._stores.mirrors if each.record.name == name), None)
            if store is None:
                raise self._mirrors.unknown(name)
            await self._check(store, force)
            mirror = replace(store.record, epoch=1 + (mirror.epoch if mirror else 0))
            try:
                await store.bucket.put(layout.promotion_key(mirror.id, mirror.epoch), b"")
            except Gone:
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{mirror.url} answers 404") from None
        await core.submit(RecordStores((mirror,)))
        if force:
            await core.recovery.accept_lost_facts()
        if problem := await self._tell_majority(mirror):
            raise _unfinished(f"{name} is now the origin, but {problem}; repeat this once they can")
        await core.recovery.try_to_secure()  # The mark is what lasts.
        return mirror

    async def _check(self, store: MirrorStore, force: bool) -> None:
        mirror = store.record

        def refuse(problem: str) -> WeightlineError:
            return WeightlineError(
                Code.CONFLICT, f"{mirror.name} was not promoted: {problem}", "not_promoted"
            )

        if mirror.replicated:
            raise refuse("end the provider's replication, and run `mirror add` again without --replicated")
        if await self._origin_answers():
            raise refuse("the origin answers; if it has lost its files, the mirror is filling it again")
        if old := [
            name or "this cluster" for seat, name in self._seats().items() if seat not in mirror.seats
        ]:
            raise refuse(f"not every node of {', '.join(old)} is known to run 0.9.0 or later")
        if problem := await self._tell_majority(mirror):
            raise refuse(problem)
        if not force and (losses := await self._losses(store)):
            raise refuse(f"{'; '.join(losses)}; add --force to go on all the same")
        if not force and await self._origin_answers():
            raise refuse("the origin has come back meanwhile")

    async def _losses(self, store: MirrorStore) -> list[str]:
        losses = []
        if lacking := await self._count_lacking(store):
            losses.append(f"it lacks {lacking} versions, which would have to be published again")
        if self._catalog.state.deleted_deployments.awaits_facts:
            losses.append(await self._core.recovery.what_may_return([store]))
        return losses

    async def _count_lacking(self, store: MirrorStore) -> int:
        """The records may be as old as the origin's last answer, so every file is looked for too."""
        state, mirror = self._catalog.state, store.record
        taken = (name for name, each in state.taken.items() if not each.tentative)
        names = {name for name in (*state.versions, *taken) if not self._upkeep.is_purged(name)}
        claimed = await whole_sizes(store.bucket, layout.VERSIONS)
        lacking = {name for name in names if layout.version_key(name) not in claimed}

        async def look(name: str) -> None:
            files = files_of(claim) if (claim := await store.claim_of(name)) else None
            if files is None or len(await sound_copies(store, files)) < len(files):
                lacking.add(name)

        await in_parallel(look, sorted(names - lacking))
        barred = sum(not (v.purged or mirror.admits(v.terms.only_in)) for v in state.versions.values())
        unfilled = sum(v.lacking_versions for v in await self._mirrors.views() if v.name == mirror.name)
        return max(sum(not self._upkeep.is_purged(name) for name in lacking), barred + unfilled)

    async def _origin_answers(self) -> bool:
        with suppress(WeightlineError, TimeoutError):
            return await within(exists(self._stores.origin.bucket, layout.WITNESS), ANSWER_S)
        return False

    async def _tell_majority(self, mirror: Mirror) -> str:
        """Says what kept it from that, if anything."""
        sites = self._sites
        if not shares_names(sites):
            return ""
        told, silent = await ask_each(sites, nearest_trusted(sites), HEAR, mirror, ANSWER_S)
        seats = {self._seat, *(seat_of(sites.home.known[name]) for name in told)}
        if is_majority(bench_of(sites.home.known), seats):
            return ""
        return f"most trusted sites must answer, and {listed(silent)} cannot be asked"

    async def _hear(self, _: Site, mirror: Mirror) -> bool:
        if not self._mirrors.are_understood:
            raise _unfinished("this site's upgrade is unfinished")
        await self._core.submit(RecordStores((mirror,)))
        return True

    async def run(self) -> None:
        core = self._core
        while True:
            await asyncio.sleep(RETRY_S if self._problem else POLL_S)
            is_able = core.sites.home.leads and self._mirrors.are_understood and not self._catalog.recovering
            if (
                is_able
                and self._catalog.state.mirrors
                and not (core.recovery.is_drill or core.names.is_guest)
            ):
                try:
                    await self._take_seats()
                    self._problem = ""
                except Exception as error:  # Nothing that a store answers may stop the controller.
                    self._problem = str(error) or repr(error)
                    log.warning("cannot complete the records of the promoted mirror yet: %s", self._problem)

    async def _take_seats(self) -> None:
        """Notes in each mirror's record that this site could follow a promotion, or has done its part."""
        state, seat, promoted = self._catalog.state, self._seat, self._stores.promoted
        if promoted and seat in self._behind():
            await self._complete(promoted)
            await self._core.submit(RecordStores((replace(promoted, seats={seat: promoted.epoch}),)))
        unnoted = [each for each in self._mirrors.in_use if seat not in each.seats]
        if unnoted and all(each.dead or each.spec.level >= MIRRORS_LEVEL for each in state.machines.values()):
            await self._core.submit(RecordStores(tuple(replace(each, seats={seat: 0}) for each in unnoted)))

    async def _complete(self, mirror: Mirror) -> None:
        core, state = self._core, self._catalog.state

        async def write_claim(version: Version) -> None:
            try:
                claim = layout.Claim.of(await with_files(self._catalog, version))
                await self._stores.origin.mend_claim(claim, self._catalog.cluster, bool(state.sites))
            except WeightlineError as error:
                if error.reason.code is not Code.VERSION_CONFLICT:
                    raise
                log.error("%s", error)

        await leave_witness(self._stores.origin.bucket)
        if self._catalog.has_lost_writes:
            # It may have been restored from the old origin, which knows of nothing since.
            await core.names.hear_surely()
            await core.recovery.recover()
        await in_parallel(write_claim, list(state.versions.values()))
        if shares_names(self._sites):
            await core.names.registrar.tend()
        await core.recovery.secure()
        had = {name for name, each in state.stored.items() if mirror.id in each.whole_in}
        core.audit.examine_soon(state.versions)
        looks = [
            replace(
                each,
                whole_in=(*[ORIGIN] * (name in had), *sorted({*each.whole_in} - {ORIGIN})),
                is_hashed=False,
            )
            for name, each in state.stored.items()
        ]
        for first in range(0, len(looks), RECORDS_AT_ONCE):
            await core.submit(RecordStores(tuple(looks[first : first + RECORDS_AT_ONCE])))

    @property
    def _seat(self) -> str:
        return seat_of(me) if (me := self._sites.me) else ""

    def _seats(self) -> dict[str, str]:
        """The name of each trusted site."""
        known, me = self._sites.home.known, self._sites.me
        others = nearest_trusted(self._sites) if shares_names(self._sites) else ()
        return {self._seat: me.name if me else "", **{seat_of(known[name]): name for name in others}}

    def _behind(self) -> set[str]:
        if (promoted := self._stores.promoted) is None or self._core.recovery.is_drill:
            return set()
        done = promoted.merged(self._catalog.state.mirrors.get(promoted.name)).seats
        return {seat for seat in self._seats() if done.get(seat, 0) < promoted.epoch}


def _unfinished(message: str) -> WeightlineError:
    return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "promotion_unfinished")
