"""Keeping each version whole in every store: filling, mending, and clearing after a purge.

For each version one site is in charge, and the others ask that one. Sites that are cut off from each
other may both do it, which costs only a second copy.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from itertools import islice

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.common.chunks import Buffer
from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.controller.leader.full_stores import FullStores
from weightline.controller.mirrors import Mirrors
from weightline.controller.other_users import prepare_clearing
from weightline.controller.sessions.file_users import FileUsers
from weightline.origin import mirroring
from weightline.origin.bucket import Gone
from weightline.origin.every_store import ask_each
from weightline.origin.layout import Claim
from weightline.origin.mirroring import files_of, sound_copies
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore, refuse_after_promotion
from weightline.origin.tasks import in_parallel
from weightline.policy.sites.places import may_hold
from weightline.policy.state import Transition
from weightline.protocol.messages import ReadFile
from weightline.records.base import Data
from weightline.records.commands import RecordStores
from weightline.records.deltas import all_stored
from weightline.records.levels import MIRRORS_LEVEL
from weightline.records.manifests import FileEntry
from weightline.records.mirrors import Stored, Unmarked
from weightline.records.parts import copy_names
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling, Taken
from weightline.records.sites import ORIGIN
from weightline.records.versions import MAX_DAMAGE, Damage, Version
from weightline.sites.calls import Call

POLL_S, IDLE_POLL_S = 0.2, 1.0
RETRY_S = 5.0
BACK_OFF_S = 1.0, 300.0
LOOKS_AT_ONCE, COPIES_AT_ONCE = 8, 8
SMALL_BYTES = 8 * 1024 * 1024
"""Larger versions are copied one at a time, which bounds the memory."""
CALLER_WAITS_S = 5.0
REPLICATION_S = 3600.0
"""A provider's replication has this long to bring a new version."""
HOLDER_BYTES, HOLDERS_ASKED = 1024 * 1024, 3

log = logging.getLogger(__name__)


class Look(Data):
    version: str
    is_fresh: bool = False
    """Otherwise its record will do."""
    suspects: tuple[str, ...] = ()
    """SHA-256s whose bytes it should read in the mirrors."""
    unmarked: tuple[Unmarked, ...] = ()


LOOK = Call("look_at_stores", Look, Stored)


