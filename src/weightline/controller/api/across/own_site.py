"""What both sides of `anywhere` need of their own site."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

from weightline.controller.api.render import Renderer
from weightline.controller.core import Core
from weightline.policy.scheduler.machines import is_only_enrolled
from weightline.records.anywhere import Offer
from weightline.records.commands import BuryStarts, CreateStarts
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import EndedStart, Start, StartSpec, State

READ_BATCH = 500

_LOST = Reason(
    Code.MACHINE_DEAD, "its site's catalog was restored, and no machine there runs it", "site_restored"
)


class OwnSite:
    def __init__(self, core: Core, render: Renderer) -> None:
        self.core, self.render = core, render
        self._catalog, self._state = core.catalog, core.catalog.state
        self._missed_at: dict[int, float] = {}
        """By generation: when a start was first found missing."""
        self._changed = asyncio.Event()

    @property
    def name(self) -> str:
        return self.render.site or ""

    @property
    def awaits_machines(self) -> bool:
        """Whether a restore has just lost starts whose servers are yet to be adopted."""
        return self.render.is_unknown(self._state.deleted_deployments)

    def catalog_changed(self) -> None:
        self._changed.set()
        self._changed.clear()

    async def until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        """Says whether the image came to meet the condition in that time."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._changed.wait()
        return condition()

    async def until_none(self, ids: list[str], is_awaited: Callable[[str], bool], timeout_s: float) -> bool:
        """It empties the list as it goes, so that no change of the image costs a look at them all."""

        def none_is_left() -> bool:
            while ids and not is_awaited(ids[-1]):
                ids.pop()
            return not ids

        return await self.until(none_is_left, timeout_s)

    async def read(self, ids: Sequence[str]) -> list[Start]:
        """Those that exist, in order, once each.

        The transaction that takes a start out of the image also stores its last form, which never
        changes. So a start that is not in the image now is either in the history or unknown.
        """
        found = {id: self._state.live_start(id) for id in ids}
        missing = [id for id, start in found.items() if start is None]
        for first in range(0, len(missing), READ_BATCH):
            ended = await self._catalog.read(EndedStart, missing[first : first + READ_BATCH])
            found.update((id, record.start) for id, record in ended.items())
        return [start for start in found.values() if start]

    async def offer(self, spec: StartSpec) -> Offer:
        try:
            await self.core.names.make_usable(spec.versions)
        except WeightlineError as error:
            return Offer(self.name, reason=error.reason)
        return self.core.offer(self.name, spec)

    async def submit_again(self, command: CreateStarts) -> None:
        """For a command of which an earlier copy may have landed long ago."""
        try:
            await self.core.submit(command)
        except WeightlineError as error:
            if error.reason.code not in (Code.STARTS_EXPIRED, Code.KEY_CONFLICT):
                raise

    async def bury_lost(self, versions: Mapping[str, str]) -> bool:
        """Ends those of these starts that a restore has lost. Returns whether all have a record now."""
        known = {start.name for start in await self.read(list(versions))}
        if not (missing := [id for id in versions if id not in known]):
            return True
        core, reports = self.core, self.core.telemetry.reports
        waited_s = core.monotonic() - self._missed_at.setdefault(self._catalog.generation, core.monotonic())
        state = self._state
        awaited = [name for name, each in state.machines.items() if not each.dead]
        awaited += (name for name in state.unforgotten if is_only_enrolled(state, name))
        may_lack_machines = self._catalog.recovering or state.deleted_deployments.awaits_facts
        if (may_lack_machines or not reports.keys() >= {*awaited}) and waited_s < core.config.dead_after_s:
            return False
        # The scheduler is about to adopt these.
        held = {holding.start_id for report in reports.values() for holding in report.holdings}
        held |= {id.rpartition("-")[0] for id in held}
        lost = [id for id in missing if id not in held]
        if lost:
            ended = (Start(id, StartSpec(versions[id]), State.LOST, core.now(), reason=_LOST) for id in lost)
            await core.submit(BuryStarts(tuple(ended)))
        return len(lost) == len(missing)
