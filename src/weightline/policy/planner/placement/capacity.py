"""Answers what the fleet has room for, and how soon. It books nothing."""

from collections.abc import Collection, Mapping

from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL
from weightline.policy.planner.index.gpus import free_gpus, gpus_of, mask_of, pick_soundest
from weightline.policy.planner.index.masks import members, without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.needs import Needs
from weightline.policy.planner.placement.outlook import outlook
from weightline.policy.planner.placement.placer import Placer
from weightline.policy.planner.placement.queue import Queue
from weightline.records.anywhere import Tier
from weightline.records.limits import MAX_REPLICAS
from weightline.records.names import part_of, version_of
from weightline.records.reasons import Code, Reason
from weightline.records.starts import CopySource, Start, StartSpec


class Capacity:
    def __init__(self, index: CopyIndex, needs: Needs, placer: Placer, queue: Queue) -> None:
        self._index = index
        self._needs = needs
        self._placer = placer
        self._queue = queue
        self._fleet = index.fleet

    def outlook(self, spec: StartSpec, now: float) -> list[Tier] | Reason:
        """How many replicas there is room for and how soon, or why there is none."""
        if isinstance(need := self._needs.of(spec), Reason):
            return need
        need, size = self._needs.preempting(need), spec.machines or 1
        effort, self._index.effort = self._index.effort, EFFORT_PER_CALL
        self._index.spares_standbys = False
        first = (
            None if size > 1 else self._placer.choose(need._replace(gains={}), self._fleet.registered, now)
        )
        self._index.effort, self._index.spares_standbys = effort, True
        tiers = outlook(self._index, ranks := self._needs.of_ranks(need), first, now)
        cramped = Reason(Code.NO_DISK_SPACE, f"too few machines with free GPUs have room for {need.names}")
        return tiers or filters.refusal_of_ranks(self._fleet, ranks) or cramped

    def fetch_s(self, spec: StartSpec) -> float:
        """How long one machine takes to fetch all that it needs for such a start."""
        need = self._needs.of(spec)
        return sum(map(self._index.rates.fetch_s, need.versions)) if isinstance(need, Need) else 0.0

    def read_s(self, start: Start) -> float:
        """How long its machine is taken to have read the copy before the pin."""
        index, host = self._index, self._fleet.by_name.get(start.machine or "")
        version = index.version(start.spec.versions[0])
        is_read = start.source is CopySource.DISK or (host and 0 < index.memory_bytes(host) < version.bytes)
        return index.rates.read_s(version) if is_read else 0.0

    def could_ever_place(self, spec: StartSpec) -> Reason | None:
        """None if it could be placed once machines were ready and empty. Otherwise, why not."""
        if isinstance(need := self._needs.of(spec), Reason):
            return need
        return filters.refusal_of_ranks(self._fleet, self._needs.of_ranks(need), filters.LASTING)

    def suits(self, spec: StartSpec, machine: str) -> bool:
        """Whether the machine passes the rules that no waiting changes."""
        need, host = self._needs.of(spec), self._fleet.by_name.get(machine)
        return isinstance(need, Need) and host is not None and bool(need.possible & host.bit)

    def too_large(self, copy: str) -> Reason | None:
        """Says so if there are machines, and no copy would fit on any of their disks."""
        need = self._fleet.registered and self._needs.of(StartSpec(version_of(copy), part=part_of(copy)))
        return filters.refusal(self._fleet, need, (filters.DISK_SIZE,)) if isinstance(need, Need) else None

    def slots(
        self, spec: StartSpec, machine: str, leaving: Collection[Start] = (), deployment: str | None = None
    ) -> int:
        """How many starts of this spec the machine could take, once these of its starts had ended.

        It counts what the placer does: the free GPUs and those that would give way. With a deployment,
        it leaves out what others have reserved against that.
        """
        need, host, fleet = self._needs.of(spec), self._fleet.by_name.get(machine), self._fleet
        if isinstance(need, Reason) or host is None:
            return 0
        ranks = [start.rank for start in leaving if start.member and start.rank < (spec.machines or 1)]
        if ranks:
            need = min((self._needs.for_rank(need, rank) for rank in ranks), key=Need.room_bytes)
        pinned = host.pinned_without(leaving)
        roomy = fleet.has_room(host, need.versions) or host.has_room(need.versions, pinned)
        if not (roomy and filters.passing(fleet, need, (filters.USABLE,)) & host.bit):
            return 0
        if not need.gpus:
            return MAX_REPLICAS
        free = self._needs.preempting(need._replace(deployment=deployment)).room_on(host)
        if deployment:
            kept = min(free, self._queue.entries[deployment].kept.get(machine, 0))
            free = max(kept, free - self._queue.reserved_on(machine, spec, deployment))
        awaited = sum(1 << gpu for gpu, users in host.gpu_users.items() if users > 1) if leaving else 0
        return (free + sum(gpus_of(start, awaited | host.closed_gpus) for start in leaving)) // need.gpus

    def with_gpus_for(self, spec: StartSpec, deployment: str) -> list[str]:
        """The machines with enough free GPUs, and then those where enough would give way."""
        if isinstance(need := self._needs.of(spec, deployment), Reason):
            return []
        fleet, free = self._fleet, self._fleet.with_free_gpus(need.gpus)
        taken = without(filters.with_gpus(fleet, self._needs.preempting(need), need.gpus), free)
        return [fleet.hosts[index].name for index in (*members(free), *members(taken))]

    def has_disk_room(self, spec: StartSpec, machine: str) -> bool:
        need, host = self._needs.of(spec), self._fleet.by_name.get(machine)
        return isinstance(need, Need) and host is not None and self._fleet.has_room(host, need.versions)

    def soundest_gpus(
        self, machine: str, count: int, failures: Mapping[int, int], standby: bool
    ) -> tuple[int, ...]:
        """Those of the machine's free GPUs that have had the fewest failures. There must be enough."""
        host = self._fleet.by_name[machine]
        return pick_soundest(
            free_gpus(host, host.busy_gpus | mask_of(host.standbys if standby else ())), count, failures
        )
