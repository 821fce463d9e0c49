"""Creating, moving and stopping starts."""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from weightline.policy.planner import Planner, Spot
from weightline.policy.scheduler.faulty import FaultyMachines
from weightline.policy.scheduler.ledger import Ledger
from weightline.records.levels import require_format
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State, start_id

MAX_DECISIONS = 4


class Starts:
    """Writes the records of starts, on the machines that the planner chooses."""

    def __init__(self, ledger: Ledger, planner: Planner, faulty: FaultyMachines) -> None:
        self._ledger = ledger
        self._planner = planner
        self._faulty = faulty
        self._created = 0
        self._reserved: dict[str, tuple[str, ...]] = {}

    def resolve(self, spec: StartSpec) -> StartSpec:
        require_format(self._ledger.format, spec.level, "`with` and `machine`")
        version, *_ = map(self._ledger.version, spec.versions)
        return replace(spec, gpus=version.gpus) if spec.gpus is None else spec

    def admit(
        self, spec: StartSpec, count: int, deployment: str | None = None, avoid: Collection[str] = ()
    ) -> tuple[list[Start], Reason | None]:
        """As many queued starts as there is room for, and why not more."""
        if retired := self._ledger.retirement(spec):
            return [], retired
        admitted: list[Start] = []
        while len(admitted) < count:
            spot = self.find_spot(spec, avoid, deployment)
            if isinstance(spot, Reason):
                return admitted, spot
            admitted.append(self.attempt(self._new(spec, deployment), spot))
        return admitted, None

    def refuse(self, spec: StartSpec, reason: Reason) -> Start:
        return self._ledger.end(self._new(spec, None), State.REFUSED, reason)

    def reserve(self, deployment: str, machines: Iterable[str]) -> None:
        """Keeps the room that a roll is making on these machines for that roll."""
        self._reserved[deployment] = tuple(machines)
        if not self._reserved[deployment]:
            del self._reserved[deployment]

    def reserved_against(self, deployment: str | None) -> list[str]:
        return [
            name for owner, machines in self._reserved.items() if owner != deployment for name in machines
        ]

    def find_spot(
        self, spec: StartSpec, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Spot | Reason:
        now, avoid = self._ledger.now, {*avoid, *self.reserved_against(deployment)}
        if suspects := self._faulty.suspects(spec):
            spot = self._planner.place(spec, now, {*avoid, *suspects}, deployment)
            if isinstance(spot, Spot):
                return spot
        return self._planner.place(spec, now, avoid, deployment)

    def attempt(self, start: Start, spot: Spot, cause: str | None = None) -> Start:
        """The new attempt number voids any pin that an earlier machine holds or is about to take."""
        if start.state is not State.QUEUED:
            raise RuntimeError(f"start {start.name} is {start.state} and must not move")
        decision = spot.why + (f" (moved because {cause})" if cause else "")
        moved = replace(
            start,
            machine=spot.machine,
            gpus=spot.gpus,
            attempt=start.attempt + 1,
            reason=None,
            fetched=start.fetched or spot.fetch,
            decisions=(*start.decisions[1 - MAX_DECISIONS :], decision),
        )
        self._ledger.write(moved)
        return moved

    def unassign(self, start: Start, reason: Reason) -> None:
        if start.machine is not None or start.reason != reason:
            self._ledger.write(replace(start, machine=None, gpus=(), reason=reason))

    def stop(self, start: Start, drain_s: float = 0.0) -> Start:
        """A deployment's replica drains for that deployment's `drain_s`, whoever stops it."""
        ledger = self._ledger
        if start.state is State.QUEUED:
            return ledger.end(start, State.STOPPED, None)
        if deployment := ledger.state.deployments.get(start.deployment or ""):
            drain_s = deployment.limits.drain_s
        if start.state is State.STOPPING and (drain_s or start.stop_at is None):
            return start
        stopping = replace(start, state=State.STOPPING, stop_at=None)
        if drain_s and start.state is State.RUNNING:
            stopping = replace(stopping, stop_at=ledger.now + drain_s, drain_s=drain_s)
        ledger.write(stopping)
        return stopping

    def _new(self, spec: StartSpec, deployment: str | None) -> Start:
        self._created += 1
        ledger = self._ledger
        name = start_id(ledger.now, ledger.epoch, self._created)
        return Start(name, spec, State.QUEUED, ledger.now, deployment=deployment)
