"""Keeps a name to its bytes although the catalog and the origin have both been set back to before its save.

Two witnesses may be left: this controller's note of what it has seen saved, and the machines' copies.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from weightline.catalog.catalog import Catalog
from weightline.controller import notes
from weightline.controller.chores import Chore
from weightline.origin.tasks import in_parallel
from weightline.policy.state import Transition
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import Answer, IdentifyCopies, Query
from weightline.records.base import Data
from weightline.records.manifests import Manifest
from weightline.records.names import version_of
from weightline.records.parts import Parts, part_manifests
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Presence
from weightline.records.versions import Archived, Version

NOTE_EVERY_S = 1.0
VERSIONS_A_TURN = 50
AWAIT_MACHINES_S = 5.0
POLL_S = 0.1


class SavedNames(Data):
    identities: dict[str, str] = {}
    """By version. Retired ones are left out, since they are among the lasting facts."""


class LostNames:
    def __init__(
        self, catalog: Catalog, telemetry: Telemetry, ask: Callable[[str, Query], Awaitable[Answer]]
    ) -> None:
        self._catalog = catalog
        self._telemetry = telemetry
        self._ask = ask
        self._identities: dict[str, str] = {}
        self._unnoted: dict[str, Version] = {}
        self._noting = Chore(NOTE_EVERY_S)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions:
            if type(new) is Version and (type(old) is not Version or old.retired != new.retired):
                self._unnoted[new.name] = new
                self._noting.request()

    async def run(self, note: Path) -> None:
        self._identities = (await asyncio.to_thread(notes.recall, note, SavedNames)).identities
        await self._noting.repeat(lambda: self._write(note))

    async def _write(self, note: Path) -> bool:
        while self._unnoted:
            name, version = self._unnoted.popitem()
            if version.retired:
                self._identities.pop(name, None)
            else:
                self._identities[name] = version.digest
            if not len(self._unnoted) % VERSIONS_A_TURN:
                await asyncio.sleep(0)
        await asyncio.to_thread(notes.remember, note, SavedNames(self._identities))
        return True

    def confirmed_among(self, identities: dict[str, str]) -> set[str]:
        """The versions that this controller has seen saved with these identities."""
        return {name for name, identity in identities.items() if self._identities.get(name) == identity}

    async def had_other_bytes(self, manifest: Manifest, parts: Parts) -> bool:
        """Raises if only machines can tell, and none of them does."""
        name = manifest.version
        if known := self._catalog.state.versions.get(name) or self._unnoted.get(name):
            return not known.has_bytes_of(manifest)
        return await self.were_others(name, lambda: identities_of(manifest, parts))

    async def were_others(self, name: str, offer: Callable[[], dict[str, str]]) -> bool:
        """The same, where only `identities_of` the version are at hand, as when another site saves it."""
        if known := self._catalog.state.versions.get(name) or self._unnoted.get(name):
            return known.digest != offer().get(name)
        if name in self._identities:
            return self._identities[name] != offer().get(name)
        # Otherwise any copy of that name is another cluster's, which its agent replaces.
        if not self._catalog.has_lost_writes:
            return False
        await self._await_inventories()
        if not (held := await self._held_as(name)):
            return False
        offered = offer()
        return any(offered.get(copy) not in identities for copy, identities in held.items())

    async def _await_inventories(self) -> None:
        """A restored catalog has the backup's, until each machine has sent its own."""
        state, presence = self._catalog.state, self._telemetry.presence
        with suppress(TimeoutError):
            async with asyncio.timeout(AWAIT_MACHINES_S):
                while any(
                    not each.sequence and state.is_alive(name) and presence(name) is not Presence.SILENT
                    for name, each in state.inventories.items()
                ):
                    await asyncio.sleep(POLL_S)

    async def _held_as(self, version: str) -> dict[str, set[str]]:
        """The identities of the copies that machines have of it, and of each of its parts."""
        state, held = self._catalog.state, defaultdict[str, set[str]](set)
        machines = {each for copy, on in state.holders.items() if version_of(copy) == version for each in on}
        machines.update(
            m for m in state.unsynced_on if version in map(version_of, state.inventories[m].unsynced)
        )
        troubles = []

        async def hear(machine: str) -> None:
            try:
                for copy, identity in (await self._ask(machine, IdentifyCopies(version))).identities.items():
                    held[copy].add(identity)
            except WeightlineError as error:
                troubles.append(error)

        await in_parallel(hear, sorted(filter(state.is_alive, machines)))
        if troubles and not held:
            message = (
                f"only machines' copies show which bytes {version} was saved with, and {troubles[0]}; "
                "retry once that is mended, or choose a new tag"
            )
            raise WeightlineError(troubles[0].reason.code, message)
        return held


def identities_of(manifest: Manifest, parts: Parts) -> dict[str, str]:
    """Of the whole version, and of each of its parts."""
    return {each.version: _identity(each) for each in (manifest, *part_manifests(manifest, parts))}


def _identity(manifest: Manifest) -> str:
    return Archived.of(manifest).identity
