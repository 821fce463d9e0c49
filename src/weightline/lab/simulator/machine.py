"""One simulated machine. What it reserves and evicts is decided by the agent's own store."""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.custody import CustodyReads, Proofs
from weightline.lab.simulator.deltas import SiteDeltas
from weightline.lab.simulator.disk import Disk
from weightline.lab.simulator.memory import Memory
from weightline.lab.simulator.network import Flow, Network
from weightline.lab.workloads.model import Fleet
from weightline.policy.agent.actions import (
    Action,
    ActionQueue,
    BeginFetch,
    BeginFlush,
    CallOffConfirmation,
    CancelInspection,
    ConfirmElsewhere,
    DiskJob,
    EndJob,
    GiveRoom,
    Inspect,
)
from weightline.policy.agent.beneath import READ_FIRST_S
from weightline.policy.agent.disk_usage import Copy, Stage
from weightline.policy.agent.events import DiskDone, Failed, Fetched, Flushed, LookedElsewhere
from weightline.policy.agent.layout import DiskBudget, is_backing
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.reserve import SETTLED_S
from weightline.policy.agent.store import Condition, Store
from weightline.policy.planner.index.rates import ASSUMED_REBUILD_BYTES_PER_S
from weightline.policy.scheduler.waiting import MOVE_STALLED_AFTER_S
from weightline.records.custody import CustodyReport
from weightline.records.guidance import Wants
from weightline.records.machines import Inventory
from weightline.records.manifests import Manifest
from weightline.records.names import is_delta
from weightline.records.orders import Orders
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report

_REPORTS_PER_FETCH = 5
_LEAST_REPORT_S, _MOST_REPORT_S = 0.5, MOVE_STALLED_AFTER_S / 2
_TICK_S = 0.5
_REBUILD_STEP_S = 2.0


@dataclass(frozen=True)
class World:
    """What all machines share."""

    fleet: Fleet
    clock: VirtualClock
    network: Network
    manifests: Mapping[str, Manifest]
    sizes: Mapping[str, int]
    on_copies: Callable[["SimulatedMachine"], None]
    """Its copies have changed, or it has given up on some."""
    on_report: Callable[[Report], None]
    on_fetch: Callable[["SimulatedMachine", str], None]
    verifies: bool
    """Whether copies are hashed, and last copies are guarded. The rivals do neither."""
    reports_memory: bool
    deltas: SiteDeltas
    has_standbys: Callable[[str], bool]


def _done_bytes(flow: Flow, total: int) -> int:
    """As an agent does, it counts a delta's bytes until more of the copy is there."""
    done = total - flow.later_bytes - flow.size + flow.done
    return int(max(done, flow.done) if is_delta(flow.version) else done)


