"""One seeded run of restores, drills and takeovers, with two fleets and any spare clusters on one origin.

After each step, each fleet's catalog must show what its own operator did, and nothing that anyone else did.
"""

import asyncio
import tempfile
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from tests.support.agent.fake_agent import manifest_of
from tests.support.simulation.clockwork import Process
from tests.support.simulation.clusters import Cluster, simulate_surroundings
from tests.support.simulation.network import Network
from tests.support.simulation.nodes import Machine
from tests.support.simulation.referee import Referee
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import MB, play
from weightline.controller import purging
from weightline.controller.core import Core
from weightline.origin import layout
from weightline.origin.layout import Claim
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec, State

STEPS = 14
SETTLE_S = 1.0
"""Long enough for the controllers to copy a fact to their disks and to the origin."""
PATIENCE_S = 40.0
SERVED = "served:1"


class Bystander(Referee):
    """A restore takes starts back in time, so the referee's checks of single commits do not apply."""

    def check_servers(self, machine: str) -> None:
        pass


@dataclass(eq=False)
class Fleet:
    """What one operator has been told, whichever cluster runs the machines."""

    name: str
    cluster: Cluster
    backups: list[tuple[Cluster, bytes]] = field(default_factory=list)
    versions: dict[str, str] = field(default_factory=dict)
    """Each is saved, retired or purged."""
    machines: dict[str, Machine] = field(default_factory=dict)
    servers: dict[str, str] = field(default_factory=dict)
    """The one start on each machine."""
    revoked: list[tuple[Cluster, str, str]] = field(default_factory=list)
    gone: set[str] = field(default_factory=set)
    """Machines that were forgotten, or declared dead before they had enrolled in a new cluster."""


