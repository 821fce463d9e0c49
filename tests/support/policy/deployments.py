"""A deployment called `chat` on a scripted fleet, and things that happen to it."""

from collections.abc import Callable

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State

LOAD_S = 10


def deployed(machines: int, replicas: int, gpus: int = 1, width: int = 1, **limits: float) -> Fleet:
    fleet = Fleet(machines, gpus)
    fleet.publish("a:1", "a:2", "a:3", "other:1")
    rival(fleet, 0)
    fleet.scale(StartSpec("a:1", width), replicas, **limits)
    fleet.run(5)
    return fleet


def rolled(machines: int, replicas: int, gpus: int, **limits: float) -> tuple[Fleet, list[str]]:
    """It has just come to run a:2. Also returns the machines, those with replicas first."""
    fleet = deployed(machines, replicas, gpus=gpus, drain_s=0, **limits)
    change(fleet, version="a:2")
    fleet.run(8 * replicas)
    assert chat(fleet).last_good == chat(fleet).spec
    fleet.loads = lambda start: fleet.age_s(start) < LOAD_S
    hosts = sorted(start.machine for start in fleet.running())
    return fleet, list(dict.fromkeys([*hosts, *fleet.catalog.machines]))


def rival(fleet: Fleet, replicas: int, version: str = "other:1", width: int = 1) -> None:
    fleet.submit(commands.SetDeployment("batch", StartSpec(version, width), replicas, RollLimits(0, 1)))


def chat(fleet: Fleet) -> Deployment:
    return fleet.catalog.deployments["chat"]


def change(fleet: Fleet, **changes: object) -> None:
    assert fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(**changes))).refusal is None


def move(fleet: Fleet, how: str) -> Reason | None:
    """Asks for a `rollback` or a `promote`, and returns the refusal."""
    return fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move=how)).refusal


def crash(fleet: Fleet, *starts: Start) -> None:
    fleet.breaks = lambda start: start.name in {each.name for each in starts}


def end_servers(fleet: Fleet, lives_s: dict[str, float], of_release_s: float = 1e9) -> None:
    """From now on, a ready server ends after its machine's time, or that of a:2."""
    began_s = fleet.elapsed_s
    fleet.breaks = lambda start: (
        start.state is State.RUNNING
        and min(fleet.age_s(start) - LOAD_S, fleet.elapsed_s - began_s)
        > min(lives_s.get(start.machine, 1e9), of_release_s if start.spec.version == "a:2" else 1e9)
    )


def run_until(fleet: Fleet, is_done: Callable[[], object], within_s: float = 600) -> None:
    deadline_s = fleet.elapsed_s + within_s
    while not is_done():
        assert fleet.elapsed_s < deadline_s
        fleet.run(0.25)


def versions(fleet: Fleet) -> list[str]:
    """Of the replicas that run."""
    return sorted(start.spec.version for start in fleet.running() if start.deployment == "chat")


def restored() -> tuple[Fleet, str]:
    """The backup's replica has ended long ago. Also returns the machine that has yet to report."""
    fleet = deployed(2, 1)
    (gone,) = fleet.running()
    (late,) = fleet.catalog.machines.keys() - {gone.machine}
    fleet.catalog.apply(chat(fleet).as_restored(fleet.now))
    fleet.silence(late)
    fleet.fail_over()
    crash(fleet, gone)
    return fleet, late
