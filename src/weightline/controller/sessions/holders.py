"""Finding a machine that vouches for its copy of a version, so that another may give up its own."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from weightline.catalog.catalog import Catalog
from weightline.policy.keepers import keeper_rank
from weightline.policy.scheduler.machines import stays
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import Answer, GivingUp, Needed, Query, VerifyCopies, Vouched
from weightline.records.manifests import FileEntry
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Presence
from weightline.records.versions import Archived, Version

MOST_AWAITED = 8
"""An agent gives holders a head start over the origin, which grows with their number up to this."""
ASKED_AT_ONCE = 3
ASK_NEXT_S = 1.0
PATIENCE_S = 10.0
SLOWEST_BYTES_PER_S = 100e6
"""A holder has `PATIENCE_S`, and the time to read its copy at this rate."""


class Holders:
    """Any controller does this, from the committed copies and from what the holders then answer."""

    def __init__(
        self, catalog: Catalog, telemetry: Telemetry, ask: Callable[[str, Query], Awaitable[Answer]]
    ) -> None:
        self._catalog = catalog
        self._telemetry = telemetry
        self._ask = ask

    async def answer(self, machine: str, asked: GivingUp, send: Callable[[Needed | Vouched], None]) -> None:
        version, holder = self._catalog.state.versions.get(asked.version), None
        # Just after a restore, a version that the mirror lacks may be saved all the same.
        if self._catalog.loaded and ((version and not version.purged) or not self._catalog.recovering):
            own = {file.sha256 for file in version.manifest.files} if version else set()
            hashes = own if asked.hashes is None else set(asked.hashes)
            saved = version.manifest if version and not version.purged and hashes == own else None
            files = saved.files if saved else await self.needed_among(hashes)
            others = min(len(self._candidates(asked.version, [machine], machine)), MOST_AWAITED)
            send(Needed(asked.id, files, saved if asked.hashes is None else None, others))
            if version and files and hashes <= own:
                holder = await self.find(version, [machine], asker=machine)
        send(Vouched(asked.id, holder))

    async def needed_among(self, hashes: Collection[str]) -> tuple[FileEntry, ...]:
        """Those of these files that some version has which is not purged."""
        needed: dict[str, FileEntry] = {}
        for version in list(self._catalog.state.versions.values()) if hashes else ():
            if not version.purged:
                needed |= {file.sha256: file for file in version.manifest.files if file.sha256 in hashes}
                await asyncio.sleep(0)
        return tuple(needed.values())

    async def find(self, version: Version, leaving: Collection[str], asker: str = "") -> str | None:
        """A machine that stays, and that has just found its copy sound. `asker` is an agent that evicts."""
        question = VerifyCopies(version.name, Archived.of(version.manifest).identity, asker)

        async def vouching(machine: str) -> str | None:
            with suppress(WeightlineError):
                answer = await self._ask(machine, question)
                if version.name in answer.checked and not answer.damaged:
                    # It may have begun to drain, and be counting on the asker, before this mirror knows.
                    await self._catalog.barrier()
                    return machine if stays(self._catalog.state, machine) else None
            return None

        waiting, asked = self._candidates(version.name, leaving, asker), set[asyncio.Task[str | None]]()
        try:
            async with asyncio.timeout(PATIENCE_S + version.manifest.bytes / SLOWEST_BYTES_PER_S):
                while waiting or asked:
                    if waiting and len(asked) < ASKED_AT_ONCE:
                        asked.add(asyncio.create_task(vouching(waiting.pop(0))))
                    done, asked = await asyncio.wait(asked, timeout=ASK_NEXT_S, return_when="FIRST_COMPLETED")
                    if found := next(filter(None, (task.result() for task in done)), None):
                        return found
        except TimeoutError:
            pass
        finally:
            for task in asked:
                task.cancel()
        return None

    def _candidates(self, version: str, leaving: Collection[str], asker: str) -> list[str]:
        """Always in one order, since a holder that has lately read its copy need not read it again."""
        state, reports = self._catalog.state, self._telemetry.reports
        able = (
            name
            for name in state.holders.get(version, ())
            if name not in leaving
            and stays(state, name)
            and self._telemetry.presence(name) is Presence.HEARD
            # An agent of 0.5.0 answers too, but may evict its copy in reliance on the asker's.
            and (name in reports and (reports[name].remains is not None or not asker))
        )
        return sorted(
            able, key=lambda name: (not reports[name].slow_disk, keeper_rank(name, version)), reverse=True
        )