class Disasters:
    def __init__(self, seed: int, folder: Path) -> None:
        self.rng = Random(seed)
        self.counts: Counter[str] = Counter()
        self.network = Network(self.rng)
        self.store = MemoryStore(self._check_writer)
        self.story: list[str] = []
        self._folder = folder
        self._clusters = 0
        self._spare: Cluster | None = None
        """It has had a drill."""

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.fleets = [Fleet(name, await self._set_up()) for name in ("production", "neighbour")]
        for fleet in self.fleets:
            for name in (SERVED, "common:0", "common:1"):
                await self._publish(fleet, name)
            for name in ("m0", "m1"):
                await self._add_machine(fleet, name)
            await self.back_up(fleet)
        steps = [self.publish, self.retire, self.replace_machine, self.back_up, self.drill] * 2
        steps += [self.restore, self.restore, self.accept_loss, self.take_over]
        for _ in range(STEPS):
            step, fleet = self.rng.choice(steps), self.rng.choice([self.fleets[0], *self.fleets])
            self.story.append(f"{step.__name__} {fleet.name}")
            self.counts[step.__name__] += 1
            await step(fleet)
            await asyncio.sleep(SETTLE_S)
            for each in self.fleets:
                await self._check(each)
            self._check_files()

    async def publish(self, fleet: Fleet) -> None:
        """Both fleets may save a common name, with the same bytes."""
        name = f"{self.rng.choice([fleet.name, 'common'])}:{self.rng.randrange(3)}"
        if name not in fleet.versions and layout.purged_key(name) not in self.store.objects:
            await self._publish(fleet, name)

    async def retire(self, fleet: Fleet) -> None:
        if names := [name for name, state in fleet.versions.items() if state == "saved" and name != SERVED]:
            await fleet.cluster.submit(commands.RetireVersion(name := self.rng.choice(names)))
            fleet.versions[name] = "retired"
            if self.rng.random() < 0.5:
                await self._purge(fleet.cluster, name)
                fleet.versions[name] = "purged"

    async def replace_machine(self, fleet: Fleet) -> None:
        """Its successor may get the same name."""
        name = self.rng.choice(sorted(fleet.machines))
        machine = self._scrap(fleet, name)
        await fleet.cluster.submit(commands.DeclareDead((name,)))
        await fleet.cluster.submit(commands.ForgetMachines((name,)))
        fleet.revoked.append((fleet.cluster, name, machine.credential))
        await self._add_machine(fleet, self.rng.choice([name, f"m{len(self.story) + 1}"]))

    async def back_up(self, fleet: Fleet) -> None:
        fleet.backups.append((fleet.cluster, await fleet.cluster.back_up()))

    async def restore(self, fleet: Fleet) -> None:
        """Any of its backups, and so perhaps one of the cluster that it took over from."""
        rng, cluster = self.rng, fleet.cluster
        maker, backup = rng.choice(fleet.backups)
        if rng.random() < 0.6:
            cluster.lose_disks(rng.sample(cluster.controllers, rng.randrange(3)))
            await asyncio.sleep(SETTLE_S)
        self.store.is_away = maker is cluster and rng.random() < 0.3
        await cluster.restore(backup, take_over=maker is not cluster)
        self.store.is_away = False

    async def accept_loss(self, fleet: Fleet) -> None:
        fleet.cluster.lose_disks(self.rng.sample(fleet.cluster.controllers, self.rng.randrange(3)))
        await asyncio.sleep(SETTLE_S)
        await fleet.cluster.accept_loss()

    async def drill(self, fleet: Fleet) -> None:
        """In the spare cluster, the operator tries out everything that would harm the fleet."""
        rng = self.rng
        if self._spare and rng.random() < 0.3:
            self._spare.kill()
            self._spare = None
        spare, self._spare = self._spare or await self._set_up(), self._spare
        await asyncio.sleep(SETTLE_S)
        await spare.restore(rng.choice(fleet.backups)[1], drill=True)
        self._spare = spare
        await self._until(lambda: _wrong_versions(spare, fleet.versions), "the drill")
        if rng.random() < 0.5:
            await spare.submit(commands.EnrolMachine(f"trial{len(self.story)}", self._new_key()))
        for name in rng.sample(sorted(fleet.machines), rng.randrange(3)):
            await spare.attempt(commands.DeclareDead((name,)))
            await spare.attempt(commands.ForgetMachines((name,)))
        for name in rng.sample(sorted(fleet.versions), rng.randrange(len(fleet.versions) + 1)):
            await spare.attempt(commands.RetireVersion(name, force=True))
            with suppress(WeightlineError):
                await self._purge(spare, name)
        if rng.random() < 0.3:
            await self._must_refuse(fleet.cluster, await spare.back_up())

    async def take_over(self, fleet: Fleet) -> None:
        """The cluster is lost with its authorities. Machines enrol in the next, before or after a restore."""
        rng, backup = self.rng, self.rng.choice(fleet.backups)[1]
        fleet.cluster.kill()
        if self._spare:
            await self._must_refuse(self._spare, backup, ({}, {"take_over": True}))
        fleet.cluster = cluster = await self._set_up()
        names = rng.sample(sorted(fleet.machines), len(fleet.machines))
        early = rng.randrange(2)
        for name in names[:early]:
            await self._enrol_again(fleet, name)
        await self._must_refuse(cluster, backup, ({},))
        await cluster.restore(backup, take_over=True)
        for name in names[early:]:
            if rng.random() < 0.7:
                await self._enrol_again(fleet, name)
                continue
            self._scrap(fleet, name)
            await cluster.submit(commands.DeclareDead((name,)))
            if rng.random() < 0.5:
                await cluster.submit(commands.ForgetMachines((name,)))
            await self._add_machine(fleet, f"new{len(self.story)}{name}")

    async def _must_refuse(
        self, cluster: Cluster, backup: bytes, purposes: tuple = ({}, {"drill": True}, {"take_over": True})
    ) -> None:
        purpose = self.rng.choice(purposes)
        try:
            await cluster.restore(backup, **purpose)
        except WeightlineError as error:
            assert error.reason.code is Code.CONFLICT, error
        else:
            raise AssertionError(f"a restore with {purpose} should have been refused; {self.story}")

    async def _set_up(self) -> Cluster:
        self._clusters += 1
        cluster = Cluster(self._clusters, self.rng, self.network, self.store, self._folder)
        await cluster.open()
        return cluster

    async def _publish(self, fleet: Fleet, name: str) -> None:
        manifest = manifest_of(name, **{name: MB})

        async def claim(core: Core) -> None:
            await core.origin.bucket.put(f"{layout.holds_folder(name)}/{layout.new_id()}", b"[]")
            await core.origin.claim(Claim(manifest, 1, 0, core.catalog.cluster))

        await fleet.cluster.insist(claim)
        await fleet.cluster.submit(commands.SaveVersion(manifest, 1, 0))
        fleet.versions[name] = "saved"

    async def _purge(self, cluster: Cluster, name: str) -> None:
        await cluster.submit(commands.PurgeVersion(name))
        await cluster.on_one(
            lambda core: purging.delete_files(core, manifest_of(name, **{name: MB}), [], False)
        )

    async def _add_machine(self, fleet: Fleet, name: str) -> None:
        cluster, key = fleet.cluster, self._new_key()
        await cluster.submit(commands.EnrolMachine(name, key))
        fleet.machines[name] = machine = Machine(name, self.rng, Bystander(), cluster.members, key)
        fleet.gone.discard(name)
        await self._until(
            lambda: name not in cluster.state.inventories and f"{name} does not join", fleet.name
        )
        await asyncio.sleep(SETTLE_S)
        spec = StartSpec(SERVED, 1, machine=name)
        (start,) = (await cluster.submit(commands.CreateStarts(self._new_key(), spec, 1))).starts
        fleet.servers[name] = start.name
        await self._until(
            lambda: start.name not in machine.agent.servers and f"no server for {start}", fleet.name
        )

    async def _enrol_again(self, fleet: Fleet, name: str) -> None:
        machine, key = fleet.machines[name], self._new_key()
        self.network.kill(machine.process, with_goodbye=True)
        await fleet.cluster.submit(commands.EnrolMachine(name, key))
        machine.members, machine.credential = fleet.cluster.members, key
        machine.boot()

    def _scrap(self, fleet: Fleet, name: str) -> Machine:
        machine = fleet.machines.pop(name)
        self.network.kill(machine.process, with_goodbye=False)
        del fleet.servers[name]
        fleet.gone.add(name)
        return machine

    def _new_key(self) -> str:
        return self.rng.randbytes(8).hex()

    def _check_writer(self, process: Process | None, key: str) -> None:
        drilling = [each.process for each in self._spare.controllers] if self._spare else []
        assert process not in drilling, f"a drill wrote to the origin: {key}; {self.story}"

    def _check_files(self) -> None:
        """A version's files go when the last fleet that has it purges it."""
        for name in sorted({name for fleet in self.fleets for name in fleet.versions}):
            is_needed = any(fleet.versions.get(name, "purged") != "purged" for fleet in self.fleets)
            is_deleted = layout.purged_key(name) in self.store.objects
            assert not (is_needed and is_deleted), (
                f"another cluster's files were deleted: {name}; {self.story}"
            )
            assert is_needed or is_deleted, f"files that nobody needs were spared: {name}; {self.story}"

    async def _check(self, fleet: Fleet) -> None:
        await self._until(lambda: _wrong_versions(fleet.cluster, fleet.versions), fleet.name)
        await self._until(lambda: _wrong_machines(fleet), fleet.name)

    async def _until(self, wrong: Callable[[], object], where: str) -> None:
        for _ in range(round(PATIENCE_S / 0.25)):
            if not (problem := wrong()):
                return
            await asyncio.sleep(0.25)
        raise AssertionError(f"{problem}, in {where}; {self.story}")


