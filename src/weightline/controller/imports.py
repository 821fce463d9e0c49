"""Marks each version in a store before this site uses it, so that the others can go on while it is away.

A mark goes to the origin. While that does not answer it goes to a mirror, or another site lends its own.
Marks end when a new round begins. journal/absent-sites.md has the argument.
"""

import asyncio
import logging
from asyncio.staggered import staggered_race
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.controller.mirrors import MIRRORS
from weightline.origin.bucket import Gone
from weightline.origin.imports import Had, Ledger, pulses_folder
from weightline.origin.listing import whole_sizes
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.policy.imports import idle_times, is_held, is_unmarked, may_end, round_of, trace_of
from weightline.policy.scheduler.rulings import CONSENT_S
from weightline.policy.scheduler.versions import being_retired
from weightline.policy.sites.quorum import seat_of
from weightline.policy.state import Transition
from weightline.records.base import Data
from weightline.records.commands import BeginRound, EndMarks, MarkImport, NotePulse
from weightline.records.imports import ImportMark, ImportRound, ImportTrace
from weightline.records.levels import IMPORTS_LEVEL, require_format
from weightline.records.machines import Inventory
from weightline.records.names import version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import MOST_RULINGS, Ruling
from weightline.records.sites import Site
from weightline.sites.calls import Call
from weightline.sites.names import ORIGIN_ALONE_S, WAIT_S
from weightline.sites.peers import nearest_trusted
from weightline.sites.summaries import Topic

ROUND_S = 6 * 3600.0
TICK_S, RETRY_S = 0.5, 3.0
UNAWAITED_AT_ONCE, PEERS_RACED = 4, 3
"""All sites may have thousands of marks to make, and a peer that is asked may ask the same slow origin."""
LOOK_S = CONSENT_S
"""A bar that two looks find without a ruling is of a retirement that was given up."""


class Wanted(Data):
    version: str
    round: int
    may_borrow: bool


MARK_FOR = Call[Wanted, bool | Ruling]("mark_import", Wanted, bool | Ruling)  # type: ignore[arg-type]
TRACE = Topic("imports", ImportTrace)

log = logging.getLogger(__name__)


