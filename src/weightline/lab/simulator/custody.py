"""Custody's messages and reads. Its rules are the controller's and the agent's own."""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from weightline.agent.store.confirming import FIRST_REPORT_S
from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.simulator.disk import Disk
from weightline.lab.simulator.network import LOOK_S, Flow, Network
from weightline.origin.proof import NEXT_TRY_S
from weightline.policy.agent.actions import ActionQueue, ConfirmElsewhere, Inspect
from weightline.policy.agent.custodian import Custodian
from weightline.policy.agent.events import Confirming, Inspected, LookedElsewhere, Stamp
from weightline.policy.agent.memory import Memory
from weightline.policy.agent.store import Store
from weightline.policy.agent.verifier import Verifier
from weightline.policy.footprint import SMALL_FILE_BYTES
from weightline.policy.orders import LargestVersion, custody_for, leases_changed, orders_for
from weightline.policy.state import CatalogState, Transition, machines_in
from weightline.records.catalog import Change, Deletion
from weightline.records.custody import CustodyOrders
from weightline.records.levels import LEVEL
from weightline.records.machines import Machine
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.proofs import SLOW_HASH_S

_FIRST_NEWS_S = LOOK_S + FIRST_REPORT_S


class Dispatcher:
    """Works out whose orders a commit has changed, as a controller does."""

    def __init__(self, has_other_sites: bool) -> None:
        self._has_other_sites = has_other_sites
        self._state = CatalogState()
        self._largest = LargestVersion()
        self._custody: dict[str, CustodyOrders] = {}

    def apply(self, changes: Iterable[Change | Deletion]) -> dict[str, None]:
        transitions: list[Transition] = [pair for pair in map(self._state.apply, changes) if any(pair)]
        if self._largest.follow(transitions):
            self._custody.clear()
            return dict.fromkeys(self._state.machines)
        leased = leases_changed(self._state, transitions)
        for name in leased:
            self._custody.pop(name, None)
        return dict.fromkeys(machines_in(transitions, (Machine,))) | leased

    def orders_for(self, name: str) -> Orders:
        if name not in self._custody:
            custody = custody_for(self._state, name, 0, self._largest.bytes)
            self._custody[name] = replace(custody, has_other_sites=self._has_other_sites)
        orders = orders_for(self._state, self._state.machines[name], 0, 0, self._custody[name])
        return replace(orders, format=LEVEL)


class CustodyReads:
    """Carries out what one machine's custodian reads from its disk. Every copy proves sound."""

    def __init__(
        self,
        store: Store,
        actions_due: ActionQueue,
        disk: Disk,
        clock: VirtualClock,
        wake: Callable[[], None],
    ) -> None:
        verifier = Verifier(store, Memory(store, actions_due, 0), actions_due, 0.0)
        self.custodian = Custodian(store, verifier, actions_due)
        self._disk, self._clock, self._wake = disk, clock, wake
        self._reading: dict[int, tuple[Inspect, float]] = {}
        """By job, with when it was asked for. The first has the disk."""

    def begin(self, order: Inspect) -> None:
        now, size = self._clock.now, sum(file.bytes for file in order.files.values())
        # What the disks begin with was read for custody long ago.
        if size <= SMALL_FILE_BYTES or not now:
            self._answer(order)
            return
        self._reading[order.job] = order, now
        if len(self._reading) == 1:
            self._read(order)

    def _read(self, order: Inspect) -> None:
        now, size = self._clock.now, sum(file.bytes for file in order.files.values())
        end = self._disk.read_gently(size, now) if order.gently else self._disk.read(size, now)
        self._clock.at(end, self._end, order)

    def cancel(self, job: int) -> None:
        had_disk = job == next(iter(self._reading), None)
        self._reading.pop(job, None)
        if had_disk:
            self._disk.end_gentle_read()
            if self._reading:
                self._read(next(iter(self._reading.values()))[0])

    def cancel_all(self) -> None:
        for job in reversed([*self._reading]):
            self.cancel(job)

    def show_progress(self) -> None:
        """A simulated disk never hangs. Only the growth of the figure matters."""
        for job, (_, began_at) in self._reading.items():
            self.custodian.progressed({job: round(1e6 * (self._clock.now - began_at))}, self._clock.now)

    def _end(self, order: Inspect) -> None:
        if order.job in self._reading:
            self.cancel(order.job)
            self._answer(order)
            self._wake()

    def _answer(self, order: Inspect) -> None:
        stamps = {
            f"{folder}/{file.path}": Stamp(0, file.bytes, 0, 0, 1)
            for folder, manifest in order.copies.items()
            for file in manifest.files
        }
        self.custodian.inspected(Inspected(order.job, stamps, stamps), self._clock.now)


