"""One seeded halt that lasts, with little or no spare room: what its retries cost, and that it ends."""

from collections import Counter
from random import Random

from tests.support.policy.deployments import change, chat, rival, run_until
from tests.support.policy.scheduling import Fleet
from weightline.records.starts import Start, StartSpec, State

HALT_S, MOST_TURNS = 1_200, 2


def simulate_long_halt(seed: int) -> Counter[str]:
    try:
        return _play(Random(seed))
    except Exception as error:
        error.add_note(f"python -m tests.simulation --long-halts --first {seed} --seeds 1")
        raise


def _play(rng: Random) -> Counter[str]:
    count, size, gpus = rng.randint(1, 3), rng.choice([1, 1, 2, 3]), rng.choice([1, 2])
    unavailable, load_s, life_s = rng.choice([1, 1, 2]), rng.choice([0, 10]), rng.choice([-1, -1, 8])
    fleet = Fleet(0, gpus)
    fleet.upgrade_agents()
    for index in range(-(-count // gpus) * size + rng.choice([0, 0, 1])):
        fleet.join(f"m{index}")
    fleet.publish("a:1", "a:2", "other:1")
    fleet.scale(
        StartSpec("a:1", machines=size), count, max_surge=rng.choice([0, 1]), max_unavailable=unavailable
    )
    fleet.run(5)
    rival(fleet, rng.choice([0, 9]))

    def running(version: str) -> list[Start]:
        return [start for start in fleet.running(version) if not start.member]

    fleet.loads = lambda start: fleet.age_s(start) < load_s
    fleet.breaks = lambda start: start.spec.version == "a:2" and fleet.age_s(start) > load_s + life_s
    change(fleet, version="a:2")
    run_until(fleet, lambda: chat(fleet).halted and len(running("a:1")) == count)
    earlier, fewest = set(fleet.ended), []
    fleet.run(HALT_S, lambda: fewest.append(len(running("a:1"))))
    ended = [start for name, start in fleet.ended.items() if name not in earlier and not start.member]
    displaced = sum(start.spec.version == "a:1" and start.state is State.STOPPED for start in ended)
    assert chat(fleet).halted, "a bad release was let through"
    assert min(fewest) >= count - 1, "a retry took more places than it needs"
    assert displaced <= MOST_TURNS, "retries did not back off"
    run_until(fleet, lambda: len(running("a:1")) == count, 60)
    fleet.breaks = lambda _: False
    if rng.random() < 0.7:
        fleet.fail_over()
    run_until(fleet, lambda: len(running("a:2")) == count and not chat(fleet).halted, HALT_S + 200)
    return Counter(displaced=displaced)
