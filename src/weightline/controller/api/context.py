"""What handlers share: the controller, and the indexes and events that follow its image."""

import asyncio
from collections import deque
from collections.abc import Collection, Sequence
from random import SystemRandom

from aiohttp import web

from weightline.catalog.archive import with_files
from weightline.controller.api import start_metrics
from weightline.controller.api.across.asking import Asking
from weightline.controller.api.across.own_site import OwnSite
from weightline.controller.api.across.reading import RemoteReads
from weightline.controller.api.attached import Attached
from weightline.controller.api.eventlog import EventLog, Position
from weightline.controller.api.index import Gap, Names, StartIndex, Term
from weightline.controller.api.paging import Pacer
from weightline.controller.api.principals import Principals
from weightline.controller.api.render import Renderer
from weightline.controller.api.shared_results import SharedResults
from weightline.controller.api.tally import FleetTally
from weightline.controller.api.usage_metrics import UsageMetrics
from weightline.controller.clock import TICK_S
from weightline.controller.core import Core
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.places import unknown_version
from weightline.policy.state import Transition, machines_in
from weightline.records.anywhere import RemoteStart
from weightline.records.catalog import STILL_RECOVERING, Record
from weightline.records.deployments import Deployment
from weightline.records.machines import Inventory, Machine
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Phase
from weightline.records.starts import ENDED_STATES, EndedStart, Start, State, start_id
from weightline.records.teams import Role
from weightline.records.versions import Version
from weightline.records.views import MachineState
from weightline.sites.capacity import CAPACITY, Capacity

SCAN_BATCH = 8_000
"""Records read at once.

etcd counts the whole remaining range for each page, so small pages make a scan quadratic.
"""
RETRY_S = 0.2
RECENT_S = [2**doublings for doublings in range(20)]
ENOUGH_RECENT = 500


