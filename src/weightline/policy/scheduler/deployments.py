"""Keeping deployments at their count, and rolling them from one release to the next."""

from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.ledger import Ledger
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.starts import Starts
from weightline.policy.telemetry import work_on
from weightline.records.catalog import Deletion, MirroredRecord
from weightline.records.commands import DeleteDeployment, SetDeployment
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Start, StartSpec, State

REPLACE_AFTER_S = 15.0
PROVEN_AFTER_S = 3.0
"""A replica must stay up this long before an old one is stopped on the strength of it."""
HALT_AFTER_FAILURES = 3
MAX_BACK_OFF_S = 60.0
WARM_GRACE_S = 5.0
_BY_PROGRESS = {State.QUEUED: 0, State.PLACED: 1, State.RUNNING: 2}


class Deployments:
    def __init__(self, ledger: Ledger, planner: Planner, starts: Starts, liveness: Liveness) -> None:
        self._ledger = ledger
        self._planner = planner
        self._starts = starts
        self._liveness = liveness
        self._due: dict[str, None] = {}
        self._unsettled: dict[str, None] = {}
        self._warming: dict[str, tuple[str, list[str]]] = {}
        ledger.listeners.append(self._changed)
        ledger.end_listeners.append(self._ended)

    def set(self, command: SetDeployment) -> None:
        ledger = self._ledger
        spec = self._starts.resolve(command.spec)
        known = ledger.state.deployments.get(command.name)
        if known and known.spec == spec:
            ledger.write(replace(known, replicas=command.replicas, limits=command.limits, restored=False))
            return
        if ledger.version(spec.version).retired:
            raise WeightlineError(Code.VERSION_RETIRED, f"version {spec.version} is retired")
        replicas = ledger.state.starts_of_deployment[command.name].values()
        running = next((start.spec for start in replicas if start.state is State.RUNNING), None)
        last_good = (known.last_good or running) if known else None
        ledger.write(Deployment(command.name, spec, command.replicas, command.limits, ledger.now, last_good))

    def delete(self, command: DeleteDeployment) -> list[Start]:
        state = self._ledger.state
        deployment = state.deployments.get(command.name)
        if deployment is None:
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"no deployment is named {command.name}")
        self._ledger.write(Deletion(Deployment, command.name))
        replicas = list(state.starts_of_deployment[command.name].values())
        return [self._starts.stop(start, deployment.limits.drain_s) for start in replicas]

    def touch_machine(self, machine: str) -> None:
        for start in self._ledger.state.starts_on[machine].values():
            if start.deployment:
                self._due[start.deployment] = None

    def sweep(self) -> None:
        self._due |= self._unsettled
        for machine in self._liveness.silent_machines():
            self.touch_machine(machine)

    def reconcile(self) -> None:
        due, self._due = self._due, {}
        for name in due:
            self._unsettled.pop(name, None)
            if deployment := self._ledger.state.deployments.get(name):
                self._reconcile(deployment)
            else:
                self._warm(name, "", [])
        # What was just written needs no second look until something else changes or time passes.
        self._due.clear()

    def _reconcile(self, deployment: Deployment) -> None:
        target = _target(deployment)
        current, outgoing = self._sort_replicas(deployment, target)
        current.sort(key=lambda start: (-_BY_PROGRESS[start.state], start.name))
        keep = max(deployment.replicas, sum(_is_spared(deployment, start) for start in current))
        for start in current[keep:]:
            self._starts.stop(start, deployment.limits.drain_s)
        del current[keep:]
        held_back = len(current) > deployment.replicas or any(start.spec != target for start in current)
        proven = sum(map(self._is_proven, current))
        outgoing = self._retire_outgoing(deployment, target, outgoing, proven)
        self._warm(
            deployment.name,
            target.version,
            [start.machine or "" for start in outgoing if start.spec != target],
        )
        reason = self._top_up(deployment, target, len(current), outgoing)
        if held_back:
            reason = reason or Reason(
                Code.CONFLICT,
                "the catalog was restored, so no replica is stopped until this deployment is set again",
            )
        updated = deployment if deployment.halted else replace(deployment, reason=reason)
        if proven < deployment.replicas or outgoing:
            self._unsettled[deployment.name] = None
        elif proven and not held_back:
            updated = replace(updated, last_good=target, failures=0, retry_at=0.0)
        if updated != deployment:
            self._ledger.write(updated)

    def _sort_replicas(self, deployment: Deployment, target: StartSpec) -> tuple[list[Start], list[Start]]:
        """Those to keep, and those that still serve but are to be replaced."""
        state = self._ledger.state
        current, outgoing = [], []
        for start in list(state.starts_of_deployment[deployment.name].values()):
            if start.state is State.STOPPING:
                continue
            machine = start.machine if start.state is not State.QUEUED else None
            wanted = (start.spec == target and deployment.replicas > 0) or _is_spared(deployment, start)
            if machine and self._liveness.silent_for(machine, REPLACE_AFTER_S):
                # It is replaced but not stopped: if its machine returns, the surplus is trimmed.
                if not wanted:
                    self._starts.stop(start)
            elif wanted and not (machine and state.machines[machine].duty is Duty.DRAINING):
                current.append(start)
            elif start.state is State.RUNNING:
                outgoing.append(start)
            else:
                self._starts.stop(start)
        return current, outgoing

    def _retire_outgoing(
        self, deployment: Deployment, target: StartSpec, outgoing: list[Start], proven: int
    ) -> list[Start]:
        """Stops what the limits allow, and returns the rest."""
        # A replica on a silent machine may not be serving, so it goes first and counts for nothing.
        silent = [start for start in outgoing if self._liveness.is_silent(start.machine or "")]
        surplus = proven + len(outgoing) - deployment.replicas
        serving = proven + len(outgoing) - len(silent)
        kept = []
        for start in sorted(
            outgoing, key=lambda start: (start not in silent, not self._is_warm(deployment, start))
        ):
            may_dip = serving > deployment.replicas - deployment.limits.max_unavailable
            if (
                surplus > 0
                or (may_dip and start.spec == target)
                or (may_dip and self._is_warm(deployment, start))
            ):
                self._starts.stop(start, deployment.limits.drain_s)
                surplus -= 1
                serving -= start not in silent
            else:
                kept.append(start)
        return kept

    def _top_up(
        self, deployment: Deployment, target: StartSpec, current: int, outgoing: list[Start]
    ) -> Reason | None:
        limits = deployment.limits
        surge = -(-deployment.replicas // 4) if limits.max_surge is None else limits.max_surge
        draining = sum(
            start.state is State.STOPPING
            and (start.spec != target or bool(outgoing))
            and not self._liveness.is_silent(start.machine or "")
            for start in self._ledger.state.starts_of_deployment[deployment.name].values()
        )
        room = deployment.replicas + surge - current - len(outgoing) - draining
        missing = min(deployment.replicas - current, room)
        if missing <= 0 or self._ledger.now < deployment.retry_at:
            return deployment.reason if deployment.failures else None
        admitted, reason = self._starts.admit(target, missing, deployment.name)
        if admitted:
            self._planner.requested(target, len(admitted), self._ledger.now)
        if reason and reason.code is Code.NO_CAPACITY and outgoing and not limits.max_unavailable:
            return Reason(
                reason.code, "no room for a replacement beside the old replicas; raise max_unavailable"
            )
        return reason

    def _is_proven(self, start: Start) -> bool:
        return (
            start.state is State.RUNNING
            and abs(self._ledger.now - (start.running_at or 0.0)) >= PROVEN_AFTER_S
        )

    def _is_warm(self, deployment: Deployment, start: Start) -> bool:
        """Whether its machine has the next version, or is not going to get it before this replica leaves."""
        ledger = self._ledger
        version = _target(deployment).version
        if start.machine in ledger.state.holders[version]:
            return True
        fetching = work_on(ledger.reports.get(start.machine or ""), version)
        return not fetching and abs(ledger.now - deployment.updated_at) > WARM_GRACE_S

    def _warm(self, deployment: str, version: str, machines: list[str]) -> None:
        before = self._warming.pop(deployment, None)
        if machines:
            self._warming[deployment] = version, machines
        if before == self._warming.get(deployment):
            return
        for name in dict.fromkeys([before[0] if before else version, version if machines else ""]):
            if name:
                wanted = [each for of, group in self._warming.values() if of == name for each in group]
                self._planner.warm_on(name, wanted)

    def _ended(self, start: Start) -> None:
        ledger = self._ledger
        deployment = ledger.state.deployments.get(start.deployment or "")
        if deployment is None or start.state is not State.FAILED or start.spec != _target(deployment):
            return
        if start.reason is None or start.reason.code in (Code.MACHINE_RESTARTED, Code.MACHINE_SILENT):
            return
        failures = deployment.failures + 1
        replicas = ledger.state.starts_of_deployment[deployment.name].values()
        healthy = sum(other.spec == start.spec and self._is_proven(other) for other in replicas)
        rolling = not deployment.halted and deployment.last_good not in (None, deployment.spec)
        if rolling and failures >= max(HALT_AFTER_FAILURES, healthy / 4):
            message = (
                f"rolled back, as {failures} replicas of {start.spec.version} failed: {start.reason.message}"
            )
            ledger.write(
                replace(
                    deployment,
                    halted=True,
                    failures=0,
                    retry_at=0.0,
                    reason=Reason(Code.BAD_RELEASE, message),
                )
            )
        else:
            # One bad machine among many healthy replicas should not slow the repair of the rest.
            back_off_s = min(MAX_BACK_OFF_S, 0.5 * 2 ** min(failures // (1 + healthy), 10))
            reason = deployment.reason if deployment.halted else start.reason
            ledger.write(
                replace(deployment, failures=failures, retry_at=ledger.now + back_off_s, reason=reason)
            )

    def _changed(self, old: MirroredRecord | None, new: MirroredRecord | None) -> None:
        record = new or old
        if isinstance(record, Start):
            if record.deployment:
                self._due[record.deployment] = None
        elif isinstance(record, Deployment):
            self._due[record.name] = None
        elif isinstance(record, Machine):
            self.touch_machine(record.name)


def _target(deployment: Deployment) -> StartSpec:
    return deployment.last_good if deployment.halted and deployment.last_good else deployment.spec


def _is_spared(deployment: Deployment, start: Start) -> bool:
    """A setting from a backup must not scale down, or roll back, what serves today."""
    return deployment.restored and start.state is not State.QUEUED
