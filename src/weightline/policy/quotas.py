"""How many GPUs each team uses, and how many more replicas its quota lets in.

A start counts from its booking to its end, unless it is preemptible or stands by. A deployment is *granted*
each replica that it gets, and keeps the grant until its count falls. It runs as if its count were what it is
or can be granted. So the quota is asked only when something grows, and never for a roll or a replacement.

After a restore, a team grows only as far as it could if all GPUs that are still `uncounted` were its own.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from heapq import nlargest
from typing import NamedTuple

from weightline.records.deployments import Deployment
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import OVER_QUOTA, Team, owner_of, owners_of, team_of


class Account(NamedTuple):
    team: str
    deployment: str = ""
    preemptible: bool = False


class Quotas:
    """An index over the catalog, so every controller has the same."""

    def __init__(
        self,
        teams: Mapping[str, Team],
        deployments: Mapping[str, Deployment],
        replicas: Mapping[str, Mapping[str, Start]],
        uncounted: Callable[[], int],
    ) -> None:
        self.uncounted = uncounted
        self._teams, self._deployments, self._replicas = teams, deployments, replicas
        self.held: dict[Account, int] = {}
        """The GPUs of the live starts that have a team or a deployment."""
        self._claims: dict[tuple[str, str, int], int] = {}
        """How many of a team's Pods have each DRA claim of so many GPUs."""
        self._charges: dict[str, int] = {}
        self._charged: Counter[str] = Counter()
        """What deployments count for, by deployment and by team, but for those that are `_stale`."""
        self._stale: dict[str, None] = {}

    def start_changed(self, old: Start | None, new: Start | None) -> None:
        is_alike = old and new and old.spec == new.spec and old.standby == new.standby
        if not (is_alike and old and new and old.deployment == new.deployment):
            for start, sign in (old, -1), (new, 1):
                if start and start.owner:
                    for team in owners_of(start.spec, self._teams):
                        self._count(start, team, sign)
                elif start:
                    self._count(start, team_of(start, self._teams), sign)
        if (start := new or old) and start.deployment:
            self.deployment_changed(start.deployment)

    def deployment_changed(self, name: str) -> None:
        if owner_of(name, self._teams):
            self._stale[name] = None
            if name not in self._deployments:
                self._settle()

    def teams_changed(self, starts: Mapping[str, Start]) -> None:
        """A new team takes over what has its prefix."""
        self.held, self._charges, self._charged, self._stale = {}, {}, Counter(), {}
        self._claims.clear()
        for start in starts.values():
            self.start_changed(None, start)
        for name in self._deployments:
            self.deployment_changed(name)

    def _count(self, start: Start, team: str, sign: int) -> None:
        if (team or start.deployment) and not (start.group or start.standby):
            account = Account(team, start.deployment or "", start.spec.preemptible)
            charge = sign * (start.spec.charged_gpus - sum(start.spec.claims.values()))
            for claim, count in start.spec.claims.items():
                pods = self._claims.pop((team, claim, count), 0)
                charge += count * (bool(pods + sign) - bool(pods))
                if pods + sign:
                    self._claims[team, claim, count] = pods + sign
            if gpus := self.held.pop(account, 0) + charge:
                self.held[account] = gpus

    def _settle(self) -> None:
        while self._stale:
            name = self._stale.popitem()[0]
            team, deployment = owner_of(name, self._teams), self._deployments.get(name)
            charge = max(self.held.get(Account(team, name), 0), self._cost(deployment) if deployment else 0)
            self._charged[team] += charge - self._charges.pop(name, 0)
            if charge:
                self._charges[name] = charge

    def used(self, team: str) -> int:
        """The GPUs that count against its quota."""
        self._settle()
        return self.held.get(Account(team), 0) + self._charged[team]

    def shared_gpus(self, team: str, spec: StartSpec) -> int:
        """Those of a Pod's claims for which the team is charged already."""
        return sum(count for claim, count in spec.claims.items() if (team, claim, count) in self._claims)

    def preemptible(self) -> Counter[str]:
        """By team, the GPUs that do not."""
        gpus: Counter[str] = Counter()
        for account, held in self.held.items():
            gpus[account.team] += held * account.preemptible
        return gpus

    def fit(
        self, team: str, spec: StartSpec, count: int, used: int | None = None
    ) -> tuple[int, Reason | None]:
        """How many of so many more replicas the quota lets in, and why not all. `used` is a guest's."""
        quota = self._quota(team, spec)
        if quota is None or count <= 0 or not spec.replica_gpus:
            return count, None
        left = quota - (self.used(team) if used is None else used)
        fitting = max(0, left - self.uncounted()) // spec.replica_gpus
        if fitting >= count:
            return count, None
        if fitting < left // spec.replica_gpus:
            return fitting, _in_doubt(Code.NO_CAPACITY, team, quota)
        message = (
            f"a replica's {_gpus(spec.replica_gpus)} would take the team {team} beyond its quota of {quota}; "
            "stop some of its work, or make this preemptible"
        )
        return fitting, Reason(Code.NO_CAPACITY, message, OVER_QUOTA)

    def is_beyond(self, start: Start) -> bool:
        """Whether a server that is not on record would take its team over its quota."""
        quota = self._quota(team := team_of(start, self._teams), start.spec)
        used = self.used(team)
        if (name := start.deployment or "") in self._charges:
            # It takes the place of a replica that its deployment lacks, or has only queued.
            queued = (s for s in self._replicas.get(name, {}).values() if s.state is State.QUEUED)
            placed = self.held.get(Account(team, name), 0) - sum(s.spec.replica_gpus for s in queued)
            used += max(0, placed) - self._charges[name]
        return quota is not None and bool(start.gpus) and used + len(start.gpus) > quota

    def count_for(self, deployment: Deployment) -> tuple[int, Reason | None]:
        """How many replicas it may run now, and why not its count."""
        if not self.binds(deployment):
            return deployment.replicas, None
        team, granted = owner_of(deployment.name, self._teams), self.granted(deployment)
        widest, lack = _widest(deployment), deployment.replicas - granted
        moving = min(lack, max(0, deployment.canary - granted)) if deployment.canary else lack
        more, reason = self.fit(team, widest, moving)
        if reason or moving == lack:
            return granted + more, reason
        used = self.used(team) + more * widest.replica_gpus
        rest, reason = self.fit(team, deployment.last_good or widest, lack - moving, used)
        return granted + more + rest, reason

    def binds(self, deployment: Deployment) -> bool:
        return self._quota(owner_of(deployment.name, self._teams), deployment.spec) is not None

    def granted(self, deployment: Deployment) -> int:
        """It is granted what it has if no quota has bound it so far, and after a restore what is found."""
        if deployment.restored:
            found = {start.name for start in self._live(deployment)}.difference(deployment.guessed)
            return max(deployment.granted or 0, len(found))
        if deployment.granted is None:
            # A roll, a drain or a failure may have taken some away for now.
            had = 0 if deployment.spec.preemptible or deployment.unknown_since else deployment.standing
            return min(deployment.replicas, max(had, len(self._live(deployment))))
        return deployment.granted

    def grant_after_pass(self, deployment: Deployment, count: int) -> int | None:
        """Replicas for which the fleet had no room take none of the quota."""
        if not self.binds(deployment):
            return None
        return min(count, max(deployment.granted or 0, len(self._live(deployment))))

    def objection(self, changed: Deployment) -> Reason | None:
        """To a change that makes the granted replicas cost more, as they get wider or cease to give way."""
        team = owner_of(changed.name, self._teams)
        quota, used = self._quota(team, changed.spec), self.used(team)
        known, cost = self._deployments.get(changed.name), self._cost(changed)
        if known and known.spec.preemptible:
            widths = (each.spec.replica_gpus for each in self._live(known))
            cost = max(cost, sum(nlargest(self.granted(changed), widths)))
        others = used - self._charges.get(changed.name, 0)
        if quota is None or cost <= max(quota - others - self.uncounted(), self._cost(known) if known else 0):
            return None
        if cost <= quota - others:
            return _in_doubt(Code.CONFLICT, team, quota)
        message = (
            f"its replicas would then count for {_gpus(cost)}, and the team {team} has "
            f"{max(0, quota - others)} of its quota of {quota} left for them; lower `replicas` too"
        )
        return Reason(Code.CONFLICT, message, OVER_QUOTA)

    def _cost(self, deployment: Deployment) -> int:
        if deployment.spec.preemptible:
            return 0
        granted, good = self.granted(deployment), deployment.last_good or deployment.spec
        moving = min(granted, deployment.canary or granted)
        return moving * _widest(deployment).replica_gpus + (granted - moving) * good.replica_gpus

    def _live(self, deployment: Deployment) -> list[Start]:
        return [s for s in self._replicas.get(deployment.name, {}).values() if s.state is not State.STOPPING]

    def _quota(self, team: str, spec: StartSpec) -> int | None:
        return self._teams[team].gpus if team in self._teams and not spec.preemptible else None


def _widest(deployment: Deployment) -> StartSpec:
    """The good release may stand in for any replica."""
    return max(deployment.spec, deployment.last_good or deployment.spec, key=lambda spec: spec.replica_gpus)


def _in_doubt(code: Code, team: str, quota: int) -> Reason:
    message = (
        f"this might take the team {team} beyond its quota of {quota}, since some machines have yet to say "
        "what they run after a restore; wait for the silent ones, or `declare-dead` any that is gone"
    )
    return Reason(code, message, OVER_QUOTA)


def _gpus(count: int) -> str:
    return f"{count} GPU{'s' * (count != 1)}"
