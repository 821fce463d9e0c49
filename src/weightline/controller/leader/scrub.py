"""Finding lost and rotten files in the stores before a start meets them."""

import asyncio
import logging
import math
from bisect import bisect_left
from collections.abc import AsyncIterator
from contextlib import suppress

from weightline.controller.basics import Basics
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.mirrors import Mirrors
from weightline.origin.bucket import Gone
from weightline.origin.layout import Kind
from weightline.origin.mirroring import files_of, sound_copies
from weightline.policy.sites.places import crowding, may_hold
from weightline.records.commands import RecordStores
from weightline.records.mirrors import ScrubPlace, Unmarked
from weightline.records.reasons import WeightlineError
from weightline.records.sites import ORIGIN

PAUSE_S, SAMPLES = 10.0, 3
SCRUB_AFTER_S = 3600.0
"""Files that were uploaded more recently have only just been hashed."""
REST_S = 86_400.0
"""Between rounds, or a small fleet would spend the whole budget on the same few files."""
FILE_PAUSE_S = 0.25
NOTE_PLACE_S = 60.0

log = logging.getLogger(__name__)


class Scrub:
    """The leader runs it. It reads only the versions that its site is in charge of."""

    def __init__(self, core: Basics, mirrors: Mirrors, upkeep: Upkeep) -> None:
        self._core, self._catalog, self._mirrors, self._upkeep = core, core.catalog, mirrors, upkeep
        self._free_at = 0.0

    async def sample(self) -> None:
        """A store that has been emptied or set back lacks many files, so a few show it."""
        await asyncio.sleep(PAUSE_S)
        crowd = crowding(self._catalog.state.sites) if self._mirrors.site_in_charge(()) else 1
        names = [name for name in self._upkeep.names() if self._should_be_whole(name)]
        for name in self._core.sites.home.rng.sample(names, min(math.ceil(SAMPLES / crowd), len(names))):
            with suppress(Gone, WeightlineError):
                if await self._lacks_a_file(name) and self._should_be_whole(name):
                    log.warning("a store has lost a file of %s, so all versions are being checked", name)
                    self._upkeep.suspect(name, ())
                    self._upkeep.suspect_all(names)
                    return self._core.audit.examine_soon(names)
        return None

    def _should_be_whole(self, name: str) -> bool:
        version = self._catalog.state.versions.get(name)
        return not (self._upkeep.is_purged(name) or (version and (version.origin_broken or version.barred)))

    async def _lacks_a_file(self, name: str) -> bool:
        core, claim = self._core, await self._upkeep.claim_of(name)
        known = self._catalog.state.stored.get(name) if core.stores.mirrors else None
        if not (files := [file.sha256 for file in claim.manifest.files if file.bytes]):
            return False
        sha256 = core.sites.home.rng.choice(files)
        for store in core.stores.every:
            if store.id in (known.whole_in if known else (ORIGIN,)) and not self._upkeep.is_away(store):
                copies = (await store.copies.find([sha256]))[sha256]
                # A bucket's rule may take large objects and leave their records. A mark counts only beside
                # a mirror, which mends it, since the audit may have found a marked copy right.
                own = [each for each in copies if each.kind is not Kind.LINKED and (known or not each.unfit)]
                if not copies or (own == copies and not await store.copies.dependable(own)):
                    await core.names.make_known([name] * (known is None))
                    return True
        return False

    async def go_round(self) -> None:
        """Reads every file in every store in turn, since rot shows in no other way."""
        await asyncio.sleep(PAUSE_S)
        core, place = self._core, self._catalog.state.scrub_places.get(ScrubPlace().name, ScrubPlace())
        if abs(core.now() - place.ended_at) < REST_S:
            return
        has_read = bool(place.version)
        names, note_at = sorted(self._upkeep.names()), core.monotonic() + NOTE_PLACE_S
        for name in names[bisect_left(names, place.version) :]:
            async for count in self._read(name, place.files_done if name == place.version else 0):
                has_read |= count > 0
                if not core.sites.home.leads:
                    return
                if core.monotonic() > note_at:
                    await core.submit(RecordStores((place := ScrubPlace(version=name, files_done=count),)))
                    note_at = core.monotonic() + NOTE_PLACE_S
                await asyncio.sleep(FILE_PAUSE_S)
        if has_read or place.version:
            await core.submit(RecordStores((ScrubPlace(ended_at=core.now()),)))

    async def _read(self, name: str, done: int) -> AsyncIterator[int]:
        """Yields how many of its files are done. One version's trouble does not hold up the others."""
        core, upkeep = self._core, self._upkeep
        yield done
        with suppress(Gone, WeightlineError):
            claim = await upkeep.claim_of(name)
            if core.now() < claim.at + SCRUB_AFTER_S:
                return
            if self._mirrors.site_in_charge(claim.terms.only_in):
                if claim.terms.only_in:
                    await upkeep.look(name, is_fresh=False)  # That site may never have heard of it.
            elif upkeep.is_purged(name):
                if core.stores.mirrors:
                    await upkeep.clear(name, again=True)  # A copier may have died before its last look.
            elif may_hold(core.sites.me, claim.terms):
                for count, file in enumerate(files_of(claim)[done:], done + 1):
                    for store in upkeep.stores_for(claim):
                        with suppress(Gone, WeightlineError):
                            upkeep.require_present(store)
                            unmarked = set[Unmarked]()
                            if not await sound_copies(store, [file], [file.sha256], self._pace, unmarked):
                                upkeep.suspect(name, [file.sha256] * bool(unmarked))
                                await core.names.make_known([name] * (store is core.origin))
                                core.audit.examine_soon([name])
                                if unmarked and store is core.origin:
                                    await core.audit.examine(name, [file.sha256])
                    yield count

    async def _pace(self, read_bytes: int) -> None:
        now = self._core.monotonic()
        self._free_at = max(self._free_at, now) + read_bytes / self._core.config.scrub_bytes_per_s
        await asyncio.sleep(self._free_at - now)