def _wrong_versions(cluster: Cluster, wanted: dict[str, str]) -> str | None:
    if not cluster.is_whole:
        return "the recovery does not end"
    shown = {
        name: "purged" if each.purged else "retired" if each.retired else "saved"
        for name, each in cluster.state.versions.items()
    }
    for name in sorted(shown.keys() | wanted.keys()):
        if shown.get(name) != wanted.get(name):
            return (
                f"a version is {shown.get(name, 'missing')} instead of {wanted.get(name, 'absent')}: {name}"
            )
    return None


def _wrong_machines(fleet: Fleet) -> str | None:
    state = fleet.cluster.state
    for name, machine in fleet.machines.items():
        server, start = machine.agent.servers.get(fleet.servers[name]), state.starts.get(fleet.servers[name])
        assert server and not server.stopping, f"a server was stopped: on {name}"
        if name not in state.enrolments or state.enrolments[name].credential != machine.credential:
            return f"a machine is locked out: {name}"
        if start is None or start.state is not State.RUNNING:
            return f"a server is not adopted: on {name}"
    for cluster, name, key in fleet.revoked:
        if cluster is fleet.cluster and (
            name not in state.enrolments or key not in state.enrolments[name].revoked
        ):
            return f"a revocation is undone: of {name}"
    for name in sorted(fleet.gone):
        machine, enrolment = state.machines.get(name), state.enrolments.get(name)
        if (machine and not machine.dead) or (enrolment and enrolment.is_awaited):
            return f"a machine that is gone is awaited: {name}"
    if strangers := state.enrolments.keys() - fleet.machines.keys() - fleet.gone:
        return f"a machine is another cluster's: {min(strangers)}"
    return None


def simulate_disasters(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-disasters-") as folder:
        return play(Disasters(seed, Path(folder)), f"--disasters --first {seed} --seeds 1")
