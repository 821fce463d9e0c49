"""The same stream of releases and faults as in `rebuilds`, with releases that may live in memory alone."""

from collections import Counter
from collections.abc import Callable
from random import Random

from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import weights_of
from tests.support.simulation.rebuilds import COLD, RELEASES, STEPS, World
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.store import Store
from weightline.records import commands


class VolatileWorld(World):
    def _outlasting(self) -> dict[tuple[Store, Copy], int]:
        """The releases in memory that the disk could make again, each with the damage found so far."""
        stores = (node.agent.state.store for node in self.nodes.values())
        return {
            (store, copy): store.damaged_files
            for store in stores
            for version, copy in store.usage.in_memory.items()
            if store.listed(version) and version in store.usage.made_from
        }

    def step(self) -> None:
        before = self._outlasting()
        super().step()
        stores = [node.agent.state.store for node in self.nodes.values()]
        for store, copy in (each for each in before.keys() - self._outlasting().keys() if each[0] in stores):
            has_failed = any(delta.has_failed for delta in store.usage.deltas.values())
            is_excused = has_failed or store.damaged_files > before[store, copy]
            assert is_excused or store.listed(copy.version) is not copy, "a release has outlived its base"
        for name, inventory in self.state.inventories.items():
            self.counts["steps with a release in memory"] += bool(inventory.in_memory)
            volatile = (version for version in inventory.in_memory if not inventory.outlasts_reboot(version))
            for record in filter(None, map(self.state.custody.get, volatile)):
                is_trusted = (custodian := record.of(name)) and custodian.sound
                assert not is_trusted, "a copy that a reboot would take is relied on"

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

    def keep_late(self) -> None:
        """The last release is kept after its base has gone or rotted, and then the origin loses it."""
        rng, last = self.rng, f"hot:{RELEASES - 1}"
        for name, node in self.nodes.items():
            if rng.random() < 0.5:
                self.submit(commands.StopStarts(tuple(self.state.starts_on[name])))
            if last in self.state.inventories[name].in_memory:
                self._crowd(name)
                if self.cap_mb > 520 and rng.random() < 0.5:
                    for number in range(RELEASES - 1):
                        node.agent.corrupt(f"a{number}", silently=True)
        self.keep(last, rng.choice(["asked", "lost"]), len(self.nodes))
        self._shake(self.restart)
        self.run(30)
        kept = [each.machine for each in self.state.leases.values() if each.version == last]
        self.counts["kept in memory"] += sum(last in self.state.inventories[name].in_memory for name in kept)
        self.keep(last, "lost")
        self.lost |= weights_of(RELEASES - 1)
        self.run(2)
        for name in self.nodes:
            self._cut_power(name)
        self._shake(self._cut_power, self.restart, lambda name: self.start(rng.choice(COLD).version, name))
        self.run(45)
        assert self.holders(last) or not kept, "a kept release is lost"

    def _crowd(self, name: str) -> None:
        """As under an agent of 0.8.0, which evicted a base alone."""
        usage = self.nodes[name].agent.state.store.usage
        usage.made_with = lambda _: []
        others = ["hot:0", *(each.version for each in COLD)][: self.rng.choice([0, 2, 4])]
        starts = tuple(self.start(version, name) for version in others)
        self.run(3)
        self.submit(commands.StopStarts(starts))
        del usage.made_with

    def _cut_power(self, name: str) -> None:
        self.note_kept(name)
        self.nodes[name].agent.lose_power(self.rng)
        self.restart(name)

    def _shake(self, *faults: Callable[[str], object]) -> None:
        for _ in range(12):
            name = self.rng.choice(list(self.nodes))
            for _ in range(self.rng.randrange(60)):
                self.deliver(name), self.hear(name), self.work(name, self.rng.choice), self.answer(name)
            self.commit()
            self.rng.choice(faults)(name)


def simulate_in_memory(seed: int, in_parts: bool = False) -> Counter[str]:
    memory_bytes = Random(f"memory {seed}").choice([200, 300, 520, 520, 1100]) * MB
    world = VolatileWorld(seed, in_parts, memory_bytes)
    keeping = VolatileWorld(seed, in_parts, 1100 * MB, machines=1 + (seed % 4 == 3))
    try:
        for _ in range(STEPS):
            world.step()
        world.converge()
        world.reboot()
        keeping.converge()
        keeping.keep_late()
    except Exception as error:
        error.add_note(
            f"python -m tests.simulation --in-memory{' --parts' * in_parts} --first {seed} --seeds 1"
        )
        raise
    return world.counts + keeping.counts