class SimulatedMachine:
    """A disk, a page cache and a link, which follow the scheduler's guidance as an agent would."""

    def __init__(self, index: int, world: World) -> None:
        self.index = index
        self.name = f"m{index}"
        self._world = world
        self._clock = world.clock
        self.awaited: Counter[str] = Counter()
        self.pinned: Counter[str] = Counter()
        self.wants = Wants()
        self._actions_due = ActionQueue()
        self._flows: dict[int, Flow] = {}
        self._room_bytes: dict[int, float] = {}
        """By job: what a fetch with a head start may still bring."""
        self._bases: dict[str, str] = {}
        """By copy, what its latest fetch rebuilds it from."""
        self.is_online = True
        self._preempts = False
        """Its losers' drains are then timed by its reports, so it sends them as often as an agent does."""
        self._tick_at = math.inf
        self._disk = Disk(world.fleet.disk_bytes_per_s)
        self.memory = Memory(world.fleet, self._disk)
        self._empty_store()

    def _empty_store(self) -> None:
        world, clock = self._world, self._clock
        store_bytes = DiskBudget.of_cap(world.fleet.disk_bytes).store_bytes
        store = self.store = Store(store_bytes, self._actions_due, self.memory.capacity * world.verifies)
        store.condition, store.fetch_bytes_per_s = Condition.SOUND, world.network.links[self.index]
        self._reads = CustodyReads(store, self._actions_due, self._disk, clock, self.advance)
        self._proofs = Proofs(
            self.index,
            world.network,
            clock,
            lambda news: store.looked_elsewhere(news, clock.now),
            self.advance,
        )

    def versions(self) -> tuple[str, ...]:
        return tuple([copy.version for copy in self.store.listed_copies(or_moving=True)])

    def inventory(self) -> Inventory:
        """It has no sequence."""
        usage = self.store.usage
        in_memory = tuple(filter(self.store.listed, usage.in_memory))
        written = tuple(version for version in in_memory if version in usage.made_from)
        return Inventory(self.name, 1, 0, self.versions(), "", in_memory=in_memory, restorable=written)

    def preload(self, manifest: Manifest, used_at: float, most_share: float = math.inf) -> bool:
        usage = self.store.usage
        if usage.used_bytes + self._world.sizes[manifest.version] > most_share * usage.capacity_bytes:
            return False
        usage.add(Copy(manifest, used_at, Stage.LISTED))
        return True

    def reboot(self, wipe: bool) -> None:
        self.memory = Memory(self._world.fleet, self._disk)
        for copy in [each for v, each in self.store.usage.in_memory.items() if v not in self.pinned]:
            self.store.withdraw(copy, "the machine has restarted")
        if wipe:
            for flow in self._flows.values():
                self._world.network.end(flow)
            self._flows.clear()
            self._proofs.call_off_all()
            self._reads.cancel_all()
            self._empty_store()

    def obey(self, orders: Orders) -> bool:
        """Takes in its leases and marks, and says whether it has to `advance` for them."""
        store, now = self.store, self._clock.now
        before = store.leases.orders, store.leases.versions
        store.obey(orders, now)
        self._preempts = any(start.awaited_gpus for start in orders.starts)
        self._reads.custodian.obey(store.leases.orders, now)
        return before != (store.leases.orders, store.leases.versions) or self._may_lack_room()

    def _may_lack_room(self) -> bool:
        """False if no start's coming or going changes what it reports. That spares most of the work."""
        usage, leases = self.store.usage, self.store.leases
        fixed = {*self.pinned, *self.awaited, *leases.versions, *leases.custody, *leases.orders.guarded}
        taken = sum([self._world.sizes[version] for version in fixed])
        return taken + 2 * leases.orders.room_bytes > usage.capacity_bytes

    def wish(self, wants: Wants) -> None:
        """The part of new guidance that a start in the same batch must find in place."""
        self.memory.drop_first = wants.unload
        for version in self.wants.reread:
            if version not in wants.reread and version not in self.pinned:
                self.memory.call_off(version, self._clock.now)

    def guide(self, wants: Wants) -> None:
        before, self.wants, now = self.wants, wants, self._clock.now
        if self._world.fleet.disk_bytes_per_s and wants.reread != before.reread:
            for version in filter(self.store.listed, wants.reread):
                self._clock.at(self.memory.load(version, self._world.sizes[version], now), self.report)
            self.report()
        if wants.fetch != before.fetch or self.store.failures:
            self.advance()

    def pin(self, version: str, is_warm: bool) -> float:
        """Returns when a server launched on this pin has read its files. `is_warm`: it has not just come."""
        world, now, size = self._world, self._clock.now, self._world.sizes[version]
        self.pinned[version] += 1
        self.store.usage.copies[version].used_at = now
        if not world.fleet.disk_bytes_per_s:
            return now
        self.memory.drop_last = self.pinned if world.verifies else ()
        if world.verifies and is_warm and version in self.memory.resident(now):
            if size > READ_FIRST_S * self._disk.bytes_per_s:
                self._disk.read_behind(version, size, now)
            else:
                now = self._disk.read(size, now)
        if (loaded_at := self.memory.load(version, size, now)) > now and world.reports_memory:
            self._clock.at(loaded_at, self.report)
            self.report()
        return self.memory.read(version, size, loaded_at if world.verifies else now)

    def unpin(self, version: str) -> None:
        self.pinned -= Counter((version,))
        if copy := self.store.listed(version):
            copy.used_at = self._clock.now
        if version in self.store.usage.in_memory:
            self._clock.after(0.0, self.advance)
        if self._world.verifies and self._may_lack_room():
            self._clock.after(SETTLED_S, self.advance)

    def advance(self) -> None:
        manifests = self._world.manifests
        awaited = {version: manifests[version] for version in self.awaited}
        needs = Needs(awaited, self.pinned, {v: manifests[v] for v in self.wants.fetch}, self.wants, {})
        if awaited and self._world.has_standbys(self.name):
            needs = needs._replace(displacing=awaited)
        if self._bases:
            needs = needs._replace(
                bases=[self._bases[f.copy] for f in self._flows.values() if f.copy in self._bases]
            )
        store, now = self.store, self._clock.now
        if self.is_online:
            store.leases.orders_were_current_at(now)
        self._proofs.show_progress()
        self._reads.show_progress()
        answered = True
        while answered:
            # An agent reviews its reserve every second. This one sleeps, and so reviews it whenever it wakes.
            store.reserve.review_at = now if self._world.verifies else math.inf
            store.advance(needs, now)
            self._reads.custodian.advance(now)
            answered = sum(map(self._carry_out, self._actions_due.take())) > 0
        due_at = now + _TICK_S if store.last_copies.spare() else max(store.reserve.refill_at, now + _TICK_S)
        if due_at < math.inf and not now < self._tick_at <= due_at:
            self._tick_at = due_at
            self._clock.at(due_at, self.advance)
        self.memory.set_aside({v: copy.manifest.bytes for v, copy in store.usage.in_memory.items()})
        for version in self.memory.resident(math.inf) if self._world.reports_memory else ():
            if version not in self.store.usage.copies:
                self.memory.forget(version)
        self._world.on_copies(self)
        self.report()

    def _carry_out(self, action: Action) -> bool:
        """Returns whether the store has had its answer."""
        world, store, now = self._world, self.store, self._clock.now
        match action:
            case BeginFetch() if is_backing(action.manifest.version):
                self._clock.after(action.manifest.bytes / self._disk.bytes_per_s, self._written, action.job)
            case BeginFetch():
                self._begin(action)
            case EndJob() if action.job in self._flows:
                world.network.end(self._flows.pop(action.job))
                self._room_bytes.pop(action.job, None)
            case GiveRoom():
                self._room_bytes.pop(action.job)
                world.network.give_room(self._flows[action.job])
            case BeginFlush():
                store.flushed(Flushed(action.job), now)
                return True
            case DiskJob():
                store.disk_done(DiskDone(action.job))
                return True
            case Inspect():
                self._reads.begin(action)
                return True
            case CancelInspection():
                self._reads.cancel(action.job)
            case ConfirmElsewhere() if world.verifies:
                is_needed = action.version not in store.leases.orders.purged
                self._proofs.begin(action, world.manifests[action.version], is_needed)
            case ConfirmElsewhere():
                store.looked_elsewhere(LookedElsewhere(action.version), now)
                return True
            case CallOffConfirmation():
                self._proofs.call_off(action.version)
                return True
        return False

    def _written(self, job: int) -> None:
        self.store.fetched(Fetched(job), self._clock.now)
        self.advance()

    def _begin(self, order: BeginFetch) -> None:
        local = {source.file.digest for source in order.local}
        lacking = {file.digest: file.bytes for file in order.files if file.digest not in local}
        size, trees = sum(lacking.values()), order.manifest.by_tree()
        whole = [(t.version, sum(lacking.get(d, 0) for d in t.distinct_files())) for t in trees]
        base, deltas = self._world.deltas.route(self.name, order.manifest.version)
        self._bases.pop(order.manifest.version, None)
        if base:
            self._bases[order.manifest.version] = base
        if order.short_bytes:
            self._room_bytes[order.job] = max(0, size - order.short_bytes)
        self._flow(order, size, deltas if base else whole + deltas)
        is_cached = order.manifest.version not in self.store.usage.in_memory
        if self._world.verifies and self._world.fleet.disk_bytes_per_s and is_cached:
            # An agent gives a fetch its memory before the first byte arrives.
            self.memory.make_room(size)
        self._world.on_fetch(self, order.manifest.version)

    def _flow(self, order: BeginFetch, fetch_bytes: int, trees: list[tuple[str, int]]) -> None:
        """An agent takes a part's trees side by side. One after another, they fill its link just the same."""
        *later, (name, size) = trees
        flow = self._flows[order.job] = Flow(
            self.index, name, size, partial(self._done, order, fetch_bytes, later)
        )
        flow.copy, flow.later_bytes = order.manifest.version, sum(size for _, size in later)
        flow.later_bytes += fetch_bytes if flow.copy in self._bases else 0
        if order.job in self._room_bytes:
            flow.room_bytes = self._room_bytes[order.job]
            self._room_bytes[order.job] = max(0, flow.room_bytes - size)
        self._world.network.begin(flow)
        self._report_while(flow, first=True)

    def _done(self, order: BeginFetch, fetch_bytes: int, later: list[tuple[str, int]], flow: Flow) -> None:
        now = self._clock.now
        if self._flows.get(order.job) is not flow:
            return
        if self._world.verifies and now < (written_at := flow.began_at + flow.done / self._disk.bytes_per_s):
            self._clock.at(written_at, flow.on_done, flow)
            return
        if flow.lost:
            reason = Reason(Code.ORIGIN_CHANGED, f"the origin no longer has {flow.version}")
            self.store.failed(Failed(order.job, reason), now)
            self.advance()
            return
        if is_delta(flow.version):
            self._world.deltas.note_arrival(
                flow.version, order.manifest, not (later and is_delta(later[-1][0]))
            )
        if later:
            self._flow(order, fetch_bytes, later)
        elif fetch_bytes and (base := self._bases.get(flow.copy)):
            read_at = self.memory.load(base, self._world.sizes[base], now)
            rebuild_s = fetch_bytes / min(ASSUMED_REBUILD_BYTES_PER_S, self._disk.bytes_per_s)
            self._rebuild(order, fetch_bytes, flow, fetch_bytes / max(read_at - now, rebuild_s))
        else:
            self._fetched(order, fetch_bytes, flow)

    def _rebuild(self, order: BeginFetch, fetch_bytes: int, flow: Flow, bytes_per_s: float) -> None:
        """It goes in steps, so that the scheduler sees its progress."""
        if not flow.later_bytes:
            self._fetched(order, fetch_bytes, flow)
        elif self._flows.get(order.job) is flow:
            self.report()
            flow.later_bytes -= (step := min(flow.later_bytes, math.ceil(bytes_per_s * _REBUILD_STEP_S)))
            self._clock.after(step / bytes_per_s, self._rebuild, order, fetch_bytes, flow, bytes_per_s)

    def _fetched(self, order: BeginFetch, fetch_bytes: int, flow: Flow) -> None:
        now, size = self._clock.now, self._world.sizes[flow.copy]
        if self._flows.get(order.job) is not flow:
            return
        self.store.fetched(Fetched(order.job), now)
        if self._world.fleet.disk_bytes_per_s:
            self.memory.forget(flow.copy)
            # Files that another version brought earlier still have to be read.
            if fetch_bytes > size / 2:
                self.memory.keep(flow.copy, size, now)
        self.advance()

    def _report_while(self, flow: Flow, first: bool = False) -> None:
        if flow.turn >= 0:
            if not first:
                self.report()
            step_s = flow.size / self._world.fleet.link_bytes_per_s / _REPORTS_PER_FETCH
            step_s = 0.0 if self._preempts else step_s
            self._clock.after(min(max(_LEAST_REPORT_S, step_s), _MOST_REPORT_S), self._report_while, flow)

    def report(self) -> None:
        world = self._world
        work = []
        for flow in self._flows.values():
            world.network.settle(flow)
            total = world.sizes[flow.copy]
            work.append(
                CopyWork(
                    flow.copy,
                    Phase.FETCHING,
                    _done_bytes(flow, total),
                    total,
                    0.0 if is_delta(flow.version) else flow.rate,
                    base=self._bases.get(flow.copy, ""),
                    head_start=flow.room_bytes < math.inf,
                )
            )
        stands_still = [flow.copy for flow in self._flows.values() if flow.done >= flow.room_bytes]
        if stands_still or len(work) < len({*self.wants.fetch, *self.awaited}):
            going_on = {flow.copy for flow in self._flows.values()}.difference(stands_still)
            held_up = {w.version: w for w in self.store.work() if w.reason and w.version not in going_on}
            work = [*(each for each in work if each.version not in held_up), *held_up.values()]
        now, memory = world.clock.now, self.memory
        if world.reports_memory:
            work += [CopyWork(version, Phase.VERIFYING, 0, 0) for version in memory.loading(now)]
        report = Report(
            self.name,
            1,
            0,
            0,
            0,
            work=tuple(work),
            resident=memory.resident(now) if world.reports_memory else (),
            used_bytes=self.store.usage.used_bytes - self.store.usage.short_bytes,
            read_bytes_per_s=world.fleet.disk_bytes_per_s or 0.0,
            custody=self._custody_report() if world.verifies else None,
        )
        world.on_report(report)

    def _custody_report(self) -> CustodyReport:
        custodian, last_copies, room = self._reads.custodian, self.store.last_copies, self.store.reserve
        return CustodyReport(
            read=dict(custodian.read),
            read_bytes=custodian.urgent_bytes,
            spare=last_copies.spare(),
            pressing=last_copies.pressing(),
            proved=last_copies.proved(),
            ready_bytes=room.ready_bytes,
            reserve_bytes=room.bytes,
            shared_bytes=room.shared_bytes,
        )
