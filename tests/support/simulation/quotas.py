"""Two teams that ask for more than their quotas, while those change, machines fail and leaders follow.

The agents are scripted. The judge counts GPUs from the committed starts, and never asks the quotas' index.
"""

from collections import Counter
from random import Random

from tests.support.policy.queueing import QueueFleet
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.starts import Start, State
from weightline.records.teams import OVER_QUOTA, claimant_of

TEAMS = ("x", "y")
STORM_S = 150


class JudgedFleet(QueueFleet):
    """It has room for both quotas and for every surge, so that only a quota holds anything back."""

    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        super().__init__(24, 4, 2)

    def counted(self, team: str) -> list[Start]:
        starts = self.catalog.starts.values()
        return [s for s in starts if claimant_of(s) == team and not (s.member or s.spec.preemptible)]

    def replicas(self, name: str) -> list[Start]:
        return [s for s in self.catalog.starts_of_deployment[name].values() if s.state is not State.STOPPING]

    def least_use(self, team: str) -> int:
        """Leaves out what is stopping, and the widest of a deployment's replicas beyond its grant."""
        staying = [s for s in self.counted(team) if s.state is not State.STOPPING]
        gpus = sum(start.spec.replica_gpus for start in staying if not start.deployment)
        for name, deployment in self.catalog.deployments.items():
            widths = sorted(start.spec.replica_gpus for start in staying if start.deployment == name)
            gpus += sum(widths[: deployment.granted])
        return gpus

    def commit(self) -> list[Change]:
        starts, deployments = set(self.catalog.starts), dict(self.catalog.deployments)
        changes = super().commit()
        for team in self.catalog.teams.values():
            grown = any(s.name not in starts and not s.deployment for s in self.counted(team.name))
            for name, deployment in self.catalog.deployments.items():
                if name.startswith(team.name) and team.gpus is not None and not deployment.spec.preemptible:
                    was, granted = deployments.get(name), deployment.granted
                    before = was.granted if was else 0
                    assert granted >= min(before or 0, deployment.replicas), f"{name} lost its grant"
                    grown |= granted > 0 and was.spec.preemptible if before is None else granted > before
                    heard = [s for s in self.replicas(name) if self.silent.isdisjoint(s.machines)]
                    if any(start.name not in starts for start in heard):
                        assert len(heard) <= granted + deployment.limits.max_surge, (
                            f"{name} outgrew its grant"
                        )
            if grown and team.gpus is not None:
                self.counts["grown"] += 1
                assert self.least_use(team.name) <= team.gpus, f"{team.name} grew beyond its quota"
        return changes


