"""The whole system with replicas of several machines, and faults aimed at each step of their life."""

import contextvars
from collections import Counter

from msgspec.structs import replace

from tests.support.simulation.world import MACHINES, MANIFESTS, World, play
from weightline.records.manifests import Manifest
from weightline.records.parts import in_order
from weightline.records.starts import Start, StartSpec
from weightline.records.versions import Terms


class GroupWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._aims = self.rng.choice([0.0, 0.05, 0.2])
        self.referee.on_step = self._aim

    def _requested(self) -> StartSpec:
        rng = self.rng
        machines, same = rng.randint(1, MACHINES - 1), rng.choice([None, None, None, "rack"])
        return StartSpec(rng.choice(MANIFESTS).version, rng.choice([1, 1, 2]), machines=machines, same=same)

    def _deployed(self) -> tuple[StartSpec, int]:
        spec = StartSpec(self.rng.choice(["a:1", "a:2"]), machines=self.rng.choice([1, 2, 2, 3]))
        return spec, self.rng.randint(0, 2)

    def _aim(self, replica: Start) -> None:
        """The fault comes before anybody has heard of the commit, its writer included."""
        self.counts[f"groups {replica.state}"] += 1
        if self.storm and replica.machines and self.rng.random() < self._aims:
            who = self.rng.choice(["member", "member", "leader"])
            name = self.rng.choice(replica.machines) if who == "member" else self.consensus.fence.leader
            (node,) = (each for each in (*self.machines, *self.controllers) if each.name == name)
            self.counts[f"{who} hit {replica.state}"] += 1
            self.storm.create_task(self._fault(node), context=self._context)

    async def run(self) -> None:
        self._context = contextvars.copy_context()
        await super().run()


class PartsWorld(GroupWorld):
    """A replica of two machines gets parts, and one of any other size gets whole copies."""

    def _terms_of(self, manifest: Manifest) -> Terms:
        first, last = manifest.files[0].path, manifest.files[-1].path
        return Terms(2, in_order(self.rng.choice([[[first], [last]], [[first, last], [last]]])))

    def _requested(self) -> StartSpec:
        spec = super()._requested()
        return replace(spec, machines=None) if self.rng.random() < 0.5 else spec

    def _aim(self, replica: Start) -> None:
        for member in self.referee.state.bookings(replica):
            assert member.spec.part == (member.rank if replica.spec.machines == 2 else None)
            self.counts[f"parts {member.state}"] += member.spec.part is not None
        super()._aim(replica)


def simulate_groups(seed: int, in_parts: bool = False) -> Counter[str]:
    if in_parts:
        return play(PartsWorld(seed), f"--groups --parts --first {seed} --seeds 1")
    return play(GroupWorld(seed), f"--groups --first {seed} --seeds 1")
