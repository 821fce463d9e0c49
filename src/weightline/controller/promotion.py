"""Making a mirror the origin, once that is gone for good.

A vote decides it, a majority of the trusted sites record it, and a mark in the mirror comes last. Every
ballot on a name passes it on, so no site saves at the old origin afterwards. To the rest of the controller,
the new origin is one that has been set back a little: each site writes its records again before it saves.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from itertools import compress

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.controller.basics import Basics
from weightline.controller.election import Election, own_seat, trusted_seats
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.mirrors import Mirrors
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.listing import leave_witness
from weightline.origin.marks import Mark, marks_in
from weightline.origin.mirroring import check_writable, files_of, sound_copies
from weightline.origin.stores import MirrorStore, refuse_after_promotion
from weightline.origin.tasks import in_parallel
from weightline.policy.scheduler.promotions import not_promoted, refuse_save_in
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.records.commands import RecordStores
from weightline.records.levels import VOTED_PROMOTIONS_LEVEL
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN, Site
from weightline.records.versions import Version
from weightline.sites.calls import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted, shares_names

HEAR = Call("hear_mirror", Mirror, bool)
POLL_S, RETRY_S = 0.5, 2.0
ANSWER_S = 3.0
MARK_EVERY_S = 30.0
RECORDS_AT_ONCE = 500
_BEGUN_AT = ContextVar[str | None]("origin", default=None)

log = logging.getLogger(__name__)


class Promotion:
    def __init__(self, core: Basics, mirrors: Mirrors, upkeep: Upkeep, election: Election) -> None:
        self._mirrors, self._upkeep, self._election = mirrors, upkeep, election
        self._core, self._catalog, self._stores, self._sites = core, core.catalog, core.stores, core.sites
        self._problem = ""
        self._sites.serve(HEAR, self._hear)
        earlier_check = self._stores.check_writable

        def check() -> None:
            earlier_check()
            if _BEGUN_AT.get() not in (None, self._stores.origin.hashed_as):
                refuse_after_promotion()

        self._stores.check_writable = check

    @contextmanager
    def one_origin(self, deleting: bool = False) -> Iterator[None]:
        """Surrounds a save or a purge, which must not write to one store on the strength of another."""
        if not deleting:
            refuse_save_in(self._catalog.state, self._stores.epoch)
        seats, own = trusted_seats(self._sites), own_seat(self._sites)
        if behind := self._behind() & (seats.keys() if deleting else {own}):
            whose = listed(map(seats.__getitem__, behind)) if behind != {own} else "this cluster"
            what = "its files stay, so purge again once" if deleting else "nothing can be saved until"
            raise _unfinished(f"the promoted mirror lacks the records of {whose}; {what} it has them")
        with self._tied_to_origin():
            yield

    @contextmanager
    def _tied_to_origin(self) -> Iterator[None]:
        token = _BEGUN_AT.set(self._stores.origin.hashed_as)
        try:
            yield
        finally:
            _BEGUN_AT.reset(token)

    def notices(self) -> list[str]:
        if not (behind := self._behind()):
            return []
        whose = ", ".join(sorted(filter(None, map(trusted_seats(self._sites).get, behind)))) or "this cluster"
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
        await self._stores.find_promotion(self._mirrors.in_use)
        if not (self._stores.promoted and self._stores.promoted.name == name):
            await self._elect(name, force)
        mirror = self._stores.promoted
        assert mirror
        await core.submit(RecordStores((mirror,)))
        if force:
            await core.recovery.accept_lost_facts()
        try:
            await self._leave_mark(mirror)
        except WeightlineError as error:
            raise _unfinished(f"{name} is now the origin, but {error}; repeat this to finish") from None
        await core.recovery.try_to_secure()  # The mark is what lasts.
        return mirror

    async def _elect(self, name: str, force: bool) -> None:
        store = next((each for each in self._stores.mirrors if each.record.name == name), None)
        if store is None:
            raise self._mirrors.unknown(name)
        if store.record.replicated:
            cure = "end the provider's replication, and run `mirror add` again without --replicated"
            raise not_promoted(name, cure)
        try:
            await check_writable(store)
        except WeightlineError as error:
            raise not_promoted(name, str(error)) from None
        await self._election.win(store.record, None if force else partial(self._check, store, set()))

    async def _check(self, store: MirrorStore, seen: set[str], names: set[str]) -> None:
        """`seen` has the names that an earlier check has found there."""
        losses, names = [], {name for name in names - seen if not self._upkeep.is_purged(name)}
        lacking = await self._lacking_among(store, sorted(names))
        if count := max(len(lacking), 0 if seen else await self._count_unfilled(store.record)):
            some = f" (such as {', '.join(lacking[:3])})" * bool(lacking)
            losses.append(f"it lacks {count} versions{some}, which would have to be published again")
        if self._catalog.state.deleted_deployments.awaits_facts:
            losses.append(await self._core.recovery.what_may_return([store]))
        if losses:
            raise not_promoted(store.record.name, f"{'; '.join(losses)}; add --force to go on all the same")
        seen |= names

    async def _lacking_among(self, store: MirrorStore, names: list[str]) -> list[str]:
        """The records may be as old as the origin's last answer, so every file is looked for too."""

        async def lacks(name: str) -> bool:
            claim, taken = await store.claim_of(name), self._catalog.state.taken.get(name)
            files = files_of(claim) if claim and claim.taken.agrees_with(taken or claim.taken) else None
            is_whole = files is not None and len(await sound_copies(store, files)) == len(files)
            return not (is_whole or self._upkeep.is_purged(name))

        return list(compress(names, await in_parallel(lacks, names)))

    async def _count_unfilled(self, mirror: Mirror) -> int:
        """By the records, which also know of rot."""
        versions = self._catalog.state.versions.values()
        barred = sum(not (each.purged or mirror.admits(each.terms.only_in)) for each in versions)
        return barred + sum(v.lacking_versions for v in await self._mirrors.views() if v.name == mirror.name)

    async def _leave_mark(self, mirror: Mirror) -> None:
        """Only once a majority has the promotion, which then outlasts the loss or removal of any site."""
        sites, bucket = self._sites, self._stores.origin.bucket
        marks, own = await marks_in(bucket), Mark.of(mirror, self._catalog.cluster, sites.me)
        if own in marks:
            return
        marked = self._stores.follower().promotions_of(mirror, marks)
        if shares_names(sites) and not any(each.vote and each.epoch == mirror.epoch for each in marked):
            told, silent = await ask_each(sites, nearest_trusted(sites), HEAR, mirror, ANSWER_S)
            seats = {own_seat(sites), *(seat_of(sites.home.known[name]) for name in told)}
            if not is_majority(bench_of(sites.home.known), seats):
                raise _unfinished(
                    f"most trusted sites must record that, and {listed(silent)} cannot be asked"
                )
        try:
            await bucket.put(own.key, b"")
        except Gone:
            raise _unfinished(f"{mirror.url} answers 404") from None

    async def _hear(self, _: Site, mirror: Mirror) -> bool:
        """Release 0.9.0 also asks before it promotes, which it does with no vote."""
        if not mirror.epoch and self._catalog.format >= VOTED_PROMOTIONS_LEVEL:
            raise _unfinished("promote it in a site that has been upgraded")
        await self._core.submit(RecordStores((mirror,)))
        return True

    async def run(self) -> None:
        """Does this site's part of a promotion, and notes that in the mirror's record."""
        core, marked_at = self._core, self._core.monotonic()
        while True:
            await asyncio.sleep(RETRY_S if self._problem else POLL_S)
            promoted, seat = self._stores.promoted, own_seat(self._sites)
            is_able = core.sites.home.leads and not (self._catalog.recovering or core.names.is_guest)
            if promoted and is_able and seat in self._behind():
                try:
                    with self._tied_to_origin():
                        await self._complete(promoted)
                    await core.submit(RecordStores((replace(promoted, seats={seat: promoted.epoch}),)))
                    self._problem = ""
                except Exception as error:  # Nothing that a store answers may stop the controller.
                    self._problem = str(error) or repr(error)
                    log.warning("cannot complete the records of the promoted mirror yet: %s", self._problem)
            elif promoted and is_able and core.monotonic() > marked_at + MARK_EVERY_S:
                marked_at = core.monotonic()
                try:
                    with self._tied_to_origin():
                        await self._leave_mark(promoted)  # The store may have been set back since.
                except Exception as error:
                    log.debug("cannot look for the promotion's mark: %r", error)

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

        await self._leave_mark(mirror)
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

    def _behind(self) -> set[str]:
        if (promoted := self._stores.promoted) is None or self._core.recovery.is_drill:
            return set()
        done = promoted.merged(self._catalog.state.mirrors.get(promoted.name)).seats
        return {seat for seat in trusted_seats(self._sites) if done.get(seat, 0) < promoted.epoch}


def _unfinished(message: str) -> WeightlineError:
    return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "promotion_unfinished")