class Api:
    """What every handler is given: the controller, its indexes and its log of events."""

    def __init__(self, core: Core) -> None:
        self.core = core
        self.state = core.catalog.state
        self.render = Renderer(core)
        self.own = OwnSite(core, self.render)
        self.read_records = self.own.read
        self.anywhere = Asking(self.own, SystemRandom())
        self.remotes = RemoteReads(self.own)
        self.pacer = Pacer()
        self.shared = SharedResults()
        self.events = EventLog(self.render.start)
        self.names = Names(self.state)
        self.starts = StartIndex()
        self._tally = FleetTally(self.state, self.render)
        self.live_indexed = asyncio.Event()
        self._unindexed = Gap()
        self._indexed_more = asyncio.Event()
        self.closing = False
        self.principals = Principals(core)
        self._loads = 0
        self._replaying = asyncio.Lock()
        self._indexing: asyncio.Task[None] | None = None
        if core.catalog.loaded:
            self._rebuild()
        self._unsubscribe = core.subscribe(self._changed)
        core.catalog.on_expired = self._expired
        self.usage = UsageMetrics(core.catalog.state)
        core.telemetry.on_change = self._heard
        core.sites.publish(CAPACITY, self._capacity)

    def close(self) -> None:
        self.closing = True
        self._unsubscribe()
        self.anywhere.close()
        if self._indexing:
            self._indexing.cancel()

    def role_of(self, request: web.Request) -> Role | None:
        return principal.role if (principal := self.principals.of(request)) else None

    async def catch_up(self) -> None:
        """Returns once the image has all that any client has been shown."""
        await self.core.barrier()
        self.render.doubts.answered(self.core.monotonic())

    async def catch_up_with_replicas(self) -> None:
        """Just after an outage, it also gives machines a moment to say which replicas still serve."""
        await self.catch_up()
        await self.await_reports_of(self.render.doubts.of_deployments)

    async def await_reports_of(self, replicas: set[str]) -> None:
        """It does not wait for a machine that must first enrol again."""
        doubts, until, state = self.render.doubts, self.render.doubts.expected_by, self.state
        if replicas and self.core.monotonic() < until:
            keyless = {each.name for each in state.keyless()}
            starts = filter(None, map(state.starts.get, replicas))
            replicas = (
                {each.name for each in starts if keyless.isdisjoint(each.machines)} if keyless else replicas
            )
        while not doubts.replicas.isdisjoint(replicas) and self.core.monotonic() < until:
            await asyncio.sleep(TICK_S)

    async def tally(self) -> FleetTally:
        tally = self._tally
        await self.pacer.collect(tally.refresh())
        return tally

    async def capacity(self) -> Capacity:
        await self.tally()
        return self._capacity()

    def _capacity(self) -> Capacity:
        tally, reports = self._tally, self.core.telemetry.reports
        deque(tally.refresh(), 0)
        ready = tally.machines[MachineState.READY]
        return Capacity(
            len(self.state.machines) - len(tally.machines[MachineState.DEAD]),
            len(ready),
            tally.totals["gpus"],
            {gpus: machines for gpus, machines in sorted(tally.free.items()) if gpus and machines},
            sum(w.phase is Phase.FETCHING for name, r in reports.items() for w in r.work if name in ready),
        )

    def version(self, name: str) -> Version:
        if version := self.state.versions.get(name):
            return version
        check_could_exist(name)
        self.require_all_versions()
        raise WeightlineError.of(unknown_version(name, own_site(self.state.sites)))

    async def whole_version(self, name: str) -> Version:
        """A version with its manifest, even if that has been moved out of the image."""
        return await with_files(self.core.catalog, self.version(name))

    def require_all_versions(self) -> None:
        """Just after a restore, a version that the image lacks may be saved all the same."""
        if self.core.catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)

    def deployment(self, name: str) -> Deployment:
        if deployment := self.state.deployments.get(name):
            return deployment
        raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"there is no deployment called {shown(name)}")

    def machine(self, name: str) -> Machine:
        if machine := self.state.machines.get(name):
            return machine
        raise WeightlineError(Code.UNKNOWN_MACHINE, f"there is no machine called {shown(name)}")

    async def find_starts(
        self, states: Collection[State], terms: Collection[Term], after: str, limit: int, reverse: bool
    ) -> list[str]:
        """Finds starts in the index.

        After a load, waits only for the part of the history that could be in the answer.
        """
        while True:
            if self.live_indexed.is_set():
                ids = self.starts.find(states, terms, after, limit, reverse)
                if ENDED_STATES.isdisjoint(states) or not self._unindexed.could_change(
                    ids, after, limit, reverse
                ):
                    return ids
            await self._indexed_more.wait()

    async def read_starts(self, ids: Sequence[str]) -> list[Start]:
        """Those that exist, in order. Clients know replicas, so a member's id names nothing."""
        return [start for start in await self.read_records(ids) if not start.is_hidden]

    async def recall_events(self, position: Position) -> None:
        """Extends the log back to a position from before this image was loaded, if etcd still has it."""
        log = self.events
        async with self._replaying:
            oldest = log.oldest
            if position.generation != oldest.generation or position >= oldest or log.has_overflowed:
                return
            after = max(0, position.revision - 1)
            revisions = await self.core.catalog.replay(after, oldest.revision)
            if revisions is not None and log.oldest == oldest:
                log.prepend(after, ((revision, _starts_among(puts)) for revision, puts in revisions))

    def _heard(self, machine: str) -> None:
        self._tally.touch((machine,))
        self.render.doubts.heard(machine)

    def _changed(self, transitions: list[Transition], ended: list[Start], revision: int) -> None:
        if self._loads != self.core.catalog.loads:
            self._rebuild()
        if revision == self.events.newest.revision:
            # This change belongs to a load of the image, which the rebuilt index already reflects.
            return
        if leads := self.core.leader() == self.core.config.name:
            start_metrics.count(transitions, ended, self.usage)
        self.usage.sample(self.core.monotonic(), leads)
        self.names.update(transitions)
        self.render.attached.update(transitions)
        self._tally.touch(machines_in(transitions, (Machine, Inventory)))
        starts = [new for _, new in transitions if type(new) is Start and not new.member]
        starts += (start for start in ended if not start.is_hidden)
        starts += [new.start for _, new in transitions if type(new) is RemoteStart]
        for start in starts:
            self.starts.put(start)
        self.render.doubts.committed(starts, self.core.monotonic())
        self.events.append(revision, starts)

    def _expired(self, ids: list[str]) -> None:
        for id in ids:
            self.starts.remove(id)

    def _rebuild(self) -> None:
        catalog = self.core.catalog
        self._loads = catalog.loads
        self.events.restart(catalog.generation, catalog.revision)
        self.names = Names(self.state)
        self.render.attached = Attached(self.state)
        self.render.doubts.opened(self.core.monotonic())
        self.starts = StartIndex()
        self._tally = FleetTally(self.state, self.render)
        self.live_indexed.clear()
        self._unindexed = Gap()
        if self._indexing:
            self._indexing.cancel()
        self._indexing = asyncio.create_task(self._index_starts())

    async def _index_starts(self) -> None:
        await self.pacer.collect(map(self._index_live, [*self.state.starts, *self.state.remote_starts]))
        self.live_indexed.set()
        self._announce_indexed()
        # A full history takes seconds. Most lists want one of its ends, so those come first.
        gap = self._unindexed
        for age_s in RECENT_S:
            if sum(map(self.starts.count, ENDED_STATES)) < ENOUGH_RECENT:
                recent = min(gap.until, start_id(self.core.now() - age_s))
                await self._close(Gap(recent, gap.until))
                gap.until = recent
                self._announce_indexed()
        await self._close(gap)

    async def _close(self, gap: Gap) -> None:
        records = await self._scan_ended(gap.after, gap.until)
        while records:
            last = records[-1].name
            # etcd reads the next page while this one is indexed.
            records, _ = await asyncio.gather(self._scan_ended(last, gap.until), self._index_ended(records))
            gap.after = last
            self._announce_indexed()
        gap.after = gap.until
        self._announce_indexed()

    def _announce_indexed(self) -> None:
        self._indexed_more.set()
        self._indexed_more.clear()

    async def _scan_ended(self, after: str, until: str) -> list[EndedStart]:
        while after < until:
            try:
                return await self.core.catalog.scan(EndedStart, after, SCAN_BATCH)
            except WeightlineError:
                await asyncio.sleep(RETRY_S)
        return []

    async def _index_ended(self, records: list[EndedStart]) -> None:
        await self.pacer.collect(map(self._index_if_new, records))

    def _index_if_new(self, record: EndedStart) -> None:
        # If it is indexed already, the image is following it.
        if record.name not in self.starts and not record.start.is_hidden:
            self.starts.put(record.start)

    def _index_live(self, id: str) -> None:
        if (start := self.state.live_start(id)) and not start.member:
            self.starts.put(start)


def _starts_among(records: Sequence[Record]) -> list[Start]:
    starts = (record.start if isinstance(record, EndedStart | RemoteStart) else record for record in records)
    return [start for start in starts if isinstance(start, Start) and not start.is_hidden]


def check_could_exist(version: str) -> None:
    try:
        check_version(version)
    except WeightlineError as error:
        raise WeightlineError(Code.UNKNOWN_VERSION, f"unknown version: {error}") from None