class Sharing:
    def __init__(self, seed: int) -> None:
        self.rng, self.fleet = Random(seed), JudgedFleet()
        self.fleet.fetch_s = self.rng.choice([0, 2])
        self.fleet.publish(*(f"{team}/m:{tag}" for team in TEAMS for tag in range(4)))

    def play(self) -> Counter[str]:
        fleet, rng = self.fleet, self.rng
        events = [self._set_quota, self._start, self._stop, self._fault, self._fault, *[self._deploy] * 4]
        while fleet.elapsed_s < STORM_S:
            rng.choice(events)(rng.choice(TEAMS))
            fleet.run(rng.choice([0, 0.25, 1, 8]))
            self._check_index()
        self._calm()
        return fleet.counts

    def _set_quota(self, team: str) -> None:
        self.fleet.submit(commands.SetTeam(team, self.rng.choice([0, 2, 4, 5, 8, 8, None])))

    def _shape(self) -> dict[str, object]:
        choice = self.rng.choice
        return {
            "gpus": choice([1, 1, 2]),
            "machines": choice([1, 1, 2]),
            "preemptible": self.rng.random() < 0.2,
        }

    def _start(self, team: str) -> None:
        starts = self.fleet.ask(f"{team}/m:0", self.rng.randint(1, 2), **self._shape())
        self.fleet.counts["refused"] += sum(bool(s.reason and s.reason.cause == OVER_QUOTA) for s in starts)

    def _stop(self, team: str) -> None:
        starts = self.fleet.catalog.starts.values()
        self.fleet.stop(*[s for s in starts if claimant_of(s) == team and self.rng.random() < 0.4])

    def _deploy(self, team: str) -> None:
        fleet, rng, name = self.fleet, self.rng, f"{team}/d{self.rng.randrange(2)}"
        changes: dict[str, object] = {"replicas": rng.randint(0, 3)}
        if name not in fleet.catalog.deployments or rng.random() < 0.5:
            surge, dip = rng.choice([(1, 0), (2, 0), (0, 1)])
            changes |= {"version": f"{team}/m:{rng.randrange(3)}", "max_surge": surge, "max_unavailable": dip}
            changes |= {"canary": rng.choice([None, None, None, 1]), **self._shape()}
        command = commands.ChangeDeployment(name, DeploymentChanges(**changes), create=True)
        refusal = fleet.submit(commands.DeleteDeployment(name) if rng.random() < 0.1 else command).refusal
        fleet.counts["objections"] += bool(refusal and refusal.cause == OVER_QUOTA)

    def _fault(self, team: str) -> None:
        fleet, rng = self.fleet, self.rng
        machine = rng.choice([name for start in fleet.counted(team) for name in start.machines] or ["m0"])
        if (kind := rng.random()) < 0.3:
            fleet.fail_over()
        elif kind < 0.5:
            fleet.submit(commands.SetDuty((machine,), Duty.DRAINING))
        elif fleet.silent:
            rng.choice([fleet.restore, fleet.reboot])(*fleet.silent)
        else:
            fleet.silence(machine)

    def _check_index(self) -> None:
        catalog, loaded = self.fleet.catalog, CatalogState()
        records = [*catalog.starts.values(), *catalog.deployments.values(), *catalog.teams.values()]
        for record in self.rng.sample(records, len(records)):
            loaded.apply(record)
        for team in catalog.teams:
            uses = {state.quotas.used(team) for state in (catalog, loaded, self.fleet.scheduler.state)}
            assert len(uses) == 1, f"the controllers disagree about {team}: {uses}"

    def _calm(self) -> None:
        """Every roll ends, and no deployment lacks a replica that its quota has room for."""
        fleet, catalog = self.fleet, self.fleet.catalog
        for name in list(fleet.silent):
            fleet.restore(name)
        fleet.submit(commands.SetDuty(tuple(catalog.machines), Duty.ACTIVE))
        fleet.stop(*[start for start in catalog.starts.values() if not start.deployment])
        for name, known in list(catalog.deployments.items()):
            spec = min(known.spec, known.last_good or known.spec, key=lambda each: each.replica_gpus)
            changes = DeploymentChanges(f"{name[0]}/m:3", gpus=spec.gpus, machines=spec.machines)
            assert fleet.submit(commands.ChangeDeployment(name, changes)).refusal is None
        fleet.run(90)
        for name, deployment in catalog.deployments.items():
            serving = fleet.serving(name)
            assert [s.spec for s in fleet.replicas(name)] == [deployment.spec] * len(serving), "a roll stuck"
            assert len(serving) >= (deployment.granted or 0), f"{name} lacks a granted replica"
            if len(serving) < deployment.replicas:
                fleet.counts["capped"] += 1
                used = sum(start.spec.replica_gpus for start in fleet.counted(name[0]))
                assert used + deployment.spec.replica_gpus > catalog.teams[name[0]].gpus, "quota lies unused"
                assert deployment.reason.cause == OVER_QUOTA


def simulate_quotas(seed: int) -> Counter[str]:
    try:
        return Sharing(seed).play()
    except Exception as error:
        error.add_note(f"python -m tests.simulation --quotas --first {seed} --seeds 1")
        raise
