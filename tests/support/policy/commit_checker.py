"""The invariants that every commit must keep, whichever test drives the scheduler."""

from collections.abc import Collection, Sequence

from weightline.policy.state import CatalogState
from weightline.records.catalog import Change
from weightline.records.machines import Machine, Reprieve
from weightline.records.manifests import Manifest
from weightline.records.starts import EndedStart, Start, State
from weightline.records.versions import Version

_ORDER = list(State)


def _may_drain(machine: Machine, server: str) -> bool:
    """An operator may give a machine up before a new leader knows whether it is heard."""
    reprieve = machine.reprieves.get(server)
    return reprieve is Reprieve.DRAIN or (reprieve is not None and machine.dead_by_operator)


class CommitChecker:
    """Applies commits to a catalog of its own, and fails on the first that breaks an invariant."""

    def __init__(self) -> None:
        self.state = CatalogState()
        self.ended: dict[str, Start] = {}
        self.placed_on: dict[str, str] = {}
        self._first_manifests: dict[str, Manifest] = {}

    def committed(self, changes: Sequence[Change]) -> None:
        machines = self.state.machines
        booked = [each for each in changes if isinstance(each, Start) and each.machine in machines]
        before = [(s, self.state.starts.get(s.name), machines[s.machine].closed_gpus) for s in booked]
        failed = {each.machine for each in booked if self.state.store_failure(each.machine)}
        for change in changes:
            old, new = self.state.apply(change)
            if isinstance(new, Start):
                self.check_start(old, new)
            elif isinstance(change, EndedStart):
                self.check_end(change.start)
            elif isinstance(new, Version) and old:
                self.check_version(old, new)
        for start, old, closed in before:
            self.check_hardware(old, start, closed, start.machine in failed)
        for machine, starts in self.state.starts_on.items():
            gpus = [gpu for start in starts.values() for gpu in start.gpus]
            assert len(gpus) == len(set(gpus)), f"a GPU of {machine} is booked twice"
            self.check_giving_way(starts.values())
        for name in {*self.state.members, *(each.name for each in changes if getattr(each, "group", None))}:
            self.check_group(name, self.state.starts.get(name), self.state.members.get(name, {}))

    def check_hardware(self, old: Start | None, new: Start, closed: frozenset[int], had_failed: bool) -> None:
        """Nothing is booked, placed or activated on what was out of service before and after the commit."""
        if new.machine not in self.state.machines or new.owner:
            return
        is_booked = new.state is State.QUEUED and not (old and old.attempt == new.attempt)
        is_placed = old and old.state is State.QUEUED and new.state is State.PLACED
        is_activated = old and old.standby and not new.standby and new.activated_at != old.activated_at
        closed &= self.state.machines[new.machine].closed_gpus
        if is_booked or is_placed or is_activated:
            assert closed.isdisjoint(new.booked_gpus), f"{new.name} got a GPU that is out of service"
        if is_booked and had_failed:
            assert not self.state.store_failure(new.machine), f"{new.name} was sent to a failed store"

    def check_giving_way(self, starts: Collection[Start]) -> None:
        """A standby awaits no GPUs, and is stopped by the commit in which another start awaits its own."""
        awaited = {gpu for start in starts for gpu in start.awaited_gpus}
        for standby in (start for start in starts if start.standby):
            assert not standby.awaited_gpus, f"the standby {standby.name} waits for others' GPUs"
            is_killed = standby.state is State.STOPPING and standby.stop_at is None
            assert is_killed or awaited.isdisjoint(standby.gpus), f"a start waits behind {standby.name}"

    def check_group(self, name: str, replica: Start | None, members: dict[int, Start]) -> None:
        assert members, f"{name} has outlived its members"
        if replica is None or len(members) < replica.spec.machines:
            stopped = all(each.state is State.STOPPING and not each.stop_at for each in members.values())
            awaited = replica and replica.group.adopted and replica.state is State.PLACED
            # Its other servers are lost, but have been left to drain as well.
            drains = replica and all(
                members[rank].stop_at
                if rank in members
                else _may_drain(self.state.machines[machine], f"{replica.server_id}-r{rank}")
                for rank, machine in enumerate(() if stopped or awaited else replica.machines)
            )
            assert stopped or awaited or drains, f"a part of {name} is left holding GPUs"
            assert awaited or not replica or replica.state is State.STOPPING, f"a part of {name} is offered"
        else:
            assert {each.state for each in members.values()} == {replica.state}, f"{name} is not of one state"
            roles = {(each.standby, each.stands_down) for each in (replica, *members.values())}
            assert len(roles) == 1 or replica.state is State.STOPPING, f"a part of {name} stands by"
            assert replica.reason or not any(each.reason for each in members.values()) or replica.group.fate
        machines = [each.machine for each in members.values() if each.machine]
        assert len(set(machines)) == len(machines), f"two members of {name} share a machine"

    def check_version(self, old: Version, new: Version) -> None:
        """A purged version may lose its manifest, but can only ever get the first one back."""
        first = self._first_manifests.setdefault(old.name, old.manifest)
        emptied = new.purged and not new.manifest.files
        assert emptied or new.manifest == first, f"{new.name} changed its bytes"

    def check_start(self, old: Start | None, new: Start) -> None:
        assert new.name not in self.ended, f"{new.name} came back from its end"
        assert not old or _ORDER.index(new.state) >= _ORDER.index(old.state), f"{new.name} went backwards"
        if old and old.standby and not new.standby:
            assert not old.yields_to and old.state is not State.STOPPING, f"{new.name} was to give way"
        assert new.has_turn or not new.is_loading, f"{new.name} loads out of turn"
        is_offered = new.state is State.RUNNING and new.reason is None
        assert not (is_offered and new.has_turn), f"{new.name} is offered during its turn to reload"
        assert not (is_offered and new.stands_aside), f"the standby {new.name} is offered"
        assert not (new.standby and new.stands_down), f"{new.name} may be killed while it drains"
        if new.state is not State.QUEUED:
            first = self.placed_on.setdefault(new.name, new.machine)
            assert first == new.machine, f"{new.name} moved once placed"

    def check_end(self, start: Start) -> None:
        assert start.name not in self.ended, f"{start.name} ended twice"
        assert start.reason or start.state is State.STOPPED, f"{start.name} is {start.state} with no reason"
        self.ended[start.name] = start
