"""Keeping the catalog's record of damage at the origin true.

An agent's report or an examination flags a version unless a mirror has the file, and machines then keep its
copies. Only an examination clears the flag.
Any controller examines on request, and the leader also goes through all versions slowly.
"""

import asyncio
import heapq
import logging
import math
import random
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from operator import attrgetter

from weightline.catalog.catalog import Catalog
from weightline.controller.leader.known_damage import KnownDamage
from weightline.controller.sessions.file_users import FileUsers
from weightline.origin import layout
from weightline.origin.examiner import Examiner, Unfinished
from weightline.origin.listing import whole_pages
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.origin.uses import MOST_LOOKS
from weightline.policy.sites.places import crowding, is_guest
from weightline.policy.state import Transition
from weightline.records.commands import Command, Outcome, RecordDamage
from weightline.records.machines import Duty, Machine, copy_folder
from weightline.records.manifests import FileEntry
from weightline.records.names import shown, version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Report
from weightline.records.versions import MAX_DAMAGE, Damage, Version

POLL_S = 0.5
RETRY_S = 5.0
ROUND_PAUSE_S = 10.0
FILE_PAUSE_S = 0.5
"""A file costs two requests, so each round makes about four a second."""
MOST_VERSION_PAUSE_S = 300.0
UNCACHED_A_ROUND = 20
"""How many versions with no copy each round examines. They come last, since no machine could rescue them."""
SAVE_WAITS_S = 5.0
VERIFY_BYTES = 20 * 1000**3
VERIFY_UNCACHED = 200
VERIFY_AT_ONCE = 8
VERIFY_GIVES_UP = 16
"""If so many versions have failed and none has been checked, the origin itself is taken to be away."""
MOST_NOTICES = 5
FOLLOWED_AT_ONCE, SURVEYED_AT_ONCE, SURVEY_BATCH = 64, 16, 512
"""More versions than the first are left to the survey, so that they hold up none that is due later."""
MOST_CHANGED_FILES = 100_000
"""It is cheaper to examine every version than to keep more, and find out who shares them."""
SAMPLED_BROKEN = 3

_Findings = tuple[dict[str, list[Damage]], WeightlineError | None, int]
"""The damage by version, why some versions were not checked, and how many had only their sizes checked."""

log = logging.getLogger(__name__)


