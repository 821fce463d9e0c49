"""Which of a copy's files any version needs, and finding a holder that vouches for them."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from heapq import nlargest

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.catalog.catalog import Catalog
from weightline.controller.sessions.file_users import FileUsers
from weightline.controller.sessions.other_versions import OtherVersions
from weightline.origin.stores import Stores
from weightline.policy.keepers import keeper_rank
from weightline.policy.scheduler.machines import stays
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.places import is_guest, may_hold
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import (
    Answer,
    GivingUp,
    HoldersReading,
    Needed,
    Provers,
    Query,
    VerifyCopies,
    Vouched,
)
from weightline.records.base import Data
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import version_of
from weightline.records.parts import copy_record
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Phase, Presence
from weightline.records.versions import Archived, Version

MOST_ASKED = 8
ASKED_AT_ONCE = 3
ASK_NEXT_S = 1.0
PATIENCE_S = 10.0
SLOWEST_BYTES_PER_S = 100e6
"""A holder has `PATIENCE_S`, and the time to read its copy at this rate, whether or not it gets further."""


class FileUses(Data):
    """Of some files, those that one site's versions have, unless they are purged."""

    needed: tuple[FileEntry, ...]
    kept: frozenset[str]
    """The SHA-256s of those that a custodian there keeps."""


