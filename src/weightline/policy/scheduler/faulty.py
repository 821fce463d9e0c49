"""Where starts have failed, and telling a machine or GPU that breaks servers from a broken release."""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from hashlib import blake2b
from itertools import islice, takewhile
from math import comb

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.liveness import some_of
from weightline.records.machines import STRIKES, Machine, Strike, common_models
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

SET_ASIDE_S = 600.0
MAX_RELEASES = 10_000
GPUS_SUSPECT_S = 3_600.0
"""How long a failure ranks a machine's GPUs in place of their links, and waits to be proven."""
PROVEN_STRIKE_S = 86_400.0
LONGEST_LIFE_S = 600.0
"""A server that fails later than this says little of its GPUs."""
WITNESSES_A_FAILURE = 4
"""To prove a strike, a release must have come up once, and so many more times for each other failure."""
LEAST_ODDS = 50
"""One release's failures in a row on a GPU are put down to chance, unless the odds against that are these."""
TOGETHER_S = 1.0
"""Servers that are placed within this time of each other meet the same runtime and services."""
MOST_UNPROVEN = 24
MOST_DOUBTED = 32
"""If more machines have GPUs in doubt, the fault is not theirs."""
MACHINES_A_SWEEP = 100
MOST_NOTICES = 10
SERVER_FAULTS = (Code.SERVER_EXITED, Code.NOT_READY)

Release = str
_NO_FAILURES: Counter[int] = Counter()


@dataclass
class _Record:
    failed_on: dict[str, float] = field(default_factory=dict)
    """When it last did on each machine, the latest last."""
    worked_on: str | None = None
    came_up_at: float = 0.0
    running: dict[str, None] = field(default_factory=dict)
    """Its starts, oldest first."""
    excused_at: float = 0.0
    """When it last ran on GPUs on which it had failed, so that its failures had a cause that has passed."""
    successes: int = 0
    mishaps: int = 0
    """Its failures that were no fault of their GPUs, as a later server has shown."""