class Audit:
    """Looks for lost or damaged files at the origin, and records in the catalog which versions have them."""

    def __init__(
        self,
        catalog: Catalog,
        examiner_of: Callable[[Origin], Examiner],
        submit: Callable[[Command], Awaitable[Outcome]],
        leads: Callable[[], bool],
        now: Callable[[], float],
        reports: Mapping[str, Report],
        stores: Stores,
        *,
        ask_trusted_site: Callable[[Version], Awaitable[list[Damage]]] = lambda _: asyncio.sleep(0, []),
        found_elsewhere: Callable[[], set[tuple[str, str]]] = set,
        site_with: Callable[[str], str | None] = lambda _: None,
        mirrored_among: Callable[[Version, list[Damage]], Awaitable[set[str]]] = lambda *_: asyncio.sleep(
            0, set()
        ),
        on_suspected: Callable[[str, Collection[str]], None] = lambda *_: None,
    ) -> None:
        self.ask_trusted_site = ask_trusted_site
        """A guest has it read the origin in its place."""
        self.found_elsewhere, self.site_with = found_elsewhere, site_with
        """The other sites' findings, in the form of `_heeded`, and a site that has a version."""
        self.mirrored_among, self.on_suspected = mirrored_among, on_suspected
        """The second hears that somebody has found files of a version wanting, perhaps in a mirror."""
        self._stores = stores
        self._reports = reports
        self._catalog = catalog
        self._examiner_of = lru_cache(1)(examiner_of)
        self._submit = submit
        self._leads = leads
        self._now = now
        self._known = KnownDamage()
        self._broken = self._known.by_version
        self._due: set[str] = set()
        """Versions that the leader examines at once."""
        self._changed_files: set[str] = set()
        """SHA-256s that one version has lost or regained, and that others may share."""
        self._to_survey: dict[str, None] = {}
        self._surveying: set[str] = set()
        self._to_revisit: dict[str, None] = {}
        """Versions whose record the survey has changed. All else about them waits until it has ended."""
        self._changed_in_survey: set[str] = set()
        self._marks_due = False
        self._heeded: set[tuple[str, str]] = set()
        """The machines or sites, and the SHA-256s, of the findings that have been looked into."""
        self._elsewhere: set[tuple[str, str]] = set()
        self._to_read: asyncio.Queue[str] = asyncio.Queue()
        """Versions with one damaged file, whose other files are then read too."""
        self._passes: dict[object, tuple[asyncio.Task[_Findings], bool]] = {}
        """By what `verify` was asked: the latest pass, and whether it has yet to begin."""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for step in (
                self._follow_up,
                self._survey,
                self._sample_broken,
                self._follow_marks,
                self._heed_agents,
                lambda: self._go_round(lambda: {*self._cached(), *self._uncached(UNCACHED_A_ROUND)}),
                # Another site may repair these and tell nobody, and the round of all can take hours.
                lambda: self._go_round(lambda: self._broken),
                self._read_the_rest,
            ):
                tasks.create_task(self._while_leading(step))

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions:
            if isinstance(new, Machine) and new.duty is Duty.DRAINING:
                if not (isinstance(old, Machine) and old.duty is Duty.DRAINING):
                    self._due.update(self._held_on([new.name]))
            elif isinstance(version := new or old, Version):
                before = old.damage if isinstance(old, Version) else ()
                is_surveyed = version.name in self._surveying and version.damage != before
                changed = self._changed_in_survey if is_surveyed else self._changed_files
                if version.damage != before and len(changed) <= MOST_CHANGED_FILES:
                    changed.update(each.sha256 for each in {*before} ^ {*version.damage})
                    if MAX_DAMAGE in (len(before), len(version.damage)):
                        changed.update(file.sha256 for file in version.manifest.files)
                if is_surveyed:
                    self._to_revisit[version.name] = None
                is_broken = bool(new) and version.origin_broken and not version.purged
                if is_broken and not is_surveyed and version.damage != self._broken.get(version.name):
                    self._due.add(version.name)
                self._known.note(version.name, version.damage if is_broken else None)

    def recall_marks(self) -> None:
        """A restore drops the damage that was found since the backup, but the origin has its marks."""
        self._marks_due = True

    def examine_soon(self, names: Iterable[str]) -> None:
        self._due.update(names)

    def broken(self) -> list[Version]:
        versions = self._catalog.state.versions
        return [versions[name] for name in self._broken if name in versions]

    def notices(self) -> list[str]:
        first = heapq.nsmallest(MOST_NOTICES, broken := self.broken(), key=attrgetter("name"))
        notices = [self.describe(version.name, version.damage) for version in first]
        if more := len(broken) - len(notices):
            notices.append(
                f"{more} more versions are damaged at the origin; `weightline versions` shows them"
            )
        return notices

    def describe(self, name: str, damage: Sequence[Damage]) -> str:
        files = (shown(damage[0].path) + (" and other files" if damage[1:] else "")) if damage else "a file"
        if name in self._catalog.state.stored and not self._catalog.state.versions[name].origin_broken:
            return f"the origin has lost or damaged {files} of {name}, and is being mended from a mirror"
        if holders := self._catalog.state.holders.get(name) or self._catalog.state.writing_back(name):
            source = f"the copy on {min(holders)} (`weightline copies {name}` gives its path)"
        elif withdrawn := self._catalog.state.stopgaps(name):
            folder = self._catalog.state.inventories[min(withdrawn)].copies_dir
            source = f"the version's own files in {folder}/{copy_folder(name)} on {min(withdrawn)}"
        elif self._catalog.state.holding_any(name):
            source = (
                "the model's original folder or URL, or one folder into which you copy a part of each rank "
                f"(`weightline copies {name}` gives their paths)"
            )
        elif site := self.site_with(name):
            source = f"a copy in site {site} (`weightline copies {name}` gives its path there)"
        else:
            source = "the model's original folder or URL, since no machine has a copy"
        return (
            f"the origin has lost or damaged {files} of {name}; to repair it, run `weightline publish {name} "
            f"SOURCE`, where SOURCE is {source}; to give the version up, retire and purge it"
        )

    async def examine(
        self, name: str, read: Collection[str] = (), only: Collection[str] = ()
    ) -> list[Damage]:
        """Checks the sizes of a version's files, and the bytes of those in `read` or under suspicion.

        What is on record of a file stays if it cannot be looked at, or if `only` names other SHA-256s.
        """
        version = self._catalog.state.versions.get(name)
        if version is None or version.purged or version.barred:
            return []
        if is_guest(self._catalog.state.sites):
            found = (
                await self.ask_trusted_site(version) if version.origin_broken or (read and not only) else []
            )
            await self._record(version, found, ())
            return found
        files = [file for file in version.manifest.files if not only or file.sha256 in only]
        unseen = {file.sha256 for file in version.manifest.files} - {file.sha256 for file in files}
        try:
            examiner = self._examiner_of(self._stores.origin)
            damage = await examiner.damage_in(files, read, known=self._known_damage(version))
        except Unfinished as unfinished:
            await self._record(version, unfinished.damage, {*unseen, *unfinished.unknown})
            raise
        await self._record(version, damage, unseen)
        if not (only or (name in self._surveying and name in self._to_revisit)):
            await self.mend_record(version)
        return damage

    async def mend_record(self, version: Version) -> None:
        try:
            is_site = bool(self._catalog.state.sites)
            await self._stores.origin.mend_claim(layout.Claim.of(version), self._catalog.cluster, is_site)
        except WeightlineError as error:
            log.warning("cannot check or mend the origin's record of %s: %s", version.name, error)

    def _known_damage(self, version: Version) -> dict[str, Damage]:
        """By SHA-256, whichever version it is on record for."""
        recorded = (
            Damage(file.path, file.sha256, newest=newest)
            for file in version.manifest.files
            if (newest := self._known.newest(file.sha256)) is not None
        )
        return _suspects(version) | {each.sha256: each for each in recorded}

    async def _record(self, version: Version, damage: list[Damage], unseen: Collection[str]) -> None:
        if unseen and _may_omit_files(version):
            return
        mirrored = await self.mirrored_among(version, damage)
        damage = [each for each in damage if each.sha256 not in mirrored]
        damage += [each for each in version.damage if each.sha256 in unseen]
        # Those that are not marked at the origin come first, since only this record keeps publishers off.
        found = tuple(sorted(damage, key=lambda each: (each.marked, each.path))[:MAX_DAMAGE])
        if (bool(found), found) != (version.origin_broken, version.damage):
            await self._submit(RecordDamage(version.name, version.damage, found))

    async def settle(self, hashes: Collection[str]) -> None:
        """Returns once each of these files that is under suspicion is known to be sound, or is marked."""
        try:
            async with asyncio.timeout(SAVE_WAITS_S):
                state, origin = self._catalog.state, self._stores.origin.hashed_as
                unmarked = {name: each.unmarked for name, each in state.stored.items() if each.unmarked}
                hints = set(map(hash, hashes))
                broken = (each.name for each in self.broken() if each.packed.may_have(hints))
                for name in sorted({*broken, *unmarked}):
                    read = {sha256 for store, sha256, _ in unmarked.get(name, ()) if store == origin}
                    version = state.versions.get(name)
                    if version is None or not (suspects := (_suspects(version).keys() | read) & {*hashes}):
                        continue
                    if not all(each.marked for each in await self.examine(name, read, suspects)):
                        message = f"{name} has a damaged file, and controllers cannot write to the origin"
                        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message)
        except TimeoutError:
            message = "a file of this version may be damaged at the origin, and is being read; try again soon"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "origin_being_read") from None

    async def verify(self, version: str | None, machines: Collection[str]) -> _Findings:
        """Callers who ask the same during one pass share the next, which begins after all of their calls."""
        asked = version, frozenset(machines)
        earlier, waiting = self._passes.get(asked, (None, False))
        if earlier and waiting:
            return await asyncio.shield(earlier)

        async def take_turn() -> _Findings:
            if earlier:
                await asyncio.wait([earlier])
            self._passes[asked] = task, False
            try:
                return await self._verify(version, machines)
            finally:
                if self._passes[asked][0] is task:
                    del self._passes[asked]

        task: asyncio.Task[_Findings] = asyncio.create_task(take_turn())
        self._passes[asked] = task, True
        return await asyncio.shield(task)

    async def _verify(self, version: str | None, machines: Collection[str]) -> _Findings:
        if version:
            names = [version]
        else:
            names = self._held_on(machines) if machines else self._cached()
            names += [] if machines else self._uncached(VERIFY_UNCACHED)
        budget, unread = VERIFY_BYTES, 0
        seen: set[str] = set()
        to_read: dict[str, Collection[str]] = dict.fromkeys(names, ())
        for name in names:
            sizes = {f.sha256: f.bytes for f in self._files(name) if f.sha256 not in seen}
            if version or sum(sizes.values()) <= budget:
                budget -= sum(sizes.values())
                seen.update(sizes)
                to_read[name] = sizes
            else:
                unread += 1
        return *await self._examine_all(to_read), unread

    async def _examine_all(
        self, to_read: Mapping[str, Collection[str]]
    ) -> tuple[dict[str, list[Damage]], WeightlineError | None]:
        """One version's bucket stops no other's check. It raises that trouble unless it has found damage."""
        found: dict[str, list[Damage]] = {}
        troubles: list[WeightlineError] = []

        async def examine(name: str) -> None:
            try:
                found[name] = await self.examine(name, to_read[name])
            except WeightlineError as error:
                troubles.append(error)
                if len(troubles) >= VERIFY_GIVES_UP and not found:
                    raise

        await in_parallel(examine, to_read, VERIFY_AT_ONCE)
        if troubles and not any(found.values()):
            raise troubles[0]
        return found, next(iter(troubles), None)

    async def look_into(self, hashes: Collection[str]) -> set[str]:
        """Reads files that somebody has found wanting, and returns those that could not be read."""
        unread = set(hashes)
        for name in await self._having(unread) if unread else ():
            # One version's record is enough, since it is passed on to the others.
            own = unread & {file.sha256 for file in self._files(name)}
            self.on_suspected(name, own)
            if own and await self._try(name, own) is not None:
                unread -= own
        return unread

    async def _while_leading(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            try:
                if self._catalog.loaded and self._leads():
                    await step()
            except Exception:  # Nothing that the origin answers may stop the controller.
                log.exception("the audit of the origin failed")
                await asyncio.sleep(RETRY_S)

    async def _try(self, name: str, read: Collection[str] = ()) -> list[Damage] | None:
        """One version's trouble, such as a bucket that refuses us, does not hold up the others."""
        try:
            return await self.examine(name, read)
        except WeightlineError as error:
            log.info("cannot examine %s at the origin: %s", name, error)
            return None

    async def _having(self, hashes: Collection[str]) -> list[str]:
        """Every version with one of these files, whether or not a machine holds it."""
        uses = await FileUsers(self._catalog).of(hashes)
        return sorted({name for name, _ in uses})

    async def _follow_up(self) -> None:
        if changed := self._changed_files:
            self._changed_files = set()
            self._due.update(await self._concerned_by(changed))
        due, self._due = sorted(self._due), set()
        if len(due) > FOLLOWED_AT_ONCE:
            holders = self._catalog.state.holders  # Their machines must be told to keep them.
            self._to_survey |= dict.fromkeys(sorted(due, key=lambda name: not holders.get(name)))
            return
        failed = [name for name in due if not await self._follow(name)]
        self._due.update(failed)
        if failed:
            await asyncio.sleep(RETRY_S)

    async def _concerned_by(self, changed: set[str]) -> list[str]:
        is_whole = len(changed) <= MOST_CHANGED_FILES
        return await self._having(changed) if is_whole else self._unpurged(self._catalog.state.versions)

    async def _follow(self, name: str) -> bool:
        before = self._catalog.state.versions.get(name)
        damage = await self._try(name)
        if damage and before and not all(each.marked for each in before.damage):
            self._to_read.put_nowait(name)
        return damage is not None

    async def _survey(self) -> None:
        """Puts the catalog right about many versions, and only then mends their records at the origin."""

        async def examine(name: str) -> bool:
            self._surveying.add(name)
            try:
                return await self._follow(name)
            finally:
                self._surveying.discard(name)

        while self._leads():
            if not self._to_survey and (changed := self._changed_in_survey):
                self._changed_in_survey = set()
                self._to_revisit |= dict.fromkeys(await self._concerned_by(changed))
            if not (queue := self._to_survey or self._to_revisit):
                return
            for name in (names := list(islice(queue, SURVEY_BATCH))):
                del queue[name]
            width = math.ceil(SURVEYED_AT_ONCE / crowding(self._catalog.state.sites))
            done = await in_parallel(examine, names, width)
            self._due.update(name for name, is_done in zip(names, done, strict=True) if not is_done)
            if not any(done):
                await asyncio.sleep(RETRY_S)

    async def _sample_broken(self) -> None:
        """An origin that has its files back has many, so a few show it."""
        await asyncio.sleep(ROUND_PAUSE_S)
        broken = [each for each in self.broken() if each.damage and not each.barred]
        for version in random.sample(broken, min(SAMPLED_BROKEN, len(broken))):
            with suppress(WeightlineError):
                if not await self.examine(version.name, only=[random.choice(version.damage).sha256]):
                    # They go first. Those that are waiting keep their order, or the last would never come up.
                    waiting = [name for name in self._to_survey if name in self._broken]
                    self._to_survey = dict.fromkeys([*waiting, *self._broken, *self._to_survey])
                    return

    async def _follow_marks(self) -> None:
        if self._marks_due and not (self._catalog.recovering or is_guest(self._catalog.state.sites)):
            try:
                marked: set[str] = set()

                async def look(folder: str) -> None:
                    async for page in whole_pages(self._stores.origin.bucket, folder):
                        marked.update(filter(None, (layout.marked_file(o["path"]) for o in page)))

                files = (file for name in self._catalog.state.versions for file in self._files(name))
                own = [f"{layout.FILES}/{file.sha256}" for file in islice(files, MOST_LOOKS)]
                await in_parallel(look, sorted({*own}) if len(own) < MOST_LOOKS else [layout.FILES])
                await self._flag_marked(marked)
                self._changed_files |= marked
                self._marks_due = False
            except WeightlineError as error:
                log.info("cannot list the origin's marks of damage: %s", error)
                await asyncio.sleep(RETRY_S)

    async def _flag_marked(self, marked: set[str]) -> None:
        """Records the files whose every copy is marked. Reading them to be sure may take hours."""
        found = await self._stores.origin.copies.find(marked)
        unfit = {sha256 for sha256, copies in found.items() if all(copy.unfit for copy in copies)}
        for name in await self._having(unfit) if unfit else ():
            version = self._catalog.state.versions.get(name)
            if version and not version.origin_broken:
                files = {file.sha256: file for file in version.manifest.files if file.sha256 in unfit}
                await self._record(version, [Damage(file.path, sha256) for sha256, file in files.items()], ())

    async def _heed_agents(self) -> None:
        """Reads what other sites have found wanting, or agents in a fetch or before an eviction."""
        reports = list(self._reports.values())
        findings = {(report.machine, sha256) for report in reports for sha256 in report.lost_files}
        before, self._elsewhere = self._elsewhere, self.found_elsewhere()
        # The site that withdraws a finding may have mended the file.
        self._changed_files.update(sha256 for _, sha256 in before - self._elsewhere)
        findings |= self._elsewhere
        self._heeded &= findings
        unread = await self.look_into({sha256 for _, sha256 in findings - self._heeded})
        self._heeded |= {finding for finding in findings if finding[1] not in unread}
        await asyncio.sleep(RETRY_S if unread else POLL_S)

    async def _go_round(self, versions: Callable[[], Iterable[str]]) -> None:
        await asyncio.sleep(ROUND_PAUSE_S)
        names = sorted(versions())
        # In a random order, so that changes of leader do not keep the last ones from their turn.
        for name in random.sample(names, len(names)):
            if not self._leads():
                return
            await self._try(name)
            files = len(self._files(name))
            await asyncio.sleep(
                min(MOST_VERSION_PAUSE_S, files * FILE_PAUSE_S * crowding(self._catalog.state.sites))
            )

    async def _read_the_rest(self) -> None:
        name = await self._to_read.get()
        await self._try(name, {file.sha256 for file in self._files(name)})

    def _files(self, name: str) -> tuple[FileEntry, ...]:
        """A restore may have taken the version away meanwhile."""
        version = self._catalog.state.versions.get(name)
        return version.manifest.files if version else ()

    def _cached(self) -> list[str]:
        """Those with the fewest copies first."""
        holders = self._catalog.state.holders
        return self._unpurged(
            sorted((name for name in holders if holders[name]), key=lambda n: len(holders[n]))
        )

    def _uncached(self, most: int) -> list[str]:
        state = self._catalog.state
        names = self._unpurged(name for name in state.current if not state.holding_any(name))
        return random.sample(names, min(most, len(names)))

    def _held_on(self, machines: Iterable[str]) -> list[str]:
        inventories = filter(None, map(self._catalog.state.inventories.get, machines))
        return self._unpurged(sorted({name for inventory in inventories for name in inventory.held}))

    def _unpurged(self, copies: Iterable[str]) -> list[str]:
        versions, names = self._catalog.state.versions, dict.fromkeys(map(version_of, copies))
        return [name for name in names if name in versions and not versions[name].purged]


def _may_omit_files(version: Version) -> bool:
    """Whether its record of damage is full, or names no file, as those of release 0.3.0 did."""
    return version.origin_broken and len(version.damage) in (0, MAX_DAMAGE)


def _suspects(version: Version) -> dict[str, Damage]:
    """The files that are or may be damaged, by SHA-256."""
    newest = min((each.newest for each in version.damage), default="")
    others = version.manifest.files if _may_omit_files(version) else ()
    suspects = (*(Damage(file.path, file.sha256, False, newest) for file in others), *version.damage)
    return {each.sha256: each for each in suspects}
