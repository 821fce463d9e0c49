"""The same stream of releases and faults as in `rebuilds`, with releases that may live in memory alone."""

from collections import Counter
from random import Random

from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import weights_of
from tests.support.simulation.rebuilds import RELEASES, STEPS, World
from weightline.records import commands


class VolatileWorld(World):
    def step(self) -> None:
        super().step()
        for name, inventory in self.state.inventories.items():
            self.counts["steps with a release in memory"] += bool(inventory.in_memory)
            for record in filter(None, map(self.state.custody.get, inventory.in_memory)):
                is_trusted = (custodian := record.of(name)) and custodian.sound
                assert not is_trusted, "a copy in memory is relied on"

    def reboot(self) -> None:
        """With all earlier releases purged and the origin away, each machine makes its own again."""
        last = f"hot:{RELEASES - 1}"
        holders = [name for name, each in self.state.inventories.items() if last in each.in_memory]
        for number in range(RELEASES - 1):
            self.submit(commands.RetireVersion(f"hot:{number}"))
            self.submit(commands.PurgeVersion(f"hot:{number}"))
        self.run(5)
        self.origin_is_away = True
        # A delta that has once given the right bytes does so again.
        self.wrong.clear()
        for name in holders:
            self.nodes[name].agent.lose_power(self.rng)
            self.nodes[name].agent.fetched.clear()
            self.restart(name)
        self.run(5)
        for name in holders:
            is_made = last in self.nodes[name].held and not self.downloaded(name) & weights_of(RELEASES - 1)
            assert is_made, f"a release is not rebuilt after a reboot: on {name}"
            self.counts["rebuilt after a reboot"] += 1
        self.origin_is_away = False
        self.submit(commands.StopStarts(tuple(self.state.starts)))
        self.run(5)
        self.submit(commands.RetireVersion(last))
        assert not self.submit(commands.PurgeVersion(last)).refusal
        self.run(15)
        for name, node in self.nodes.items():
            left = [v for v in node.agent.state.store.usage.copies if v.startswith("hot:")]
            assert not (left or node.agent.disk.memory), f"a purged release stays: {left} on {name}"


def simulate_in_memory(seed: int, in_parts: bool = False) -> Counter[str]:
    world = VolatileWorld(seed, in_parts, Random(f"memory {seed}").choice([200, 300, 520, 520, 1100]) * MB)
    try:
        for _ in range(STEPS):
            world.step()
        world.converge()
        world.reboot()
    except Exception as error:
        error.add_note(
            f"python -m tests.simulation --in-memory{' --parts' * in_parts} --first {seed} --seeds 1"
        )
        raise
    return world.counts
