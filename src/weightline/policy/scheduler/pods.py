"""The starts that Kubernetes Pods own.

The gate controller creates one for a Pod that has no node yet. It is queued and free to move, and is never
placed. The node that the Pod reaches claims it, which fixes `spec.machine`, or creates it if there is none.
"""

from msgspec.structs import replace

from weightline.policy.planner import Assignment, Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.retention import note_use
from weightline.policy.scheduler.starts import Starts
from weightline.policy.scheduler.versions import refuse_under_consent
from weightline.records.catalog import Deletion, LiveRecord
from weightline.records.commands import ClaimPod, DescribeNodes
from weightline.records.limits import MAX_GPUS
from weightline.records.machines import Duty, Machine, Node
from weightline.records.pods import POD_RUNTIME, PodAccess, PodGroup, PodRequest
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import owners_of, team_of_pod


class Pods:
    """Applies the commands of the gate controller, and nodes' claims. Each can be repeated safely."""

    def __init__(self, cache: SchedulerCache, planner: Planner, starts: Starts) -> None:
        self._cache = cache
        self._planner = planner
        self._starts = starts

    def steer(self, request: PodRequest) -> Start:
        """The Pod's live start, a new one on the best node, or a refused one."""
        if known := self._cache.state.start_of_pod.get(request.owner.uid):
            if not is_steered(known) or known.spec.versions == request.spec.versions:
                return known
            self._starts.stop(known)  # The Pod's rank has changed.
        try:
            spec = self._accepted(request)
            self._check_quota(spec, None)
        except WeightlineError as error:
            return self._starts.refuse(_as_pod(request.spec), error.reason, request.owner)
        self._planner.requested(spec, 1, self._cache.now)
        spot = self._starts.load.refusal(spec, 1) or self._starts.find_spot(spec)
        if isinstance(spot, Reason):
            return self._starts.refuse(spec, spot, request.owner)
        return self._starts.attempt(self._starts.new(spec, owner=request.owner), spot)

    def release(self, uids: tuple[str, ...]) -> None:
        """A Pod can leave the API while its container runs, so only its node ends a claimed start.

        Kubernetes has freed that Pod's GPUs, though, so the start holds none from now on.
        """
        for start in filter(None, map(self._cache.state.start_of_pod.get, uids)):
            if is_steered(start):
                self._starts.stop(start)
            elif start.spec.charged_gpus:
                self._cache.write(replace(start, spec=replace(start.spec, gpus=0, gpu_shares=0, claims={})))

    def claim(self, command: ClaimPod) -> Start:
        """Kubernetes has bound the Pod, so neither a cordon nor the machine's free GPUs are considered."""
        cache, request = self._cache, command.pod
        (machine,) = cache.machines((command.machine,))
        if not machine.spec.kubernetes:
            raise WeightlineError(Code.FORBIDDEN, f"machine {machine.name} is not a Kubernetes node")
        if machine.dead:
            raise WeightlineError(Code.MACHINE_DEAD, f"machine {machine.name} is still rejoining the cluster")
        known = cache.state.start_of_pod.get(request.owner.uid)
        if known and known.claimed:
            if known.machine != machine.name or set(known.spec.versions) != set(request.spec.versions):
                message = f"this Pod has already pinned {', '.join(known.spec.versions)} on {known.machine}"
                raise WeightlineError(Code.CONFLICT, message)
            return known
        spec = replace(self._accepted(request), labels={})
        if machine.duty is Duty.DRAINING:
            message = f"machine {machine.name} is drained; delete this Pod, or run `weightline uncordon`"
            raise WeightlineError(Code.CONFLICT, message)
        # Only its node can tell which GPUs it has claimed through DRA.
        self._check_quota(spec, known.spec if known else None)
        if known is None:
            self._planner.requested(spec, 1, cache.now)
        start = known or self._starts.new(spec, owner=request.owner)
        claimed = replace(start, spec=replace(spec, machine=machine.name), owner=request.owner)
        if start.machine == machine.name and start.spec.versions == spec.versions:
            # The attempt goes on, so a pin that is already granted stays good.
            cache.write(claimed)
            return claimed
        fetch = any(machine.name not in cache.state.sources(version) for version in spec.versions)
        why = f"{machine.name} is where Kubernetes put the Pod"
        return self._starts.attempt(claimed, Assignment(machine.name, (), fetch, why))

    def describe(self, command: DescribeNodes) -> None:
        """Records what the gate controller says of Nodes and of groups of Pods.

        It ignores machines that have gone, or are not Kubernetes nodes.
        """
        if command.needs or command.question:
            self._note_needs(command)
        for group in command.groups:
            self._cache.write(group)
        for name in command.dropped:
            if name in self._cache.state.pod_groups:
                self._cache.write(Deletion(PodGroup, name))
        for name, node in command.nodes.items():
            machine = self._cache.state.machines.get(name)
            if machine and machine.spec.kubernetes and machine.node != node:
                self._cache.write(replace(machine, node=node))

    def _note_needs(self, command: DescribeNodes) -> None:
        cache, needs = self._cache, self._cache.state.pod_needs
        if told := command.needs:
            note_use(cache, sorted(cache.state.versions.keys() & {*needs.named} - {*told.named}))
            needs = replace(needs, named=told.named, lately=told.lately, answered=told.answered)
        if command.question and needs.answered == needs.question:
            needs = replace(needs, question=command.question, asked_at=cache.now)
        cache.write(needs)

    def allow(self, access: PodAccess) -> None:
        """Ends the queued starts that it forbids. For the others, their nodes' orders forbid new mounts."""
        self._cache.write(replace(access, generation=self._cache.generation))
        for start in list(self._cache.state.start_of_pod.values()):
            assert start.owner
            reason = access.refusal(start.owner.namespace, start.spec.versions)
            if reason and start.state is State.QUEUED:
                self._cache.end(start, State.FAILED, reason)

    def _check_quota(self, spec: StartSpec, counted: StartSpec | None) -> None:
        """`counted` is what the Pod was steered with, which may have been another team's version."""
        teams = self._cache.state.teams
        for team in owners_of(spec, teams):
            is_counted = counted and team in owners_of(counted, teams)
            more_gpus = spec.charged_gpus - (counted.charged_gpus if counted and is_counted else 0)
            gpus = max(0, more_gpus - self._cache.state.quotas.shared_gpus(team, spec))
            if reason := self._starts.within_quota(replace(spec, gpus=gpus, team=team), 1)[1]:
                raise WeightlineError.of(reason)

    def _accepted(self, request: PodRequest) -> StartSpec:
        spec = _as_pod(request.spec)
        # The namespace comes first, so that a refusal does not show it which versions exist.
        reason = self._cache.state.pod_access.objection(self._cache.generation, request.owner, spec)
        if reason is None:
            for version in spec.versions:
                self._cache.check_copy(version)
            reason = self._cache.retirement(spec)
        if reason:
            raise WeightlineError.of(reason)
        refuse_under_consent(self._cache, spec)
        team = team_of_pod(spec, self._cache.state.teams)
        shares = max(0, min(MAX_GPUS, request.spec.gpu_shares))
        counts = request.spec.claims.values()
        is_sound = min(counts, default=1) > 0 and sum(counts) <= shares
        return replace(spec, team=team, gpu_shares=shares, claims=request.spec.claims if is_sound else {})


def _as_pod(spec: StartSpec) -> StartSpec:
    return StartSpec(
        spec.version, spec.gpus or 0, POD_RUNTIME, {}, spec.labels, spec.with_versions, part=spec.part
    )


def is_steered(start: Start) -> bool:
    """Whether it waits for its Pod to reach a node."""
    return start.owner is not None and start.state is State.QUEUED and not start.claimed


def as_planned(record: LiveRecord | None) -> LiveRecord | None:
    """A Kubernetes node as the planner should see it: a machine for Pods only, with the GPUs left to them."""
    if not (isinstance(record, Machine) and record.spec.kubernetes):
        return record
    node = record.node or Node()
    spec = replace(
        record.spec,
        gpus=node.gpus,
        gpu_indexes=(),
        labels=dict.fromkeys(node.exceptions, ""),
        runtimes={POD_RUNTIME: ()},
        default_runtime=None,
    )
    return replace(record, spec=spec)