class FaultyMachines:
    """A GPU or a machine is set aside after three failures in a row of releases that run elsewhere.

    If one model had a part in all those failures, it may be the one at fault, so no other model loses
    anything: the machine is set aside for that model alone, and the GPU is only named and used last.

    A GPU's strikes are committed, since they gather over hours. A machine's come within moments.
    """

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._releases: dict[Release, _Record] = {}
        self._strikes: dict[str, list[Strike]] = {}
        self._set_aside: dict[str, float] = {}
        """Since when, in working seconds, so that no step of a clock changes how long it lasts."""
        self._struck: dict[str, None] = {}
        """The live machines whose records have strikes, in the order of their next review."""
        self._gpus_aside: dict[str, tuple[int, ...]] = {}
        self._doubted: dict[str, None] = {}
        """Those with a GPU that would be set aside if its strikes were proven."""
        self._places: Counter[Release] = Counter()
        """On how many sets of GPUs each has unproven strikes."""
        self._rejections: dict[str, dict[str, Code]] = {}
        """By queued start: the machines that have turned it away, and what each answered."""
        cache.end_listeners.append(self._ended)
        self._latest: dict[str, tuple[StartSpec, Release]] = {}
        """By version, since working out a release takes longer than all else that a start costs here."""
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
        doubted = self._doubted if len(self._doubted) <= MOST_DOUBTED else ()
        cramped = [name for name in doubted if self._sound_free_gpus(name) < (spec.gpus or 0)]
        record = self._releases.get(_release(spec)) if self._strikes else None
        if record is None or (record.worked_on is None and len(record.failed_on) >= STRIKES):
            return cramped
        return [*record.failed_on, *cramped]

    def _sound_free_gpus(self, name: str) -> int:
        state, failures = self._cache.state, self.failed_gpus(name)
        taken = {gpu for s in state.starts_on[name].values() if not s.is_dispensable for gpu in s.booked_gpus}
        taken |= {gpu for gpu, count in failures.items() if count >= STRIKES}
        return state.machines[name].spec.gpus - len(taken | state.machines[name].closed_gpus)

    def failed_gpus(self, machine: str) -> Counter[int]:
        """GPUs to try last, by their indexes. The first free one would otherwise draw every retry."""
        if machine not in self._struck:
            return _NO_FAILURES
        record = self._cache.state.machines[machine]
        struck, devices = (gpu for strike in record.strikes for gpu in strike.gpus), record.spec.devices
        return Counter(devices.index(gpu) for gpu in struck if gpu in devices)

    def failed(self, start: Start, machine: str, gpus: tuple[int, ...]) -> None:
        """`gpus` are those that may be at fault."""
        (failed_on := self._record(start.spec).failed_on).pop(machine, None)
        failed_on[machine] = self._cache.now
        strikes = self._strikes.setdefault(machine, [])
        models = start.spec.models if start.placed_at else ()  # Before that, it is the disk that fails.
        strikes.append(Strike(gpus, self._cache.now, _release(start.spec), models=models))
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
            blamed = [each for each in strikes if self._works_elsewhere(each.release, name)]
            if len(blamed) < STRIKES or not _blames(machines[name], [each.gpus for each in blamed]):
                continue
            if name in self._set_aside or len(self._set_aside) < most:
                earlier = [machines[name].set_aside_for] if name in self._set_aside else []
                only, until = common_models([*earlier, *(s.models for s in blamed)]), cache.now + SET_ASIDE_S
                del self._strikes[name]
                self._set_aside.pop(name, None)
                cache.write(replace(machines[name], set_aside_until=until, set_aside_for=only))
        for name in list(islice(self._struck, MACHINES_A_SWEEP)):
            self._struck[name] = self._struck.pop(name)
            self._review_gpus(name, max(1, machines_alive * machines[name].spec.gpus // 3))

    def notices(self) -> list[str]:
        gpus = [f"GPU {gpu} of {name}" for name, gpus in self._gpus_aside.items() for gpu in gpus]
        machines = self._cache.state.machines
        groups: dict[str, list[str]] = {}
        for name in self._set_aside:
            only = " or ".join(machines[name].set_aside_for)
            groups.setdefault(f"starts of {only}" if only else "starts", []).append(name)
        closed = [(starts, names, "ten minutes") for starts, names in groups.items()]
        accused = [
            f"GPU {gpu} of {name}"
            for name in self._doubted
            for gpu in machines[name].accused_gpus
            if gpu not in self._gpus_aside.get(name, ())
        ]
        return [
            f"no {starts} go to {some_of(names)} for {period}, since servers that run elsewhere fail there; "
            "see why with `weightline starts`, and end this sooner with `weightline uncordon`"
            for starts, names, period in (*closed[:MOST_NOTICES], ("starts", gpus, "up to a day"))
            if names
        ] + [
            f"one model keeps failing on {some_of(accused)} but runs elsewhere, so starts go there last; "
            "see why with `weightline starts`, and if the hardware is at fault, use `weightline cordon`"
        ] * bool(accused)

    def _review_gpus(self, name: str, most_aside: int) -> None:
        cache = self._cache
        for start in list(cache.state.starts_on[name].values()):
            self._pardon(start)
        machine = cache.state.machines[name]
        strikes = [strike for strike in machine.strikes if self._still_holds(strike)]
        for lapsed in {*machine.strikes} - {*strikes}:
            if (record := self._releases.get(lapsed.release)) and not lapsed.proven:
                record.mishaps += lapsed.at <= record.excused_at
        reviewed = replace(machine, strikes=tuple(strikes))
        proven = (replace(each, proven=each.proven or self._is_proven(each, reviewed)) for each in strikes)
        judged = replace(machine, strikes=tuple(proven))
        if judged != reviewed:
            elsewhere = sum(len(gpus) for other, gpus in self._gpus_aside.items() if other != name)
            reviewed = judged if elsewhere + len(judged.set_aside_gpus) <= most_aside else reviewed
        if reviewed != machine:
            cache.write(reviewed)

    def _still_holds(self, strike: Strike) -> bool:
        age_s, record = abs(self._cache.now - strike.at), self._releases.get(strike.release)
        if strike.proven:
            return age_s < PROVEN_STRIKE_S
        return age_s < GPUS_SUSPECT_S and not (record and strike.at <= record.excused_at)

    def _is_proven(self, strike: Strike, machine: Machine) -> bool:
        """A release's repeated failures count only if one followed the first's proof, and are no chance."""
        same, record = _same_as(strike, machine), self._releases.get(strike.release)
        if len(strike.gpus) >= machine.spec.gpus:
            return False  # The machine's own strikes judge that.
        if strike is same[0]:
            return self._has_witnesses(strike, machine)
        if record is None or not any(each.follows_proof for each in same):
            return False
        # Fisher's exact test: of all ways to deal its outcomes, how many give these GPUs only failures?
        failures = len(same) + WITNESSES_A_FAILURE * record.mishaps + self._places[strike.release] - 1
        return comb(failures + max(0, record.successes), len(same)) >= LEAST_ODDS * comb(failures, len(same))

    def _has_witnesses(self, strike: Strike, machine: Machine) -> bool:
        """Whether its release has come up since, on machines like this one, and far oftener than it fails.

        An older server shows nothing, since a runtime or a service that the release needs may have broken.
        """
        state, record = self._cache.state, self._releases.get(strike.release)
        needed = 1 + WITNESSES_A_FAILURE * (self._places[strike.release] - 1)
        if record is None or len(record.running) < needed:
            return False
        newest = map(state.starts.__getitem__, reversed(record.running))
        later = takewhile(lambda start: (start.running_at or 0.0) >= strike.at - TOGETHER_S, newest)
        hosts = (state.machines.get(each.machine or "") for each in later if self._outlives(each, strike))
        alike = (each for each in hosts if each and _setup(each) == _setup(machine))
        return len(list(islice(alike, needed))) == needed

    def _outlives(self, start: Start, strike: Strike) -> bool:
        is_later = start.running_at is not None and (start.placed_at or 0.0) >= strike.at - TOGETHER_S
        return is_later and self._cache.now - (start.running_at or 0.0) >= 2 * strike.lived_s

    def _pardon(self, start: Start) -> None:
        """Lifts the strikes of the GPUs on which it has shown that a server can run."""
        machine = self._cache.state.machines[start.machine or ""]
        gpus, strikes = _devices(start, machine), list[Strike]()
        for strike in machine.strikes:
            is_pardoned = not gpus.isdisjoint(strike.gpus) and self._outlives(start, strike)
            strikes += without_gpus([strike], gpus) if is_pardoned else [strike]
            if is_pardoned and gpus >= {*strike.gpus} and (record := self._releases.get(strike.release)):
                record.mishaps += 1
                if strike.release == _release(start.spec):
                    record.excused_at = self._cache.now
        if tuple(strikes) != machine.strikes:
            self._cache.write(replace(machine, strikes=tuple(strikes)))

    def _works_elsewhere(self, release: Release, machine: str) -> bool:
        """Or did until that machine died. One that was stopped, as by a roll, may not start any more."""
        record, state = self._releases.get(release), self._cache.state
        if record is None or record.worked_on is None or record.worked_on in (machine, *record.failed_on):
            return False
        if (
            sum(at > record.came_up_at for at in islice(reversed(record.failed_on.values()), STRIKES))
            == STRIKES
        ):
            return False  # It may have broken since, as with its runtime.
        if record.mishaps * WITNESSES_A_FAILURE > record.successes:
            return False
        witness = state.machines.get(record.worked_on)
        there = state.starts_on.get(record.worked_on, {}).values()
        runs = any(start.state is State.RUNNING and _release(start.spec) == release for start in there)
        return runs or witness is None or witness.dead

    def _record(self, spec: StartSpec) -> _Record:
        known, release = self._latest.get(spec.version, (None, ""))
        if known != spec:
            if len(self._latest) >= MAX_RELEASES:
                self._latest.clear()
            self._latest[spec.version] = spec, (release := _release(spec))
        record = self._releases.pop(release) if release in self._releases else _Record()
        self._releases[release] = record
        if len(self._releases) > MAX_RELEASES:
            del self._releases[next(iter(self._releases))]
        return record

    def _ended(self, start: Start) -> None:
        cache, machine = self._cache, self._cache.state.machines.get(start.machine or "")
        if not (machine and start.placed_at and (gpus := _devices(start, machine))):
            return
        if not (start.reason and start.reason.code in SERVER_FAULTS):
            if machine.strikes and start.state is State.STOPPED:
                self._pardon(start)
            return
        lived_s = max(0.0, cache.now - (start.running_at or cache.now))
        was_changed = start.running_at and (start.reload or cache.state.bindings_on.get(start.name))
        is_blurred = was_changed or start.member or start.incarnation != machine.incarnation
        is_telling = not is_blurred and lived_s < LONGEST_LIFE_S
        release = _release(start.spec) if is_telling else ""
        at = start.placed_at if is_telling else cache.now
        new = Strike(tuple(sorted(gpus)), at, release, min(lived_s, LONGEST_LIFE_S), models=start.spec.models)
        new = replace(new, follows_proof=any(each.proven for each in _same_as(new, machine)))
        self._record(start.spec).successes -= bool(is_telling and start.running_at)
        accused = machine.accused_gpus
        if all(gpu in accused and common_models([*accused[gpu], new.models]) for gpu in gpus):
            return  # It is no news, and such a GPU stays in use, so its strikes would have no end.
        strikes = sorted((*machine.strikes, new), key=lambda each: not each.proven)
        proven = sum(each.proven for each in strikes)
        cache.write(replace(machine, strikes=(*strikes[:proven], *strikes[proven:][-MOST_UNPROVEN:])))

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        if self._rejections and old and not (new and new.state is State.QUEUED):
            self._rejections.pop(old.name, None)
        is_running = new is not None and new.state is State.RUNNING
        if old and old.state is State.RUNNING and not (new and is_running and new.spec == old.spec):
            self._record(old.spec).running.pop(old.name, None)
        if new and is_running and new.machine:
            record = self._record(new.spec)
            record.successes += new.name not in record.running
            record.running[new.name], record.came_up_at = None, max(record.came_up_at, new.running_at or 0.0)
            record.worked_on = new.machine
            if new.machine in record.failed_on:
                # It works where it did not, so its other failures may also have had a cause that has passed.
                del record.failed_on[new.machine]
                release = _release(new.spec)
                for strikes in self._strikes.values():
                    strikes[:] = (each for each in strikes if each.release != release)
            self._strikes.pop(new.machine, None)

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        if new and new.set_aside_until and not new.dead:
            self._set_aside.setdefault(new.name, self._cache.working_s)
        elif old:
            self._set_aside.pop(old.name, None)
            if not new or new.dead:
                self._strikes.pop(old.name, None)
        if old and old.name in self._struck:
            self._places -= _places(old)
            for index in (self._struck, self._gpus_aside, self._doubted):
                index.pop(old.name, None)
        if new and new.strikes and not new.dead:
            self._places += _places(new)
            self._struck[new.name] = None
            if aside := new.set_aside_gpus:
                self._gpus_aside[new.name] = aside
            if any(
                n >= STRIKES and gpu not in new.closed_gpus for gpu, n in self.failed_gpus(new.name).items()
            ):
                self._doubted[new.name] = None


def without_gpus(strikes: Iterable[Strike], gpus: Collection[int]) -> tuple[Strike, ...]:
    rest = (replace(each, gpus=tuple(gpu for gpu in each.gpus if gpu not in gpus)) for each in strikes)
    return tuple(each for each in rest if each.gpus)


def _same_as(strike: Strike, machine: Machine) -> list[Strike]:
    """Those of its release on any of its GPUs."""
    return [
        each for each in machine.strikes if each.release == strike.release and {*each.gpus} & {*strike.gpus}
    ]


def _blames(machine: Machine, failures: list[tuple[int, ...]]) -> bool:
    """Whether one or two bad GPUs could not explain them all."""
    if not 0 < min(map(len, failures)) < machine.spec.gpus:
        return True
    is_wide = len({*failures}) >= STRIKES or len(set[int]().union(*failures)) == machine.spec.gpus
    return is_wide and not set(failures[0]).intersection(*failures)


def _devices(start: Start, machine: Machine) -> set[int]:
    return {machine.spec.devices[gpu] for gpu in start.gpus if gpu < machine.spec.gpus}


def _places(machine: Machine) -> Counter[Release]:
    unproven = {(each.release, each.gpus) for each in machine.strikes if each.release and not each.proven}
    return Counter(release for release, _ in unproven)


def _setup(machine: Machine) -> object:
    """A release may be too large for one kind of machine, or need another's runtime."""
    return machine.spec.labels, machine.spec.runtime_digests, machine.spec.default_runtime


def _release(spec: StartSpec) -> Release:
    parts = spec.whole.versions, spec.runtime, spec.gpus, spec.machines or 1, sorted(spec.params.items())
    return blake2b(repr((*parts, spec.team)).encode(), digest_size=8).hexdigest()
