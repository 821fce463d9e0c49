"""The lives of `losses`, on machines that start from memory while their victims are checked."""

from collections import Counter
from random import Random

from tests.support.agent.fake_disk import Folder
from tests.support.policy.custody import MB
from tests.support.simulation.losses import MODELS, ROT_SHOWS_S, STEPS, World
from weightline.policy.agent import events, layout
from weightline.records import commands
from weightline.records.machines import copy_folder
from weightline.records.starts import State


class HastyWorld(World):
    def __init__(self, seed: int, in_parts: bool) -> None:
        self.struck: dict[Folder, tuple[str, str]] = {}
        """The folders in memory that a fault has hit, each with its machine and version."""
        super().__init__(seed, in_parts, Random(f"memory {seed}").choice([380, 420, 900]) * MB)

    def folders(self, name: str) -> dict[Folder, tuple[str, str]]:
        memory = self.nodes[name].agent.disk.memory
        return {folder: (name, layout.version_in(each)) for each, folder in memory.items()}

    def harm(self, name: str) -> None:
        def contents(version: str) -> list[object]:
            files = disk.find(layout.manifest_path(version)), *disk.files(layout.copy_path(version)).values()
            return [file and file.content for file in files]

        disk = self.nodes[name].agent.disk
        before = {folder: contents(version) for folder, (_, version) in self.folders(name).items()}
        super().harm(name)
        self.struck |= {
            f: where for f, where in self.folders(name).items() if contents(where[1]) != before[f]
        }

    def cut_power(self, name: str) -> None:
        self.counts["reboots with a copy in memory"] += bool(self.folders(name))
        self.struck |= self.folders(name)
        self.nodes[name].agent.lose_power(self.rng)
        self.restart(name)

    def step(self) -> None:
        rng, name = self.rng, self.rng.choice(list(self.nodes))
        node, usage = self.nodes[name], self.nodes[name].agent.state.store.usage
        is_moving = any(copy.is_moving for copy in usage.copies.values())
        if node.asked and rng.random() < 0.1:
            node.agent.tell(events.Confirming(rng.choice(node.asked), rng.randrange(MB)))
        elif not self.catalog_is_away and rng.random() < (0.03 if is_moving else 0.002):
            self.counts["faults in mid-move"] += is_moving
            rng.choice([self.cut_power, self.restart])(name)
        self.counts["servers in memory"] += any(
            server.start.spec.copy in usage.awaiting_disk() for server in node.agent.servers.values()
        )
        self.counts["steps with a backing"] += bool(usage.backings())
        super().step()

    def check(self) -> None:
        """A fault may take all of a copy that is in memory alone, since nothing relies on one."""
        for folder, (name, version) in list(self.struck.items()):
            self.excuse([*(files := self.models[version].files)])
            self.guarded -= {file.digest for file in files}
            self.settled_at |= {file.digest: self.now + ROT_SHOWS_S for file in files}
            if self.nodes[name].agent.disk.memory.get(copy_folder(version)) is not folder:
                del self.struck[folder]
        super().check()
        for name, inventory in self.state.inventories.items():
            unwritten = (each for each in inventory.in_memory if not inventory.outlasts_reboot(each))
            for record in filter(None, map(self.state.custody.get, unwritten)):
                is_trusted = record.generation == self.generation and record.of(name)
                assert not is_trusted, "a copy that a reboot would take is relied on"

    def check_room(self) -> None:
        """All memory has come back. A start then waits for no answer, and its copy is written afterwards."""
        assert not any(map(self.folders, self.nodes)), "a copy stays in memory"
        super().check_room()
        self.run(5)
        version = self.rng.choice(MODELS[3:]).version
        self.answer = lambda _: False
        starts = {name: self.latest(self.start(version, name)) for name in self.nodes}
        self.run(2)
        assert all(self.latest(s.name).state is State.RUNNING for s in starts.values()), "a start waits"
        del self.answer
        self.run(3)
        self.submit(commands.StopStarts(tuple(self.state.starts)))
        self.run(3)
        for name, start in starts.items():
            agent = self.nodes[name].agent
            assert agent.is_whole(self.models[start.spec.copy]), "a copy was never written"
            assert not agent.disk.memory, "a copy stays in memory"


def simulate_memory_first(seed: int, in_parts: bool = False) -> Counter[str]:
    world = HastyWorld(seed, in_parts)
    try:
        for _ in range(STEPS):
            world.step()
        world.converge()
    except Exception as error:
        options = f"--memory-first{' --parts' * in_parts} --first {seed} --seeds 1"
        error.add_note(f"python -m tests.simulation {options}")
        raise
    return world.counts
