"""Where starts have failed, and telling a machine that breaks servers from a release that breaks anywhere."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.machines import Machine
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

STRIKES = 3
SET_ASIDE_S = 600.0
MAX_RELEASES = 10_000
GPUS_SUSPECT_S = 3_600.0
"""How long after a machine's last failure its GPUs are ranked by their failures, and not by their links."""
SERVER_FAULTS = (Code.SERVER_EXITED, Code.NOT_READY)

Release = tuple[tuple[str, ...], str | None, int | None, int, tuple[tuple[str, str], ...]]
_NO_FAILURES: Counter[int] = Counter()


@dataclass
class _Record:
    failed_on: dict[str, None] = field(default_factory=dict)
    worked_on: str | None = None


class FaultyMachines:
    """A machine is set aside after three failures in a row of releases that run on another machine."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._releases: dict[Release, _Record] = {}
        self._strikes: dict[str, list[Release]] = {}
        self._set_aside: dict[str, float] = {}
        """Since when, in working seconds, so that no step of a clock changes how long it lasts."""
        self._failed_gpus: dict[str, tuple[float, Counter[int]]] = {}
        """By machine: when a server last failed there, and how many have failed on each GPU."""
        self._rejections: dict[str, dict[str, Code]] = {}
        """By queued start: the machines that have turned it away, and what each answered."""
        cache.end_listeners.append(self._ended)
        self._latest: tuple[StartSpec, _Record] | None = None
        cache.listen(Start, self._start_changed)
        cache.listen(Machine, self._machine_changed)

    def shunned_by(self, start: Start) -> list[str]:
        """Where it, its release or its deployment has failed. It does not move there just to gain time."""
        known = self._cache.state.deployments.get(start.deployment or "")
        of_roll = (*known.failed_on, *known.unsound) if known and start.spec.whole == known.spec else ()
        return [*self.rejected_by(start), *self.suspects(start.spec), *of_roll]

    def rejections(self, start: Start) -> dict[str, Code]:
        return self._rejections.setdefault(start.name, {})

    def rejected_by(self, start: Start) -> list[str]:
        """The machines that have turned away any member of its replica."""
        members = self._cache.state.fellows(start) if self._rejections else ()
        return [machine for member in members for machine in self._rejections.get(member.name, ())]

    def suspects(self, spec: StartSpec) -> Collection[str]:
        """Machines to try last. A faulty one has a warm copy and free GPUs, so it would draw every start."""
        record = self._releases.get(_release(spec)) if self._strikes else None
        if record is None or (record.worked_on is None and len(record.failed_on) >= STRIKES):
            return ()
        return record.failed_on

    def failed_gpus(self, machine: str) -> Counter[int]:
        """GPUs to try last. The first free one would otherwise draw every retry."""
        at_s, failures = self._failed_gpus.get(machine) or (0.0, _NO_FAILURES)
        return failures if self._cache.working_s - at_s < GPUS_SUSPECT_S else _NO_FAILURES

    def failed(self, start: Start, machine: str) -> None:
        self._record(start.spec).failed_on[machine] = None
        strikes = self._strikes.setdefault(machine, [])
        strikes.append(_release(start.spec))
        del strikes[: -4 * STRIKES]

    def sweep(self, machines_alive: int) -> None:
        cache = self._cache
        machines = cache.state.machines
        for name in [
            name for name, since in self._set_aside.items() if cache.working_s - since >= SET_ASIDE_S
        ]:
            cache.write(replace(machines[name], set_aside_until=0.0))
        # However the evidence looks, most of the fleet stays in use. It may have shrunk since the last sweep.
        most = max(1, machines_alive // 3)
        for name in list(self._set_aside)[:-most]:
            cache.write(replace(machines[name], set_aside_until=0.0))
        for name, strikes in list(self._strikes.items()):
            blamed = sum(self._works_elsewhere(release, name) for release in strikes)
            if blamed >= STRIKES and len(self._set_aside) < most:
                del self._strikes[name]
                cache.write(replace(machines[name], set_aside_until=cache.now + SET_ASIDE_S))

    def notices(self) -> list[str]:
        if not (names := sorted(self._set_aside)):
            return []
        named = ", ".join(names[:10]) + (" and more" if names[10:] else "")
        return [
            f"no starts go to {named} for ten minutes, since servers that run elsewhere fail there; "
            "see why with `weightline starts`, and end this sooner with `weightline uncordon`"
        ]

    def _works_elsewhere(self, release: Release, machine: str) -> bool:
        """Or did until that machine died. One that was stopped, as by a roll, may not start any more."""
        record, state = self._releases.get(release), self._cache.state
        if record is None or record.worked_on is None or record.worked_on in (machine, *record.failed_on):
            return False
        witness = state.machines.get(record.worked_on)
        there = state.starts_on.get(record.worked_on, {}).values()
        runs = any(start.state is State.RUNNING and _release(start.spec) == release for start in there)
        return runs or witness is None or witness.dead

    def _record(self, spec: StartSpec) -> _Record:
        if self._latest and self._latest[0] == spec:
            return self._latest[1]
        release = _release(spec)
        record = self._releases.pop(release) if release in self._releases else _Record()
        self._releases[release], self._latest = record, (spec, record)
        if len(self._releases) > MAX_RELEASES:
            del self._releases[next(iter(self._releases))]
        return record

    def _ended(self, start: Start) -> None:
        if start.machine and start.placed_at and start.reason and start.reason.code in SERVER_FAULTS:
            failures = self.failed_gpus(start.machine) + Counter(start.gpus)
            self._failed_gpus[start.machine] = self._cache.working_s, failures

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        if self._rejections and old and not (new and new.state is State.QUEUED):
            self._rejections.pop(old.name, None)
        if new and new.state is State.RUNNING and new.machine:
            record = self._record(new.spec)
            record.worked_on = new.machine
            if new.machine in record.failed_on:
                # It works where it did not, so its other failures may also have had a cause that has passed.
                del record.failed_on[new.machine]
                release = _release(new.spec)
                for strikes in self._strikes.values():
                    strikes[:] = (each for each in strikes if each != release)
            self._strikes.pop(new.machine, None)

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        if new and new.set_aside_until and not new.dead:
            self._set_aside.setdefault(new.name, self._cache.working_s)
        elif old:
            self._set_aside.pop(old.name, None)
            if not new or new.dead:
                self._strikes.pop(old.name, None)
                self._failed_gpus.pop(old.name, None)


def _release(spec: StartSpec) -> Release:
    params = tuple(sorted(spec.params.items()))
    return spec.whole.versions, spec.runtime, spec.gpus, spec.machines or 1, params