class Upkeep:
    """Any controller may look at a version and record what it saw. The leader acts on those records."""

    def __init__(
        self, core: Basics, mirrors: Mirrors, deleting: Callable[[], AbstractContextManager[None]]
    ) -> None:
        self._core, self._deleting = core, deleting
        self._catalog, self._stores, self._mirrors = core.catalog, core.stores, mirrors
        self._rng = core.sites.home.rng
        self._file_users = FileUsers(core.catalog)
        self._to_look: dict[str, set[str] | None] = {}
        """With the files under suspicion, or with None if the record of the site in charge will do."""
        self._to_survey: dict[str, set[str] | None] = {}
        """The same, for the looks at all versions, which give way to the others."""
        self._to_mend: dict[str, None] = {}
        self._to_fill: dict[str, None] = {}
        self._to_hash: dict[str, None] = {}
        self._waiting: dict[str, asyncio.TimerHandle] = {}
        self._waited_s: dict[str, float] = {}
        self._surveyed: object = None
        self._full = FullStores(core.monotonic)
        core.sites.serve(LOOK, lambda _, asked: self._answer(asked))

    async def run(self, *further_steps: Callable[[], Awaitable[None]]) -> None:
        steps = [self._look_at_due, *further_steps]
        steps += [partial(self._work_on, queue) for queue in (self._to_mend, self._to_fill, self._to_hash)]
        async with asyncio.TaskGroup() as tasks:
            for step in steps:
                tasks.create_task(self._while_leading(step))

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions if self._stores.mirrors and self._core.sites.home.leads else ():
            if isinstance(new, Version):
                if not isinstance(old, Version) or old.purged != new.purged:
                    self._to_look.setdefault(new.name)
                elif old.damage != new.damage:
                    self.suspect(new.name, ())
            elif isinstance(new, Stored):
                self._queue(new)
            elif isinstance(new, Ruling | Taken) and self._is_known(new.name):
                self._to_look.setdefault(new.name)

    def suspect(self, name: str, hashes: Iterable[str]) -> None:
        if self._stores.mirrors:
            self._to_look[name] = {*(self._to_look.get(name) or ()), *hashes}

    def suspect_all(self, names: Iterable[str]) -> None:
        if self._stores.mirrors:
            self._to_survey |= {name: set() for name in names}

    async def after_save(self, name: str) -> None:
        """So that the publisher hears whether it is mirrored. The leader looks in any case."""
        if self._stores.mirrors:
            with suppress(WeightlineError, TimeoutError):
                await within(self.look(name), CALLER_WAITS_S)

    async def after_purge(self, names: Collection[str], force: bool) -> tuple[str, ...]:
        """Clears the mirrors that answer, and names the others."""
        mirrors, give_up_at = self._mirrors.in_use, self._core.monotonic() + 6 * CALLER_WAITS_S
        left = set[str]()
        for name in names if mirrors else ():
            stored = Stored(name, is_purged=True)
            with suppress(WeightlineError, TimeoutError):
                stored = await within(self.clear(name, force=force), give_up_at - self._core.monotonic())
            left.update(stored.wanting(mirrors))
        return tuple(each.name for each in mirrors if each.id in left)

    async def mirrored_among(self, version: Version, damage: Sequence[Damage]) -> set[str]:
        """The SHA-256s of the origin's damaged files that a mirror has. It sets off their mending."""
        if not (damage and self._stores.mirrors):
            return set()
        hashes, unmarked = {each.sha256 for each in damage}, {*self._known(version.name).unmarked}
        files, origin = (
            [file for file in version.manifest.files if file.sha256 in hashes],
            self._stores.origin,
        )
        present = [each for each in self._stores.mirrors if not each.is_away]
        sound, _ = await ask_each(present, partial(sound_copies, files=files, unmarked=unmarked))
        found = set[str]().union(*sound.values())
        newest = {each.sha256: each.newest for each in damage if not each.marked and each.sha256 in found}
        try:
            for sha256, copies in (await origin.copies.find(newest)).items():
                unmarked.update((origin.hashed_as, sha256, c.id) for c in copies if c.id <= newest[sha256])
            await within(self.look(version.name, unmarked=unmarked), CALLER_WAITS_S)
        except (Gone, WeightlineError, TimeoutError):
            return found.difference(newest)  # Then only the version's own record remembers those.
        return found

    def _known(self, name: str) -> Stored:
        return self._catalog.state.stored.get(name) or Stored(name)

    async def look(
        self,
        name: str,
        suspects: Collection[str] = (),
        is_fresh: bool = True,
        unmarked: Iterable[Unmarked] = (),
    ) -> Stored:
        """Records which stores have all of the version. What is known of one that is away stays.

        `suspects` are read in the mirrors. At the origin the audit reads them, and marks what is damaged.
        """
        known = self._known(name)
        damaged = {*known.unmarked, *unmarked}
        claim = await self.claim_of(name)
        only_in = claim.terms.only_in
        if other := self._mirrors.site_in_charge(only_in):
            asked = Look(name, is_fresh, tuple(suspects), tuple(unmarked))
            return await self._record(await self._core.sites.ask(other, LOOK, asked, 6 * CALLER_WAITS_S))
        if self.is_purged(name):
            return await self._record(
                known if known.is_purged else Stored(name, only_in=only_in, is_purged=True)
            )
        files, is_hashed, problems = files_of(claim), True, list[str]()

        async def is_whole(store: Origin) -> bool:
            nonlocal is_hashed
            try:
                self.require_present(store)
                # Held first, so that no other version's purge takes a file that has been seen.
                if store.id != ORIGIN and not await store.hold_again(claim):
                    return False
                read, is_counted_on = () if store.id == ORIGIN else suspects, (ORIGIN, *known.whole_in)
                copies = await sound_copies(store, files, read, None, damaged, store.id in is_counted_on)
                if len(copies) < len(files):
                    return False
                if store.id != ORIGIN:
                    await store.mend_claim(claim)
                is_hashed &= all(mirroring.is_hashed(store, copy) for copy in copies.values())
                return True
            except (Gone, WeightlineError) as error:
                is_hashed = False
                problems.append(str(error))
                return store.id in known.whole_in or (store.id == ORIGIN and not known.bytes)

        stores = self.stores_for(claim)
        whole = tuple(s.id for s, has in zip(stores, await in_parallel(is_whole, stores), strict=True) if has)
        # An eviction needs no more than a look at such a store, so nothing is read back.
        is_hashed |= (
            len(whole) == len(stores) and not problems and any(s.bucket.checks_itself for s in stores)
        )
        if stores[0] is not self._stores.origin:
            refuse_after_promotion()
        problem = "" if len(whole) == len(stores) else known.problem or next(iter(problems), "")
        # Another look may have recorded more meanwhile.
        damaged |= {*self._known(name).unmarked}.difference(known.unmarked)
        left = tuple(sorted(e for e in damaged if any(e[0] == s.hashed_as for s in stores))[:MAX_DAMAGE])
        whole = tuple(s.id for s in stores if s.id in whole and all(e[0] != s.hashed_as for e in left))
        return await self._record(
            Stored(name, claim.manifest.bytes, only_in, whole, is_hashed, problem=problem, unmarked=left)
        )

    async def _answer(self, asked: Look) -> Stored:
        known = self._catalog.state.stored.get(asked.version)
        if self._mirrors.site_in_charge(
            known.only_in if known else (await self.claim_of(asked.version)).terms.only_in
        ):
            raise WeightlineError(Code.CONFLICT, f"another site looks after {asked.version}")
        if asked.suspects:
            self.suspect(asked.version, asked.suspects)
        return (
            known if known and not asked.is_fresh else await self.look(asked.version, unmarked=asked.unmarked)
        )

    async def _while_leading(self, step: Callable[[], Awaitable[None]]) -> None:
        core = self._core
        while True:
            await asyncio.sleep(POLL_S if core.sites.home.leads and self._stores.mirrors else IDLE_POLL_S)
            try:
                is_barred = self._catalog.recovering or core.names.is_guest or core.recovery.is_drill
                if core.sites.home.leads and self._mirrors.are_understood and not is_barred:
                    await step()
            except (Gone, WeightlineError) as error:
                log.info("cannot look after the stores just now: %s", error)
                await asyncio.sleep(RETRY_S)
            except Exception:  # Nothing that a store answers may stop the controller.
                log.exception("the upkeep of the stores failed")
                await asyncio.sleep(RETRY_S)

    async def _look_at_due(self) -> None:
        state, stores = self._catalog.state, self._stores
        present = [each.id for each in stores.every if not self.is_away(each)]
        if (
            occasion := (self._core.sites.home.term, present, self._mirrors.site_in_charge(()))
        ) != self._surveyed:
            self._surveyed, self._waited_s, self._full = occasion, {}, FullStores(self._core.monotonic)
            for name in self.names() if stores.mirrors else ():
                if (known := state.stored.get(name)) is None or not self._is_settled(known):
                    self._to_survey.setdefault(name)
        for stored in filter(None, map(state.stored.get, self._full.due())):
            self._queue(stored)
        due: dict[str, set[str] | None] = {}
        for queue in (self._to_look, self._to_survey):
            names = [name for name in islice(queue, 32 * LOOKS_AT_ONCE - len(due)) if name not in due]
            due |= {name: queue.pop(name) for name in names}

        async def look(name: str) -> None:
            if timer := self._waiting.pop(name, None):
                timer.cancel()
            try:
                if self._stores.mirrors and self._is_known(name):
                    self._queue(await self.look(name, due[name] or (), due[name] is not None))
            except (Gone, WeightlineError) as error:
                log.info("cannot look at %s in the stores: %s", name, error)
                self._retry(name)

        await in_parallel(look, due, LOOKS_AT_ONCE)

    def _queue(self, stored: Stored) -> None:
        name, state = stored.name, self._catalog.state
        if self._is_settled(stored):
            self._waited_s.pop(name, None)
        elif name in self._waiting:
            return
        # Only this site can reach its own machines, which may have the last copy.
        elif self._mirrors.site_in_charge(stored.only_in) and not (
            not stored.whole_in and state.holding_any(name)
        ):
            self._retry(name)
        elif not (wanting := stored.wanting(self._mirrors.in_use)):
            self._to_hash[name] = None
        else:
            (self._to_mend if ORIGIN in wanting or self.is_purged(name) else self._to_fill)[name] = None

    def _retry(self, name: str) -> None:
        if name not in self._waiting:
            self._waited_s[name] = wait_s = min(
                2 * self._waited_s.get(name, BACK_OFF_S[0] / 2), BACK_OFF_S[1]
            )
            self._waiting[name] = asyncio.get_running_loop().call_later(
                wait_s, self._to_look.setdefault, name
            )

    async def _work_on(self, queue: dict[str, None]) -> None:
        async def bring_up_to_date(name: str) -> None:
            is_small = not self.is_purged(name) and 0 < self._known(name).bytes <= SMALL_BYTES
            async with nullcontext() if is_small else alone:
                if self._core.sites.home.leads:
                    await self._take_from(queue, name)

        alone = asyncio.Lock()
        while queue and self._core.sites.home.leads:
            await in_parallel(bring_up_to_date, list(islice(queue, 32 * COPIES_AT_ONCE)), COPIES_AT_ONCE)

    async def _take_from(self, queue: dict[str, None], name: str) -> None:
        try:
            if self.is_purged(name):
                await self.clear(name)
            elif queue is self._to_hash:
                await self._copy(name, None)
            else:
                wanting = self._known(name).wanting(self._mirrors.in_use)
                willing = [store for store in wanting if self._full.may_try(store, name)]
                if wanting and not willing:
                    return
                await self._copy(name, willing)
        except (Gone, WeightlineError) as error:
            log.info("cannot bring %s up to date in the stores: %s", name, error)
        finally:
            del queue[name]
        if stored := self._catalog.state.stored.get(name):
            is_to_hash = queue is not self._to_hash and not stored.wanting(self._mirrors.in_use)
            self._queue(stored) if is_to_hash or self._is_settled(stored) else self._retry(name)

    async def _copy(self, name: str, into: Collection[str] | None) -> None:
        """With no stores' ids it only hashes."""
        claim, known, problems = await self.claim_of(name), self._catalog.state.stored[name], list[str]()
        stores = self.stores_for(claim)
        is_new = self._core.now() < claim.at + REPLICATION_S
        for store in stores if may_hold(self._core.sites.me, claim.terms) else ():
            try:
                self.require_present(store)
                if into is None:
                    await mirroring.hash_once(store, files_of(claim))
                elif store.id not in into or (
                    is_new and isinstance(store, MirrorStore) and store.record.replicated
                ):
                    continue
                elif not await self._copy_to(store, claim):
                    problems.append("another cluster has purged it")
                else:
                    self._full.note_taken(store.id)
            except (Gone, WeightlineError) as error:
                is_refusal = isinstance(error, Gone) or error.reason.code is Code.ORIGIN_UNAVAILABLE
                if is_refusal and store.id in (into or ()) and not self.is_away(store):
                    self._full.note_refused(store.id, name)
                problems.append(
                    f"{store.bucket.access.url} answers 404" if isinstance(error, Gone) else str(error)
                )
        stored = await self.look(name)
        await self._record(replace(stored, problem=next(iter(problems), "")))
        if ORIGIN not in {*known.whole_in} & {*stored.whole_in} and name in self._catalog.state.versions:
            await self._core.audit.examine(name)

    async def _copy_to(self, store: Origin, claim: Claim) -> bool:
        name, present = (
            claim.manifest.version,
            [each for each in self._stores.every if not self.is_away(each)],
        )
        if store.id == ORIGIN:
            self._stores.require_place_for(claim.terms.only_in)
        # An origin that was emptied or set back has lost its own marks.
        for other in (each for each in present if each is not store):
            with suppress(WeightlineError):
                if await other.is_purged(name):
                    return False
        sources, trouble = sorted(present, key=lambda each: each is store), None
        try:
            is_wanted = await mirroring.copy_in(
                store, claim, sources, list(self._holders_of(name)), self._known(name).unmarked
            )
        except WeightlineError as error:
            trouble = error
        # A purge leaves its mark before it looks for files, so it may have missed those just written.
        if await store.is_purged(name):
            await self._clear_in(store, claim)
            return False
        if trouble:
            raise trouble
        if is_wanted:
            await store.mend_claim(claim)
        return is_wanted

    def _holders_of(self, name: str) -> Iterator[mirroring.Source]:
        async def read(machine: str, copy: str, file: FileEntry, offset: int, length: int) -> Buffer:
            data = bytearray()
            for at in range(offset, offset + length, HOLDER_BYTES):
                asked = ReadFile(copy, file.path, at, min(HOLDER_BYTES, offset + length - at))
                try:
                    data += (await within(self._core.ask(machine, asked), 6 * CALLER_WAITS_S)).data
                except TimeoutError:
                    raise WeightlineError(Code.STALLED, f"{machine} does not answer") from None
            return data

        state = self._catalog.state
        for copy in copy_names(state.versions[name]) if name in state.versions else ():
            able = (n for n in state.holders.get(copy, ()) if state.machines[n].spec.level >= MIRRORS_LEVEL)
            yield from (partial(read, machine, copy) for machine in islice(able, HOLDERS_ASKED))

    async def clear(self, name: str, again: bool = False, force: bool = False) -> Stored:
        """The origin's mark shows that none of its other clusters needs the files. A mirror may have more."""
        claim, known = await self.claim_of(name), self._catalog.state.stored.get(name)
        cleared, problem = set(known.cleared_in if known else ()), ""
        if is_decided := self.is_purged(name) and (cleared or await self._stores.origin.is_purged(name)):
            cleared.add(ORIGIN)  # It may lose its mark before a mirror is back.
        for mirror in (
            each for each in self._stores.mirrors if is_decided and (again or each.id not in cleared)
        ):
            try:
                self.require_present(mirror)
                await self._clear_in(mirror, claim, force)
                cleared.add(mirror.id)
            except (Gone, WeightlineError) as error:
                problem = str(error)
        stored = Stored(name, 0, claim.terms.only_in, (), False, True, tuple(sorted(cleared)), problem)
        return await self._record(stored)

    async def claim_of(self, name: str) -> Claim:
        state = self._catalog.state
        if version := state.versions.get(name):
            return Claim.of(await with_files(self._catalog, version))
        if name in state.taken and (claim := (await self._stores.settled_claim(name, state.taken[name]))[0]):
            return claim
        if known := state.stored.get(name):
            present = [each for each in self._stores.mirrors if not each.is_away]
            emptied = [each.id for each in present if not await each.claim_of(name)]
            await self._record(replace(known, whole_in=tuple(e for e in known.whole_in if e not in emptied)))
        raise WeightlineError(Code.UNKNOWN_VERSION, f"no store that answers has a record of {name}")

    async def _record(self, stored: Stored) -> Stored:
        if self._catalog.state.stored.get(stored.name) != stored:
            await self._core.submit(RecordStores((stored,)))
        return stored

    def names(self) -> list[str]:
        """With those that this site has never used, if it is the one that looks after them."""
        state = self._catalog.state
        return list(
            {**state.versions, **state.stored, **({} if self._mirrors.site_in_charge(()) else state.taken)}
        )

    def _is_known(self, name: str) -> bool:
        state = self._catalog.state
        if name in state.versions or name in state.stored:
            return True
        return (
            name in state.taken and not state.taken[name].tentative and not self._mirrors.site_in_charge(())
        )

    def is_purged(self, name: str) -> bool:
        """By this site's record of the version if it has one, since a ruling waits there for its servers."""
        state = self._catalog.state
        record = state.versions.get(name) or state.rulings.get(name)
        return bool(record and record.purged)

    def _is_settled(self, stored: Stored) -> bool:
        is_current = stored.is_purged or not self.is_purged(stored.name)
        return (
            is_current and (stored.is_purged or stored.is_hashed) and not stored.wanting(self._mirrors.in_use)
        )

    def stores_for(self, claim: Claim) -> list[Origin]:
        return [
            self._stores.origin,
            *(each for each in self._stores.mirrors if each.record.admits(claim.terms.only_in)),
        ]

    async def _clear_in(self, store: Origin, claim: Claim, force: bool = False) -> None:
        """Other versions are spared even with no hold there, since their files may have rotted elsewhere."""
        manifest = all_stored(claim.manifest, claim.delta)
        uses = await self._file_users.of(hashes := {file.sha256 for file in manifest.files})
        needed = {file.sha256 for version, file in uses if version != manifest.version}
        if self._core.names.are_shared and store.id != ORIGIN:
            needed |= await self._stores.origin.needed_among(hashes - needed)
        if isinstance(store, MirrorStore):
            await self._stores.require_mere_mirror(store)
        with self._deleting():
            await store.clear(manifest, needed, await prepare_clearing(self._core, store, claim, force))

    def is_away(self, store: Origin) -> bool:
        return store.is_away if isinstance(store, MirrorStore) else self._core.origin_probe.has_failed

    def require_present(self, store: Origin) -> None:
        if self.is_away(store):
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{store.bucket.access.url} does not answer")
