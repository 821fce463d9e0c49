"""Clusters that have joined as sites. Their links and calls are the product's; only certificates are not."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from random import Random
from typing import Any

from tests.support.simulation.clockwork import PROCESS
from tests.support.simulation.clusters import Cluster
from tests.support.simulation.disasters import Bystander
from tests.support.simulation.network import Network
from tests.support.simulation.nodes import Machine
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.trust import FakeTrust
from weightline.controller.api.context import Api
from weightline.controller.api.sites import join_sites
from weightline.controller.api.version_lists import serve_lists
from weightline.controller.core import Core
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError
from weightline.records.site_views import InvitationBody, JoinBody
from weightline.records.sites import ORIGIN
from weightline.sites.tokens import InvitationToken


class SimulatedSite(Cluster):
    def __init__(self, name: str, fleet: "Fleet", has_origin: bool = True) -> None:
        self.has_origin, self.origin_url = has_origin, fleet.origin_url
        self.name, self.machines, self._apis = name, list[Machine](), dict[Core, Api]()
        self._fleet = fleet
        fleet.founded += 1
        self.authority = f"authority {fleet.founded}"
        super().__init__(fleet.founded, fleet.rng, fleet.network, fleet.store, fleet.folder)

    def booted(self, controller: Any) -> None:
        controller.process.site, controller.process.trust = self.name, FakeTrust(self.authority)
        controller.core.sites.home.trust = controller.process.trust
        controller.core.tokens = None
        api = self._apis[controller.core] = controller.process.context.run(Api, controller.core)
        serve_lists(api)
        self._fleet.booted(controller.core)
        self._fleet.on_controller(controller)

    @property
    def leader(self) -> Any:
        return next(each for each in self.controllers if each.name == self.disks.fence.leader)

    def api_of(self, core: Core) -> Api:
        return self._apis[core]

    async def confirm(self, command: commands.Command) -> None:
        """As the API does for a lasting fact."""

        async def commit(core: Core) -> None:
            await core.submit(command)
            await core.recovery.secure()

        await self.insist(commit)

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
        self.origin_url = Cluster.origin_url
        """For the sites that are made from now on."""
        self.sites: dict[str, SimulatedSite] = {}
        self.on_controller: Callable[[Any], None] = lambda _: None

    def booted(self, core: Core) -> None:
        """Called before each run of any controller takes its first step."""

    async def add(
        self, name: str, region: str = "", guest: bool = False, invited_by: str = "", machines: int = 1
    ) -> SimulatedSite:
        """Only its inviter is told. The others hear of it from that one."""
        site = SimulatedSite(name, self)
        await site.open()
        for _ in range(machines):
            await site.add_machine()
        if self.sites:
            await self.join(
                site, await self.invite(invited_by or next(iter(self.sites)), name, region, guest)
            )
        else:
            blank = site.leader.core.sites.home.blank_record()
            await site.confirm(commands.DescribeSite(blank, name, region, None, False))
            self.sites[name] = site
        return site

    async def invite(self, inviter: str, name: str, region: str = "", guest: bool = False) -> InvitationToken:
        async def invite(core: Core) -> InvitationToken:
            await core.barrier()
            return await core.sites.joining.invite(InvitationBody(name, region or None, guest), core.now())

        return await self.sites[inviter].insist(invite)

    async def join(self, site: SimulatedSite, token: InvitationToken) -> None:
        await site.insist(lambda core: join_sites(site.api_of(core), JoinBody(token=str(token))))
        self.sites[token.site] = site

    async def remove(self, name: str, by: str) -> None:
        await self.sites[by].confirm(commands.RemoveSite(name))

    def cut(self, name: str, inbound: bool = True, outbound: bool = True, origin: bool = True) -> None:
        for other in (*[ORIGIN] * origin, *self.sites.keys() - {name}):
            self.network.severed_sites.update([(other, name)] * inbound + [(name, other)] * outbound)

    def heal(self) -> None:
        self.network.severed_sites.clear()

    def is_linked(self, name: str, others: Iterable[str]) -> bool:
        controllers = self.sites[name].controllers
        return all(each.core.sites.is_reachable(other) for other in others for each in controllers)