class Proofs:
    """One machine's questions to the origin. A whole read shares the links with fetches."""

    def __init__(
        self,
        machine: int,
        network: Network,
        clock: VirtualClock,
        tell: Callable[[LookedElsewhere | Confirming], None],
        wake: Callable[[], None],
    ) -> None:
        self._machine, self._network, self._clock = machine, network, clock
        self._tell, self._wake = tell, wake
        self._open: dict[str, Flow] = {}
        self._hash_rates: dict[str, float] = {}
        self._broken_off: dict[str, Flow] = {}

    def begin(self, order: ConfirmElsewhere, manifest: Manifest, is_needed: bool) -> None:
        """`is_needed`: it has not been purged."""
        version, network = order.version, self._network
        is_proof = is_needed and not order.only_look
        took_s = network.reliance_s(version) if is_proof else None
        # What the origin hashes before it is outrun is not counted.
        is_outrun = (
            took_s is not None and not order.ahead and network.hash_s(manifest.bytes) > SLOW_HASH_S + took_s
        )
        answer_at = network.evidence_at(version, manifest.bytes, is_outrun or not is_proof)
        done, size = partial(self._done, order, manifest, is_needed), manifest.bytes * (answer_at is None)
        if (
            size
            and (before := self._broken_off.pop(version, None))
            and self._clock.now < before.settled_at + NEXT_TRY_S
        ):
            size = max(1, round(before.size - before.done))
        flow = self._open[version] = Flow(
            self._machine, version, size, done, True, order.ahead or order.is_shared
        )
        # While another site reads, only the growth of the figure matters.
        is_hashed = is_proof and not is_outrun
        self._hash_rates[version] = (
            manifest.bytes / (answer_at - self._clock.now) if answer_at and is_hashed else 1e9
        )
        if took_s is not None and (is_outrun or flow.size or not network.reaches_origin):
            flow.turn, flow.began_at = -1, self._clock.now
            looked_at = network.evidence_at(version, 0, only_look=True) or 0.0
            self._clock.at(
                looked_at + SLOW_HASH_S * is_outrun + took_s, self._done, order, manifest, False, flow
            )
        elif flow.size and network.reaches_origin:
            network.begin(flow)
        else:
            flow.turn, flow.began_at = -1, self._clock.now
            self._clock.at(answer_at or self._clock.now + LOOK_S, done, flow)
        if is_proof and network.needs_reads:
            self._clock.after(_FIRST_NEWS_S, self._wake)

    def call_off(self, version: str) -> None:
        if flow := self._open.pop(version, None):
            self._network.end(flow)
            self._broken_off |= {version: flow} if flow.done else {}
            self._tell(LookedElsewhere(version, called_off=True))

    def call_off_all(self) -> None:
        for version in list(self._open):
            self.call_off(version)

    def show_progress(self) -> None:
        for flow in self._open.values():
            if flow.turn >= 0:
                self._network.settle(flow)
            if (now := self._clock.now) >= flow.began_at + _FIRST_NEWS_S:
                hashed_bytes = self._hash_rates[flow.version] * (now - flow.began_at)
                self._tell(Confirming(flow.version, int(flow.done or hashed_bytes), is_hashed=not flow.size))

    def _done(self, order: ConfirmElsewhere, manifest: Manifest, is_needed: bool, flow: Flow) -> None:
        version = order.version
        if self._open.get(version) is not flow:
            return
        del self._open[version]
        if not is_needed:
            self._tell(LookedElsewhere(version))
        elif flow.lost or self._network.is_lost(version):
            self._tell(LookedElsewhere(version, tuple(file.sha256 for file in manifest.files)))
        elif not self._network.reaches_origin or (flow.size and not flow.done):
            self._tell(LookedElsewhere(version, problem="it does not answer"))
        else:
            self._tell(LookedElsewhere(version))
        self._wake()