class Imports:
    def __init__(self, core: Basics) -> None:
        self._core, self._state, self._sites = core, core.catalog.state, core.sites
        self._marking: dict[str, asyncio.Task[WeightlineError | None]] = {}
        self._unawaited: dict[str, None] = {}
        self._bars: set[str] = set()
        self._sites.serve(MARK_FOR, self._mark_for)
        self._sites.publish(TRACE, lambda: trace_of(self._state))

    @property
    def seat(self) -> str:
        """Empty unless this is a trusted site of a fleet, with every controller upgraded."""
        return self._seat if self._core.catalog.format >= IMPORTS_LEVEL else ""

    @property
    def _seat(self) -> str:
        """Also in a catalog that is restored from before the upgrade, and has yet to raise its format."""
        me = self._sites.me
        return seat_of(me) if me and self._core.names.are_shared and not me.guest else ""

    @property
    def scope(self) -> tuple[str, ...]:
        """A lost store or a removed site takes marks and loans with it, so rounds from before are void."""
        removed = (s for s in self._state.sites.values() if not s.guest and (s.removed or s.tenure))
        seats = (f"{site.name} {site.tenure - (not site.removed)}" for site in removed)
        return tuple(sorted((*(store.hashed_as for store in self._core.stores.every), *seats)))

    @property
    def awaits_first_round(self) -> bool:
        """No bar can be meant for it yet, and the site that told it of the rulings may have missed some."""
        return bool(self.seat) and not (round_of(self._state) or self._has_older_peer())

    def borrowers(self, version: str) -> frozenset[str] | None:
        """The sites that use it on this one's mark. None if a restore may have lost some."""
        catalog, present = self._core.catalog, round_of(self._state)
        if (
            catalog.has_lost_writes
            and self.seat
            and not (present and present.generation == catalog.generation)
        ):
            return None
        return frozenset(mark.lent if (mark := self._state.import_marks.get(version)) else ())

    def begin(self, name: str) -> None:
        """Call it beside an import, which then hides its round trip."""
        state, version = self._state, self._state.versions.get(name)
        is_usable = not (version.retired or version.barred) if version else name not in state.rulings
        is_due = (version or name in state.taken) and is_usable and is_unmarked(state, name)
        if is_due and self.seat and name not in self._marking:
            self._marking[name] = asyncio.create_task(self._try_to_mark(name))

    def _begin_in_turn(self, *copies: str) -> None:
        self._unawaited |= dict.fromkeys(map(version_of, copies))
        while self._unawaited and len(self._marking) < UNAWAITED_AT_ONCE:
            self.begin(self._unawaited.popitem()[0])

    async def mark(self, versions: Iterable[str]) -> None:
        """Returns once this site may use those of them that it knows, or knows them to be retired."""
        names = [name for name in map(version_of, versions) if name in self._state.versions]
        for is_last in (False, True):  # An earlier try may be old, or a new round may have begun.
            for name in names:
                self.begin(name)
            if tasks := [self._marking[name] for name in names if name in self._marking]:
                with suppress(TimeoutError):
                    errors = await within(asyncio.shield(asyncio.gather(*tasks)), WAIT_S / 2)
                    if is_last and (error := next(filter(None, errors), None)):
                        raise error

    async def mark_held(self, versions: Iterable[str]) -> None:
        """A site that has shown a version, and has a copy of it, must be able to start it in a cut."""
        if due := [
            name for name in versions if is_unmarked(self._state, name) and is_held(self._state, name)
        ]:
            with suppress(WeightlineError):
                await self.mark(due)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        """A copy may come with no call, by the leader's advice or on a machine that joins."""
        for old, new in transitions if self._sites.home.leads and round_of(self._state) else ():
            if type(new) is Inventory:
                before = (*old.versions, *old.deltas) if type(old) is Inventory else ()
                self._begin_in_turn(*sorted({*new.versions, *new.deltas}.difference(before)))
            elif type(new) is ImportMark and is_held(self._state, new.name):
                self._begin_in_turn(new.name)

    async def _try_to_mark(self, name: str) -> WeightlineError | None:
        core, sites = self._core, self._sites
        try:
            if not (present := round_of(self._state)):
                return None
            taken = self._state.taken.get(name)
            peers = [*filter(sites.is_reachable, nearest_trusted(sites))]
            peers.sort(key=lambda site: not (sites.holds(site, name) or (taken and taken.site == site)))
            mirrors = (m for m in core.stores.mirrors if m.hashed_as in present.scope and not m.is_away)
            wanted = Wanted(name, present.number, present.generation == core.catalog.generation)
            tries = [
                partial(Ledger(s, present.name).mark, present.number, name) for s in (core.origin, *mirrors)
            ]
            asks = [partial(sites.ask, peer, MARK_FOR, wanted, WAIT_S) for peer in peers]
            verdict, _, _ = await staggered_race(tries + asks[:PEERS_RACED], ORIGIN_ALONE_S)
            if verdict is None and asks[PEERS_RACED:]:
                verdict, _, _ = await staggered_race(asks[PEERS_RACED:], None)
            if verdict is None:
                message = f"{name} is new to this site, and no store or site that has it can record that"
                return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "import_failed")
            if isinstance(verdict, Ruling):
                await core.names.hearsay.record_rulings([verdict])
            elif verdict:
                await core.submit(MarkImport(name, present.number))
                if round_of(self._state) != present:  # Then that commit may have done nothing.
                    asyncio.get_running_loop().call_soon(self.begin, name)
            return None if verdict else WeightlineError.of(being_retired(name))
        except WeightlineError as error:
            return error
        finally:
            del self._marking[name]
            self._begin_in_turn()

    async def _mark_for(self, sender: Site, wanted: Wanted) -> bool | Ruling:
        core, state, name = self._core, self._state, wanted.version
        await core.barrier()
        if (ruling := state.rulings.get(name)) and ruling.binding:
            return ruling
        if wanted.may_borrow and name in state.versions and not is_unmarked(state, name):
            require_format(core.catalog.format, IMPORTS_LEVEL, "marks of imports")
            await core.submit(MarkImport(name, wanted.round, sender.name))
            return True
        with at_the_stores():
            return await Ledger(core.origin, seat_of(sender)).mark(wanted.round, name)

    async def run(self) -> None:
        core, catalog, looked_at = self._core, self._core.catalog, 0.0
        while True:
            await asyncio.sleep(TICK_S)
            if not (self._sites.home.leads and self.seat) or catalog.recovering:
                continue
            try:
                present = round_of(self._state)
                if present is None and self._has_older_peer():
                    continue
                if not (present and (present.generation, present.scope) == (catalog.generation, self.scope)):
                    await self._begin_round()
                elif core.monotonic() > looked_at + LOOK_S:
                    looked_at = core.monotonic()
                    # A mark may have failed, or an earlier leader may have left it undone.
                    self._begin_in_turn(*self._state.holders, *self._state.delta_holders)
                    if core.now() > present.began_at + ROUND_S or not await self._is_sound(present):
                        await self._begin_round()
            except Exception as error:  # Nothing that a store answers may stop the controller.
                log.info("cannot record this site's imports yet: %r", error)
                await asyncio.sleep(RETRY_S)

    async def keep_pulsing(self) -> None:
        """Apart from the rounds, which wait for every store."""
        while True:
            await asyncio.sleep(LOOK_S)
            present = round_of(self._state) if self._sites.home.leads and self.seat else None
            if present and present.generation == self._core.catalog.generation:
                pulses = (within(self._pulse(store), LOOK_S) for store in self._core.stores.every)
                await asyncio.gather(*pulses, return_exceptions=True)

    async def _pulse(self, store: Origin) -> None:
        """It looks for the last one after it has written the next, so no setting back falls between two."""
        core, catalog, folder = self._core, self._core.catalog, f"{pulses_folder(store)}/{self.seat}"
        key = f"{folder}/{catalog.generation}.{catalog.revision}"
        last = trace_of(self._state).pulses.get(store.hashed_as, key)
        await store.bucket.put(key, b"")
        if last not in (listed := await whole_sizes(store.bucket, folder)):
            await core.recovery.secure()  # Its bars may be lost too, and this site's list has their rulings.
            sites = (each for each in self._state.sites.values() if not (each.guest or each.removed))
            await in_parallel(Ledger.open, [Ledger(store, seat_of(each)) for each in sites])
        await core.submit(NotePulse(store.hashed_as, key))
        await in_parallel(store.bucket.delete, sorted(listed.keys() - {last, key}))

    def _has_older_peer(self) -> bool:
        """One of release 0.8.0 could not lend its mark, so its copies would be of no use without a store."""
        peers = filter(self._sites.is_reachable, nearest_trusted(self._sites))
        return any(self._sites.summary(peer, MIRRORS) is None for peer in peers)

    async def _is_sound(self, present: ImportRound) -> bool:
        ledgers = [Ledger(store, present.name) for store in self._core.stores.every]
        rounds = await in_parallel(Ledger.rounds, ledgers)
        before, self._bars = (
            self._bars,
            set[str]().union(*await in_parallel(Ledger.unexplained_bars, ledgers)),
        )
        return all(each.latest == each.whole == present.number for each in rounds) and not before & self._bars

    async def end_round(self, stores: list[Origin]) -> int:
        """From then on no site goes on without this one, which knows all that they have done without it.

        Returns the number of the next round. Each side writes before it reads: see `Absentees.excuse`.
        """
        core, ledgers = self._core, [Ledger(store, self._seat) for store in stores]
        known = await in_parallel(Ledger.rounds, ledgers)
        number = 1 + max(core.recovery.facts.import_round, *(each.latest for each in known))
        if not all(await in_parallel(lambda ledger: ledger.open(number), ledgers)):
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, "another round has begun meanwhile")
        if set[str]().union(*await in_parallel(Ledger.unexplained_bars, ledgers)) - self._bars:
            await asyncio.sleep(CONSENT_S)
        rulings = [each for some in await in_parallel(Ledger.rulings, ledgers) for each in some]
        if not all(0 < each.whole == each.latest for each in known):  # A store is new, or may have lost bars.
            rulings += [each for each in await core.names.hearsay.ruled_elsewhere(WAIT_S) if each.binding]
        await core.names.hearsay.record_rulings(rulings)
        return number

    async def precede_recovery(self) -> None:
        """A restored catalog may have marks that have ended since, and so lack those versions' rulings."""
        if self._seat and self._core.catalog.recovering and self._core.recovery.facts.import_round:
            with at_the_stores():
                await self.end_round([self._core.origin])

    async def _begin_round(self) -> None:
        core, catalog, state, stores = self._core, self._core.catalog, self._state, self._core.stores.every
        await core.barrier()
        await core.await_fleet()  # A restored catalog learns what runs only from its machines.
        await core.names.import_adopted()
        seat, scope, generation, present = self.seat, self.scope, catalog.generation, round_of(state)
        others = {
            name: Ledger(core.origin, seat_of(state.sites[name])) for name in nearest_trusted(self._sites)
        }
        ledgers = [Ledger(store, seat) for store in stores]
        at_origin, *_ = await in_parallel(Ledger.rounds, ledgers)
        if (present and at_origin.latest < present.number) or self.borrowers("") is None:
            # Their marks or loans may be lost, so each counts as having all until it has said what it has.
            await in_parallel(Ledger.open, others.values())
        number = await self.end_round(stores)
        lent = {site for mark in state.import_marks.values() for site in mark.lent}
        rounds = {
            site: (await others[site].rounds()).whole if site in others else 2**62 for site in sorted(lent)
        }
        due = may_end(state, core.now())
        for first in range(0, len(due), MOST_RULINGS):
            await core.submit(EndMarks(tuple(due[first : first + MOST_RULINGS]), rounds))
        await core.submit(BeginRound(ImportRound(seat, generation, number, scope, core.now())))
        idle = idle_times(state, core.now())
        idle |= {name: 0.0 for name in idle if not is_unmarked(state, name)}
        had = Had(
            scope,
            frozenset(core.recovery.saver_ids()),
            idle,
            catalog.cluster,
            generation,
            catalog.has_lost_writes,
        )
        if catalog.generation == generation:
            await core.recovery.secure()
            for ledger in ledgers:
                await ledger.complete(number, had)
                await ledger.delete_before(number)


@contextmanager
def at_the_stores() -> Iterator[None]:
    try:
        yield
    except (Gone, ValueError) as error:
        raise WeightlineError(
            Code.ORIGIN_UNAVAILABLE, f"cannot read a record of imports: {error!r}"
        ) from None
