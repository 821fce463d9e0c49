"""How many starts are queued or at other sites, and which machines have as many as their orders can carry."""

from collections import defaultdict

from msgspec import msgpack

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.shares import Shares
from weightline.records.anywhere import RemoteStart
from weightline.records.limits import (
    MAX_MACHINE_START_BYTES,
    MAX_QUEUED_A_MACHINE,
    MAX_QUEUED_STARTS,
    MAX_REPLICAS,
)
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import claimant, claimant_of

_BYTES_BESIDE_SPEC = 500
_QUEUED = State.QUEUED
_DEPLOYMENTS = "/"
"""Deployments of no team share the queue like one team, since they take each place as soon as it is free."""


class Load:
    """Nothing else bounds starts that need no GPU."""

    def __init__(self, cache: SchedulerCache, planner: Planner) -> None:
        self._teams, self._machines, self._planner = cache.state.teams, cache.state.machines, planner
        self._queued, self._remote = Shares(), Shares()
        self._holders: dict[str, str] = {}
        """For whom each queued start counts. A team may be made while it waits."""
        self._bytes: defaultdict[str, Shares] = defaultdict(Shares)
        self._crowded: dict[str, set[str]] = {}
        """By machine, the teams for which it has no room. An empty name stands for everybody."""
        cache.listen(Start, self._changed)
        cache.listen(RemoteStart, self._remote_changed)

    def refusal(self, spec: StartSpec, more: int, deployment: str | None = None) -> Reason | None:
        holder, most = self._holder(spec, deployment), MAX_QUEUED_A_MACHINE * len(self._machines)
        if holder and (held := self._queued.held[holder]) and held + more > max(most, MAX_REPLICAS):
            message = f"{_whose(holder)} share of the queued starts that the machines can take"
            return Reason(Code.OVERLOADED, message)
        return _refusal(self._queued, holder, more, "queued starts")

    def refusal_elsewhere(self, spec: StartSpec, more: int) -> Reason | None:
        return _refusal(self._remote, self._holder(spec, None), more, "live starts at other sites")

    def _holder(self, spec: StartSpec, deployment: str | None) -> str:
        if spec.team or (self._teams and claimant(spec, deployment) in self._teams):
            return claimant(spec, deployment)
        return _DEPLOYMENTS if deployment else ""

    def _remote_changed(self, old: RemoteStart | None, new: RemoteStart | None) -> None:
        for remote, sign in (old, -1), (new, 1):
            if remote:
                self._remote.add(claimant_of(remote.start), sign)

    def _changed(self, old: Start | None, new: Start | None) -> None:
        """Standbys take nobody's share. The planner bounds how many a machine has."""
        old, new = (None if old and old.standby else old), (None if new and new.standby else new)
        if old and old.state is _QUEUED and not old.group:
            self._queued.add(self._holders.pop(old.name), -1)
        if new and new.state is _QUEUED and not new.group:
            self._holders[new.name] = holder = self._holder(new.spec, new.deployment)
            self._queued.add(holder, 1)
        if old and new and old.machine == new.machine and old.spec == new.spec:
            return
        for start, sign in (old, -1), (new, 1):
            if start and start.machine:
                size = _BYTES_BESIDE_SPEC + len(msgpack.encode(start.spec))
                self._add(start.machine, claimant_of(start), sign * size)

    def _add(self, machine: str, holder: str, size: int) -> None:
        shares = self._bytes[machine]
        shares.add(holder, size)
        if 2 * shares.total >= MAX_MACHINE_START_BYTES or machine in self._crowded:
            teams = ("", *filter(self._teams.__contains__, shares.held))
            crowded = {team for team in teams if not shares.has_room(MAX_MACHINE_START_BYTES, team)}
            for team in crowded ^ self._crowded.pop(machine, set()):
                self._planner.set_crowded(machine, team, team in crowded)
            if crowded:
                self._crowded[machine] = crowded
        if not shares.total:
            del self._bytes[machine]


def _refusal(shares: Shares, holder: str, more: int, what: str) -> Reason | None:
    if shares.has_room(MAX_QUEUED_STARTS, holder, more):
        return None
    if not shares.has_room(MAX_QUEUED_STARTS, "", more):
        return Reason(Code.OVERLOADED, f"the limit of {MAX_QUEUED_STARTS} {what} is reached")
    return Reason(Code.OVERLOADED, f"{_whose(holder)} share of the limit of {MAX_QUEUED_STARTS} {what}")


def _whose(holder: str) -> str:
    return "deployments have their" if holder == _DEPLOYMENTS else f"the team {holder} has its"