class Holders:
    """Any controller does this, from the committed copies and from what the holders then answer."""

    def __init__(
        self,
        catalog: Catalog,
        telemetry: Telemetry,
        ask: Callable[[str, Query], Awaitable[Answer]],
        stores: Stores,
        uses_elsewhere: Callable[[frozenset[str], tuple[FileEntry, ...]], Awaitable[list[FileUses]]],
        repeat_purge: Callable[[str], Awaitable[bool]],
    ) -> None:
        self._catalog = catalog
        self._telemetry = telemetry
        self._ask = ask
        self._stores = stores
        self._file_users = FileUsers(catalog)
        self.other_versions = OtherVersions(catalog, stores)
        self.uses_elsewhere, self.repeat_purge = uses_elsewhere, repeat_purge

    async def answer(
        self,
        machine: str,
        asked: GivingUp,
        send: Callable[[Needed | HoldersReading | Vouched], None],
        seniors: Callable[[str], object] = lambda _: (),
    ) -> None:
        version = self._catalog.state.holdable(asked.version)
        # Just after a restore, a version that the image lacks may be saved all the same.
        if self._catalog.loaded and ((version and not version.purged) or not self._catalog.recovering):
            try:
                version = await (
                    with_files(self._catalog, version) if version else self.only_at_origin(asked.version)
                )
                own = {file.sha256 for file in version.manifest.files} if version else set()
                hashes = own if asked.hashes is None else set(asked.hashes)
                saved = (
                    version.manifest
                    if version and not (version.purged or version.barred) and hashes == own
                    else None
                )
                files = saved.files if saved else await self.needed_among(hashes, version)
            except WeightlineError:
                return send(Vouched(asked.id, None))
            provers: Provers = "trusted_site" if is_guest(self._catalog.state.sites) else "agent"
            may_rely = bool(saved) and len(self._catalog.state.sites) > 1
            has_seniors = may_rely and bool(seniors(asked.version))
            told = saved if asked.hashes is None else None
            send(Needed(asked.id, files, told, 0, provers, may_rely, has_seniors))
        return send(Vouched(asked.id, None))

    async def only_at_origin(self, name: str) -> Version | None:
        """A version that the catalog lacks may be a lost cluster's, whose backup is yet to be restored."""
        sites = self._catalog.state.sites
        if not is_guest(sites) and (
            record := await self._stores.origin.record_of(version := version_of(name))
        ):
            claim, purged = record
            saved = Version(version, claim.manifest, claim.gpus, 0.0, retired=purged, purged=purged)
            barred = not may_hold(own_site(sites), claim.terms)
            return copy_record(replace(saved, terms=claim.terms, barred=barred), name)
        return None

    async def needed_among(self, hashes: Collection[str], held: Version | None) -> tuple[FileEntry, ...]:
        """Those of a copy's files that some version has which is not purged, and that no custodian keeps.

        Versions that only the origin remembers count too, so it may raise if that is away. Nobody relies on a
        guest's leftovers, or on a copy that may not be in this site, whose proof would bring its bytes here.
        """
        if not hashes or is_guest(self._catalog.state.sites) or (held and held.barred):
            return ()
        beyond = await self._beyond_catalog(held, hashes) if held else ()
        needed = {
            file.sha256: file for manifest in beyond for file in manifest.files if file.sha256 in hashes
        }
        uses = []
        if held and held.purged and len(self._catalog.state.sites) > 1:
            uses = await self.uses_elsewhere(frozenset(hashes), held.manifest.files)
            # A site that has yet to hear of the purge counts this very version.
            if any(each.needed for each in uses) and await self.repeat_purge(version_of(held.name)):
                uses = await self.uses_elsewhere(frozenset(hashes), held.manifest.files)
        uses.append(await self.uses_of(hashes))
        needed |= {file.sha256: file for each in uses for file in each.needed}
        kept = {sha256 for each in uses for sha256 in each.kept}
        return tuple(file for file in needed.values() if file.sha256 not in kept)

    async def uses_of(self, hashes: Collection[str]) -> FileUses:
        uses = await self._file_users.of(hashes)
        kept = frozenset(file.sha256 for version, file in uses if self.custodian_of(version))
        return FileUses(tuple({file.sha256: file for _, file in uses}.values()), kept)

    async def _beyond_catalog(self, held: Version, hashes: Collection[str]) -> list[Manifest]:
        versions = self._catalog.state.versions
        if (name := version_of(held.name)) not in versions:
            return [
                manifest
                for manifest, _ in await self._stores.origin.claims_beyond(set(versions), having=hashes)
            ]
        return await self.other_versions.beside(name) if held.purged else []

    async def find(
        self,
        version: Version,
        leaving: Collection[str],
        asker: str = "",
        on_read: Callable[[int], None] = lambda _: None,
        patient: bool = True,
    ) -> str | None:
        """A machine that stays, and that has just found its copy sound. `asker` is an agent that evicts.

        `on_read` hears how much the holders have read so far, also of copies that come first on their disks.
        If it is `patient`, it waits for as long as that grows.
        """
        question = VerifyCopies(version.name, Archived.of(version.manifest).identity, asker)

        async def vouching(machine: str) -> str | None:
            with suppress(WeightlineError):
                answer = await self._ask(machine, question)
                if version.name in answer.checked and not answer.damaged:
                    # It may have begun to drain, and be counting on the asker, before this image knows.
                    await self._catalog.barrier()
                    return machine if self.still_counts(machine, version.name) else None
            return None

        waiting, asked = self._candidates(version.name, leaving), set[asyncio.Task[str | None]]()
        read_bytes, seen, now = 0, dict[str, int](), asyncio.get_running_loop().time
        give_up_at = now() + PATIENCE_S + version.manifest.bytes / SLOWEST_BYTES_PER_S
        try:
            while (waiting or asked) and now() < give_up_at:
                if waiting and len(asked) < ASKED_AT_ONCE:
                    name = waiting.pop(0)
                    seen[name] = self._read_so_far(name)
                    asked.add(asyncio.create_task(vouching(name), name=name))
                done, asked = await asyncio.wait(asked, timeout=ASK_NEXT_S, return_when="FIRST_COMPLETED")
                if found := next(filter(None, (task.result() for task in done)), None):
                    return found
                before, seen = seen, {task.get_name(): self._read_so_far(task.get_name()) for task in asked}
                if more := sum(max(0, seen[name] - before[name]) for name in seen):
                    on_read(read_bytes := read_bytes + more)
                    if patient:
                        give_up_at = max(give_up_at, now() + PATIENCE_S)
        finally:
            for task in asked:
                task.cancel()
        return None

    def custodian_of(self, version: str) -> str | None:
        """One on whose word the version's other copies are marked as evictable, if they are."""
        record = self._catalog.state.custody.get(version)
        custodians = record.machines if record and record.marks_others else ()
        return next((name for name in custodians if self.still_counts(name, version)), None)

    def still_counts(self, holder: str, version: str) -> bool:
        """Whether its word holds. It gives up its copy only on another's read, or after one of its own."""
        catalog, state = self._catalog, self._catalog.state
        if not (self.is_heard(holder) and holder in state.holders.get(version, ()) and stays(state, holder)):
            return False
        record = state.custody.get(version)
        custodian = record.of(holder) if record and record.generation == catalog.generation else None
        return custodian is not None and custodian.sound

    def is_firm(self, custodian: str, version: str) -> bool:
        """Whether it counts without a read: its disk answers, and it has no doubt of its copy."""
        report = self._telemetry.reports.get(custodian)
        custody = report.custody if report else None
        is_sure = custody is not None and not custody.hung and version not in custody.doubted
        return is_sure and self.still_counts(custodian, version)

    def is_heard(self, machine: str) -> bool:
        return self._telemetry.presence(machine) is Presence.HEARD

    def _read_so_far(self, machine: str) -> int:
        works = report.work if (report := self._telemetry.reports.get(machine)) else ()
        return sum(work.done_bytes for work in works if work.phase is Phase.VERIFYING)

    def _candidates(self, version: str, leaving: Collection[str]) -> list[str]:
        """Always in one order, so that machines which ask together share a read."""
        reports = self._telemetry.reports
        able = (
            name
            for name in self._catalog.state.holders.get(version, ())
            if name not in leaving and self.still_counts(name, version) and name in reports
        )
        return nlargest(
            MOST_ASKED, able, key=lambda name: (not reports[name].slow_disk, keeper_rank(name, version))
        )
