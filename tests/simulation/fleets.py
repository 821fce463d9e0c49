"""Clusters that have joined as sites. Their links and calls are the product's; only certificates are not."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from tests.simulation.clockwork import PROCESS
from tests.simulation.clusters import Cluster
from tests.simulation.disasters import Bystander
from tests.simulation.network import Network
from tests.simulation.nodes import Machine
from tests.simulation.storage import MemoryStore
from weightline.controller.api.context import Api
from weightline.controller.api.version_lists import serve_lists
from weightline.controller.core import Core
from weightline.net.pki.identity import Identity
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN, Site


class NamesAsTrust:
    """A site's authority is its name, and vouches for whatever runs there."""

    def __init__(self, site: str) -> None:
        self.own_authority = lambda: site
        self.admit = self.context_for = lambda _: None

    def vouches(self, authority: str, visitor: Identity) -> bool:
        return visitor.credential == authority


class SimulatedSite(Cluster):
    def __init__(self, name: str, fleet: "Fleet") -> None:
        self.name, self.machines, self._apis = name, list[Machine](), dict[Core, Api]()
        fleet.founded += 1
        super().__init__(fleet.founded, fleet.rng, fleet.network, fleet.store, fleet.folder)

    def booted(self, controller: Any) -> None:
        controller.process.site, controller.core.sites.home.trust = self.name, NamesAsTrust(self.name)
        controller.core.tokens = None
        api = self._apis[controller.core] = controller.process.context.run(Api, controller.core)
        serve_lists(api)

    async def call(self, handler: Callable[[Api], Awaitable[Any]]) -> Any:
        """One try, on any controller."""
        return await self.on_one(lambda core: handler(self._apis[core]))

    async def command(self, command: commands.Command) -> commands.Outcome:
        return await self.call(lambda api: api.core.submit(command))

    async def on_one(self, call: Callable[[Core], Awaitable[Any]]) -> Any:
        controller = self._rng.choice(self.controllers)
        task = (process := controller.process).spawn(call(controller.core))
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        while not (await asyncio.wait([task], timeout=0.5))[0]:
            if process.dead:
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, "the controller has gone", "lost_call")
        return task.result()

    async def add_machine(self) -> None:
        name, key = f"m{len(self.machines)}", self._rng.randbytes(8).hex()
        await self.submit(commands.EnrolMachine(name, key))
        self.machines.append(Machine(name, self._rng, Bystander(), self.members, key))

    async def lose_power(self, for_s: float) -> None:
        self.kill()
        for machine in self.machines:
            self._network.kill(machine.process, with_goodbye=False)
            machine.lose_power()
        await asyncio.sleep(for_s)
        for node in (*self.controllers, *self.machines):
            node.boot()


class Fleet:
    def __init__(self, rng: Random, folder: Path) -> None:
        self.rng, self.folder, self.founded = rng, folder, 0
        self.network, self.store = Network(rng), MemoryStore(lambda *_: None)
        self.store.is_cut_off = lambda: any(
            way in self.network.severed_sites
            for way in ((PROCESS.get().site, ORIGIN), (ORIGIN, PROCESS.get().site))
        )
        self.sites: dict[str, SimulatedSite] = {}

    async def add(
        self, name: str, region: str = "", guest: bool = False, invited_by: str = "", machines: int = 1
    ) -> SimulatedSite:
        """Only its inviter is told. The others hear of it from that one."""
        site = SimulatedSite(name, self)
        await site.open()
        for _ in range(machines):
            await site.add_machine()
        addresses = tuple(member.address for member in site.members)
        record, known = Site(name, region, False, guest, name, addresses, fleet="simulated"), list[Site]()
        if inviter := self.sites.get(invited_by) or next(iter(self.sites.values()), None):
            await inviter.submit(commands.MergeSites((record,)))
            known = [replace(each, own=False) for each in inviter.state.sites.values() if each.name != name]
        await site.submit(commands.MergeSites((replace(record, own=True), *known)))
        self.sites[name] = site
        return site

    async def remove(self, name: str, by: str) -> None:
        remover = self.sites[by]
        record = await remover.insist(lambda core: _record_of(name, core))
        await remover.submit(commands.MergeSites((replace(record, removed=True),)))

    def cut(self, name: str, inbound: bool = True, outbound: bool = True) -> None:
        for other in (ORIGIN, *self.sites.keys() - {name}):
            self.network.severed_sites.update([(other, name)] * inbound + [(name, other)] * outbound)

    def heal(self) -> None:
        self.network.severed_sites.clear()

    def is_linked(self, name: str, others: Iterable[str]) -> bool:
        controllers = self.sites[name].controllers
        return all(each.core.sites.is_reachable(other) for other in others for each in controllers)


async def _record_of(name: str, core: Core) -> Site:
    await core.barrier()
    return core.catalog.state.sites[name]
