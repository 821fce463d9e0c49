"""Seeded lives of a few full machines that follow a stream of releases, while bases and deltas go wrong.

The fake agents allow no launch on unchecked bytes, no change to a pinned file, and no disk over its cap.
"""

from collections import Counter
from functools import partial
from math import inf
from random import Random

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import Releases, weights_of
from weightline.policy.agent import events
from weightline.records import commands
from weightline.records.names import is_delta
from weightline.records.parts import copy_names
from weightline.records.starts import State

STEPS = 2000
RELEASES = 12
"""The last two are kept for when all is well."""
COLD = [manifest_of(f"cold:{n}", **{f"cold{n}": 120 * MB}) for n in range(3)]


class World(Releases):
    def __init__(self, seed: int, in_parts: bool, memory_bytes: int = 0, machines: int = 0) -> None:
        self.rng, self.counts, self.newest = Random(seed), Counter[str](), 0
        self.cap_mb = self.rng.choice([300, 509, 520, 650, 650, 1000])
        super().__init__(
            machines or self.rng.randint(2, 6),
            *COLD,
            count=RELEASES,
            cap_bytes=self.cap_mb * MB,
            parts=in_parts,
            memory_bytes=memory_bytes,
        )

    def recent(self) -> int:
        return max(0, self.newest - self.rng.choice([0, 0, 0, 1, 2]))

    def use(self, name: str) -> None:
        """As a rule the old server stays while the new copy comes, as in a roll."""
        starts = list(self.state.starts_on[name].values())
        self.submit(
            commands.StopStarts(tuple(each.name for each in starts[: self.rng.choice([-1, -1, None])]))
        )
        version = self.rng.choice(COLD).version if self.rng.random() < 0.2 else f"hot:{self.recent()}"
        self.start(self.rng.choice(copy_names(self.state.versions[version])), name)

    def roll(self) -> None:
        self.newest = min(self.newest + 1, RELEASES - 3)
        for name in self.rng.sample(list(self.nodes), self.rng.randrange(len(self.nodes) + 1)):
            self.use(name)

    def some_file(self) -> str:
        return self.rng.choice(sorted(weights_of(self.recent() + self.rng.randrange(2))))

    def purge(self) -> None:
        if self.newest > 1:
            version = f"hot:{self.rng.randrange(self.newest)}"
            self.submit(commands.RetireVersion(version))
            self.counts["purges"] += self.submit(commands.PurgeVersion(version)).refusal is None

    def kill(self, name: str) -> None:
        agent = self.nodes[name].agent
        self.counts["kills in mid-rebuild"] += any(work.base for work in agent.state.store.work())
        if self.rng.random() < 0.3:
            agent.lose_power(self.rng)
        self.restart(name)

    def catch_up(self) -> None:
        for name in self.nodes:
            steps = 0
            while self.deliver(name) + self.hear(name) + self.work(name, self.rng.choice) + self.answer(name):
                assert (steps := steps + 1) < 10_000, f"{name} never comes to rest"
        self.commit()

    def step(self) -> None:
        rng, name = self.rng, self.rng.choice(list(self.nodes))
        node = self.nodes[name]

        def several(move: partial[bool]) -> None:
            all(move() for _ in range(rng.randrange(1, 25)))

        def cut() -> None:
            node.cut_at = min(node.cut_at, self.now) if rng.random() < 0.15 else inf

        def flip(target: object, field: str, share: float) -> None:
            setattr(target, field, rng.random() < share)

        moves = [
            (partial(several, partial(self.work, name, rng.choice)), 40),
            (partial(several, partial(self.deliver, name)), 25),
            (partial(several, partial(self.hear, name)), 25),
            (self.tick, 15),
            (self.commit, 20),
            (self.catch_up, 10),
            (partial(flip, self, "origin_is_away", 0.3), 0.5),
            (partial(flip, self, "catalog_is_away", 0.1), 1),
            (partial(flip, node, "is_hung", 0.15), 1),
            (cut, 1),
            (lambda: self.lost.add(f"to-{self.some_file()}"), 0.1),
            (lambda: self.wrong.add(f"to-{self.some_file()}"), 0.1),
            (lambda: node.agent.corrupt(self.some_file(), silently=rng.random() < 0.5), 0.7),
        ]
        if not self.catalog_is_away:
            moves += [
                (partial(self.use, name), 3),
                (self.roll, 0.8),
                (
                    lambda: self.submit(
                        commands.WarmVersion(f"hot:{self.recent()}", rng.randrange(4), False)
                    ),
                    0.3,
                ),
                (partial(self.kill, name), 0.8),
                (self.fail_over, 0.3),
                (self.purge, 0.15),
            ]
        rng.choices(*zip(*moves, strict=True))[0]()
        for inventory in self.state.inventories.values():
            assert not any(map(is_delta, (*inventory.versions, *inventory.remains))), (
                "a delta counts as a copy"
            )

    def converge(self) -> None:
        """No past fault holds up a start, or makes the next release cost more than its delta."""
        self.origin_is_away = self.catalog_is_away = False
        for node in self.nodes.values():
            node.is_hung, node.cut_at = False, inf
            node.agent.tell(events.VerifyAsked(0, None))
        self.run(40)
        assert not (stuck := [s for s in self.state.starts.values() if s.state is State.QUEUED]), stuck
        for name in list(self.state.versions):
            self.submit(commands.WarmVersion(name, 0, False))
        for number, within_s in ((RELEASES - 2, 15), (RELEASES - 1, 3)):
            self.submit(commands.StopStarts(tuple(self.state.starts)))
            self.run(10)
            starts = [self.start(f"hot:{number}", name) for name in self.nodes]
            self.run(within_s)
            assert not (late := [s for s in map(self.latest, starts) if s.state is not State.RUNNING]), late
        if self.cap_mb >= 520:
            whole = [name for name in self.nodes if self.downloaded(name) & weights_of(RELEASES - 1)]
            assert not whole, f"{whole} fetched a release whole beside its base"
            assert self.from_origin[f"to-a{RELEASES - 1}"] == 1, "the origin sent a delta again"

    def roll_with_late_answers(self) -> None:
        """The origin is slow to confirm the other victims, while the base could go at once on one machine."""
        self.cache("hot:0", *self.nodes)
        self.run(10)
        name = next(name for name in self.nodes if name not in self.custodians("hot:0"))
        answer, self.answer = self.answer, lambda _: False
        for cold in COLD[:2]:
            self.cache(cold.version, name)
        start = self.start("hot:1", name)
        self.run(self.rng.uniform(0.5, 9))
        self.answer = answer
        self.run(5)
        assert self.latest(start).state is State.RUNNING, self.latest(start)
        assert not self.downloaded(name) & weights_of(1), "a base went before a victim whose check was late"


def simulate_rebuilds(seed: int, in_parts: bool = False) -> Counter[str]:
    world = World(seed, in_parts)
    try:
        for _ in range(STEPS):
            world.step()
        world.counts["rebuilt"] = sum(len(node.agent.rebuilt) for node in world.nodes.values())
        world.converge()
        if world.cap_mb in (520, 650) and not in_parts:
            World(seed, in_parts, machines=4).roll_with_late_answers()
    except Exception as error:
        error.add_note(
            f"python -m tests.simulation --rebuilds{' --parts' * in_parts} --first {seed} --seeds 1"
        )
        raise
    return world.counts
