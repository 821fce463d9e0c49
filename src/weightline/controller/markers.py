"""Withdraws the usage markers by which sites of release 0.9.0 would go on without asking this one."""

import asyncio
import logging
from asyncio.staggered import staggered_race
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.origin.bucket import Gone
from weightline.origin.markers import Ledger
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.policy.markers import is_unmarked, round_of
from weightline.policy.scheduler.rulings import CONSENT_S
from weightline.policy.sites.quorum import seat_of
from weightline.records.base import Data
from weightline.records.commands import MarkImport
from weightline.records.levels import CONSENTS_LEVEL
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling
from weightline.sites.calls import NAMELESS, Call
from weightline.sites.names import ORIGIN_ALONE_S, WAIT_S

LOOK_S = 0.5
RETRY_S = 3.0
DELETE_AGAIN_S = 60.0


class Wanted(Data):
    version: str


LEND = Call[Wanted, bool | Ruling]("mark_import", Wanted, bool | Ruling)  # type: ignore[arg-type]

log = logging.getLogger(__name__)


class Markers:
    def __init__(self, core: Basics) -> None:
        self._core, self._state = core, core.catalog.state
        self._freeing: dict[str, asyncio.Task[None]] = {}
        core.sites.serve(LEND, lambda _, wanted: self._lend(wanted.version))

    async def run(self) -> None:
        core, are_deleted = self._core, False
        while True:
            await asyncio.sleep(LOOK_S)
            if not (core.sites.home.leads and core.names.are_shared) or core.catalog.recovering:
                continue
            try:
                if present := round_of(self._state):
                    are_deleted = False
                    await self._withdraw(present.name)
                elif not are_deleted and core.catalog.format >= CONSENTS_LEVEL and self._had_markers():
                    await core.recovery.secure()
                    await in_parallel(Ledger.delete, map(self._ledger, core.stores.every))
                    are_deleted = True
            except Exception as error:  # Nothing that a store answers may stop the controller.
                log.info("cannot withdraw this site's usage markers yet: %r", error)
                await asyncio.sleep(RETRY_S if round_of(self._state) else DELETE_AGAIN_S)

    async def free(self, versions: Iterable[str]) -> None:
        """For a use before they are withdrawn, or while a controller of 0.9.0 leads and keeps them up."""
        state = self._state
        names = [name for name in versions if name in state.versions and is_unmarked(state, name)]
        for name in sorted(set(names) - self._freeing.keys()):
            self._freeing[name] = asyncio.create_task(self._free(name))
        if names:
            await asyncio.wait([self._freeing[name] for name in names], timeout=WAIT_S)

    async def precede_recovery(self) -> None:
        """The lost catalog may have been barred from versions of which this one has not heard."""
        core = self._core
        if core.catalog.recovering and core.names.are_shared and self._had_markers():
            await self._void([core.origin])

    def _had_markers(self) -> bool:
        return bool(self._core.recovery.facts.import_round) and not self._core.names.is_guest

    async def _free(self, name: str) -> None:
        try:
            with suppress(WeightlineError):
                await self._withdraw(name)
        finally:
            del self._freeing[name]

    async def _withdraw(self, version: str) -> None:
        if present := round_of(self._state):
            await self._void(self._core.stores.every)
            await self._core.submit(MarkImport(version, present.number, is_withdrawn=True))

    async def _void(self, stores: list[Origin]) -> None:
        """One store is enough. A site of 0.9.0 leaves its bar in each, and then reads each one's rounds."""
        core, present = self._core, round_of(self._state)

        async def void_in(store: Origin) -> list[Ruling]:
            ledger = self._ledger(store)
            await ledger.void(max(core.recovery.facts.import_round, present.number if present else 0))
            if await ledger.has_unexplained_bar():
                await asyncio.sleep(CONSENT_S)
            return await ledger.rulings()

        rulings, _, errors = await staggered_race([partial(void_in, each) for each in stores], ORIGIN_ALONE_S)
        if rulings is None:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"no store answers: {errors[0]!r}")
        with suppress(WeightlineError, Gone, TimeoutError):  # That store may have lost bars.
            rulings += await within(core.names.hearsay.ruled_elsewhere(ORIGIN_ALONE_S), WAIT_S / 2)
        await core.names.hearsay.record_rulings(each for each in rulings if each.binding)

    def _ledger(self, store: Origin) -> Ledger:
        return Ledger(store, seat_of(self._core.sites.me or NAMELESS))

    async def _lend(self, name: str) -> bool | Ruling:
        """For a site of 0.9.0 that reaches no store. It needs no marker: see `Assent.borrowers`."""
        await self._core.barrier()
        if (ruling := self._state.rulings.get(name)) and ruling.binding:
            return ruling
        return not (is_unmarked(self._state, name) or name in self._state.consents_by_version)
