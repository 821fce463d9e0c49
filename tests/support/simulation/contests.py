"""One seeded roll on a full fleet, beside a deployment of small replicas that takes every GPU that it can.

The rival's replicas stop and crash meanwhile, so room comes and goes. The roll must end with its whole count.
"""

from collections import Counter
from random import Random

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges, RollLimits
from weightline.records.starts import Start, StartSpec, State


def simulate_contest(seed: int, controls: bool = False) -> Counter[str]:
    rng = Random(seed)
    gpus, machines = rng.choice([1, 2, 4, 4]), rng.randint(1, 3)
    width = rng.randint(1, min(2, gpus))
    count = rng.randint(1, min(3, machines * gpus // width))
    fleet = Fleet(machines, gpus)
    fleet.publish("a:1", "a:2", "a:3", "other:1")

    def want(rivals: int) -> None:
        fleet.submit(commands.SetDeployment("batch", StartSpec("other:1"), rivals, RollLimits()))

    def roll(version: str) -> None:
        more = {"canary": rng.choice([None, 1]), "min_ready_s": rng.choice([0, 6])} if controls else {}
        fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(version, gpus=width, **more)))

    want(0)
    fleet.scale(
        StartSpec("a:1", width),
        count,
        max_surge=rng.randint(0, 1),
        max_unavailable=1,
        drain_s=rng.choice([0, 2]),
    )
    fleet.run(5)
    want(50)
    fleet.run(5)
    failures, load_s = rng.choice([0, 0, 1, 2, 9]), rng.choice([0, 3])
    failed: set[str] = set()
    crashed: set[str] = set()

    def breaks(start: Start) -> bool:
        if start.spec.version in ("a:2", "a:3") and start.state is State.PLACED and len(failed) < failures:
            failed.add(start.name)
        return start.name in failed | crashed

    fleet.breaks, fleet.loads = breaks, lambda start: fleet.age_s(start) < load_s
    roll("a:2")
    for _ in range(rng.randint(0, 8)):
        fleet.run(rng.choice([0.25, 0.25, 0.5, 1, 2, 3]))
        rivals = [start.name for start in fleet.running("other:1")]
        one = tuple(rng.sample(rivals, min(1, len(rivals))))
        match rng.choice(["failover", "roll", "stop", "crash", "crash", *["promote", "rollback"] * controls]):
            case "failover":
                fleet.fail_over()
            case "roll":
                roll(rng.choice(["a:1", "a:3"]))
            case "stop":
                fleet.submit(commands.StopStarts(one))
            case "crash":
                crashed.update(one)
            case move:
                fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move=move))
    fleet.run(100)
    running = sum(start.deployment == "chat" for start in fleet.running())
    again = f"python -m tests.simulation --contests --first {seed} --seeds 1{' --controls' * controls}"
    assert running >= count, f"room was lost: {again}"
    return Counter(halts=fleet.catalog.deployments["chat"].halted)
