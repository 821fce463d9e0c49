"""One seeded run in which sites join and are removed, amid cuts, power cuts, restores and a lying guest.

Each site must come to know exactly the sites that the operators were told of. No fault may stop a server,
slow a start in a site that is cut off, or give a call the answer of another site or question.
"""

import asyncio
import tempfile
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.simulation.clusters import Cluster, simulate_surroundings
from tests.support.simulation.fleets import Fleet, SimulatedSite
from tests.support.simulation.world import MB, play
from weightline.controller.core import Core
from weightline.origin import layout
from weightline.origin.layout import Claim
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence
from weightline.records.sites import Site
from weightline.records.starts import StartSpec, State
from weightline.sites import Call
from weightline.sites.messages import Members

ROUNDS = 8
STEPS = ["cut_off", "restore", "remove_or_rejoin"] * 2
STEPS += [
    "power_cut",
    "lose_leader",
    "back_up",
    "accept_loss",
    "contest",
    "lie",
    "drill",
    "take_over",
    "leave",
]
PATIENCE_S = 60.0
SERVED = "served:1"
QUICK_S, RETURN_S = 2.5, 4.0
"""Less than any of the links' time limits, and more than the network's longest delays."""
ECHO = Call("echo", int, tuple[str, str, int], from_guests=True)
TRUSTED_ECHO = Call("trusted-echo", int, tuple[str, str, int])


class Memberships(Fleet):
    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(Random(seed), folder)
        self.counts: Counter[str] = Counter()
        self.story: list[str] = []
        self.guests = {"rented"}
        self._backups: dict[Cluster, bytes] = {}
        self._removed_at: list[tuple[Cluster, str, int]] = []
        self._outcasts: dict[str, Cluster] = {}
        self._servers: list[str] = []

    @property
    def trusted(self) -> list[str]:
        return [name for name in self.sites if name not in self.guests]

    @property
    def inviters(self) -> list[str]:
        return [name for name in self.trusted if name not in self.network.behind_nat]

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.network.behind_nat.update(self.rng.choice([[], ["rented"], ["rented", "far"]]))
        home = await self.add("home", "eu")
        await self._start_server(home)
        self._backups[home] = await home.back_up()
        await self.add("far", "us", machines=0)
        await self.add("rented", "us", guest=True, invited_by=self.rng.choice(self.inviters), machines=0)
        for _ in range(ROUNDS):
            await self._check()
            step = getattr(self, self.rng.choice(STEPS))
            self.story.append(f"{step.__name__} {(name := self.rng.choice(sorted(self.sites)))}")
            self.counts[step.__name__] += 1
            await step(name)
        await self._check()

    async def cut_off(self, name: str) -> None:
        self.cut("home", *self.rng.choice([(True, True), (True, False), (False, True)]))
        await asyncio.sleep(self.rng.choice([0, 1, 7]))
        home = self.sites["home"]
        await home.submit(commands.StopStarts((await self._start(home, QUICK_S),)))
        await self._call(name, "home", may_fail=True)
        self.heal()

    async def power_cut(self, name: str) -> None:
        (cluster := self.sites[name]).kill()
        await asyncio.sleep(self.rng.choice([0.5, 7]))
        for each in cluster.controllers:
            each.boot()

    async def lose_leader(self, name: str) -> None:
        """A call that is on its way is answered by the next one."""
        asker, leader = self.rng.choice(self.inviters), self.sites[name].leader
        if is_paused := self.rng.random() < 0.5:
            leader.process.paused = True
        else:
            self.network.kill(leader.process, with_goodbye=self.rng.random() < 0.5)
        await self._call(asker, name, timeout_s=15.0)
        leader.process.resume() if is_paused else leader.boot()

    async def back_up(self, name: str) -> None:
        self._backups[self.sites[name]] = await self.sites[name].back_up()

    async def restore(self, name: str) -> None:
        """It is cut off meanwhile, so no other site can remind it."""
        if (cluster := self.sites[name]) not in self._backups:
            cluster = self.sites[name := "home"]
        self.cut(name, origin=False)
        if self.rng.random() < 0.5:
            await self._lose_disks(name)
        await cluster.restore(self._backups[cluster])
        await self.until(lambda: self._wrong_list(name) if cluster.is_whole else "the recovery does not end")
        self.heal()

    async def accept_loss(self, name: str) -> None:
        self.cut(name, origin=False)
        await self._lose_disks(name)
        await (cluster := self.sites[name]).accept_loss()
        await self.until(lambda: self._wrong_list(name) if cluster.is_whole else "the recovery does not end")
        self.heal()

    async def remove_or_rejoin(self, name: str) -> None:
        if self._outcasts and self.rng.random() < 0.6:
            name, cluster = self._outcasts.popitem()
            await self.join(
                cluster, await self.invite(self.rng.choice(self.inviters), name, "us", name in self.guests)
            )
        elif name != "home":
            await self.back_up(at := self.rng.choice([each for each in self.trusted if each != name]))
            self._removed_at.append((self.sites[at], name, self.sites[at].state.sites[name].tenure))
            self.cut(self.rng.choice([at, name]), origin=False)
            self._outcasts[name] = outcast = self.sites.pop(name)
            await self.remove(name, at)
            if self.rng.random() < 0.5:
                await self.restore(at)
            self.heal()
            await self.until(lambda: not outcast.state.sites[name].removed and "a removed site is never told")

    async def contest(self, _: str) -> None:
        """Two sites that cannot hear each other admit a cluster each, under one name."""
        if len(self.inviters) < 2 or "new" in (*self.sites, *self._outcasts):
            return
        inviters = self.rng.sample(self.inviters, 2)
        self.cut(inviters[0], origin=False)
        rivals = [(await self._new_cluster("new"), await self.invite(each, "new", "us")) for each in inviters]
        outcomes = await asyncio.gather(*(self.join(*each) for each in rivals), return_exceptions=True)
        codes = {outcome and outcome.reason.code for outcome in outcomes}
        assert codes == {None, Code.NAME_IN_USE}, f"two sites got one name: {outcomes}; {self.story}"
        rivals[outcomes[0] is None][0].kill()
        self.heal()

    async def lie(self, _: str) -> None:
        for guest in self.guests & self.sites.keys():
            leader, known = self.sites[guest].leader, self.sites[guest].state.sites
            lies = (
                replace(known["home"], removed=True),
                replace(known[guest], name="made-up", guest=False),
                replace(known[guest], guest=False, region="eu", serial=known[guest].serial + 1),
            )
            for link in leader.core.sites.links.open.values():
                leader.process.call_soon(link.channel.send, Members((self.rng.choice(lies),)))
            await asyncio.sleep(1)
            with suppress(WeightlineError):
                await self.sites[guest].on_one(lambda core: core.sites.ask("home", TRUSTED_ECHO, 0))
                raise AssertionError(f"a guest is taken for a trusted site; {self.story}")

    async def drill(self, name: str) -> None:
        """It has production's authority, as if its keys had been copied, so only its own restraint counts."""
        spare = await self._new_cluster("spare")
        for each in spare.controllers:
            each.process.trust.authority = self.sites["home"].leader.process.trust.authority
        await asyncio.sleep(1)
        await spare.restore(await self.sites["home"].back_up(), drill=True)
        await asyncio.sleep(3)
        assert "spare" not in self.network.have_called_out, f"a drill called another site; {self.story}"
        spare.kill()

    async def take_over(self, name: str) -> None:
        """The heir has other authorities. It knows the fleet, but must join again."""
        if name == "home" or name in self.guests:
            return
        backup = await self.sites[name].back_up()
        await asyncio.sleep(1)
        self.sites[name].kill()
        self.sites[name] = heir = await self._new_cluster(name)
        if self.rng.random() < 0.7:
            blank = heir.leader.core.sites.home.blank_record()
            await heir.confirm(commands.DescribeSite(blank, name, "us", None, False))
        await asyncio.sleep(1)
        await heir.restore(backup, take_over=True)
        await self.until(lambda: self._wrong_list(name) if heir.is_whole else "the recovery does not end")
        await self.remove(name, "home")
        await self.join(heir, await self.invite("home", name, "us"))

    async def leave(self, name: str) -> None:
        """It removes itself during a cut, and afterwards cannot dial anybody."""
        if name != "home" and name not in self.network.behind_nat:
            self.cut(name, origin=False)
            await asyncio.sleep(7)
            await self.remove(name, name)
            self._outcasts[name], hidden = self.sites.pop(name), self.network.behind_nat
            self.network.behind_nat = set(self.sites)
            self.heal()
            await self.until(lambda: self._wrong_list("home"))
            self.network.behind_nat = hidden

    async def _lose_disks(self, name: str) -> None:
        cluster = self.sites[name]
        await asyncio.sleep(1)
        cluster.lose_disks(self.rng.sample(cluster.controllers, self.rng.randrange(3)))
        await asyncio.sleep(1)

    async def _new_cluster(self, name: str) -> SimulatedSite:
        await (cluster := SimulatedSite(name, self)).open()
        return cluster

    def booted(self, core: Core) -> None:
        async def echo(sender: Site, number: int) -> tuple[str, str, int]:
            for cluster, name, tenure in self._removed_at:
                is_here = any(each.core is core for each in cluster.controllers)
                assert not (is_here and (sender.name, sender.tenure) == (name, tenure)), (
                    "a removed site is served"
                )
            return sender.name, core.sites.me.name, number

        core.sites.serve(ECHO, echo)
        core.sites.serve(TRUSTED_ECHO, echo)

    async def _call(self, asker: str, site: str, may_fail: bool = False, timeout_s: float = 5.0) -> None:
        number = self.rng.getrandbits(32)
        running = [
            each for each in self.sites[asker].controllers if not (each.process.dead or each.process.paused)
        ]
        controller = self.rng.choice(running)
        try:
            answer = await controller.process.spawn(controller.core.sites.ask(site, ECHO, number, timeout_s))
        except WeightlineError as error:
            assert may_fail and error.reason.cause == "site_unreachable", (
                f"a call failed: {error}; {self.story}"
            )
        else:
            assert answer == (asker, site, number), f"a call got another's answer: {answer}; {self.story}"

    async def _start_server(self, cluster: Cluster) -> None:
        manifest = manifest_of(SERVED, **{SERVED: MB})

        async def claim(core: Core) -> None:
            await core.origin.bucket.put(f"{layout.holds_folder(SERVED)}/{layout.new_id()}", b"[]")
            await core.origin.claim(Claim(manifest, 1, 0, core.catalog.cluster))

        await cluster.insist(claim)
        await cluster.submit(commands.SaveVersion(manifest, 1, 0))
        (self._machine,) = cluster.machines
        await self.until(lambda: "m0" not in cluster.state.inventories and "m0 does not join")
        await asyncio.sleep(1)
        self._servers.append(await self._start(cluster, 30.0))

    async def _start(self, cluster: Cluster, within_s: float) -> str:
        began, key = asyncio.get_running_loop().time(), self.rng.randbytes(8).hex()
        (start,) = (await cluster.submit(commands.CreateStarts(key, StartSpec(SERVED, 0), 1))).starts
        await self.until(lambda: start.name not in self._machine.agent.servers and f"no server for {start}")
        assert asyncio.get_running_loop().time() - began < within_s, f"a start waited for a cut; {self.story}"
        return start.name

    async def _check(self) -> None:
        await self.until(lambda: next(filter(None, map(self._wrong_list, self.sites)), None))
        for start in self._servers:
            server = self._machine.agent.servers.get(start)
            assert server and not server.stopping, f"a server was stopped; {self.story}"
        await self.until(self._unadopted)
        await self.until(self._unheard, RETURN_S)
        await self.until(self.unlinked)
        await self._call(self.rng.choice(sorted(self.sites)), self.rng.choice(self.trusted), timeout_s=15.0)
        await self.until(self.unlinked)

    def unlinked(self) -> str | None:
        return next(
            (f"{name} stays apart" for name in self.sites if not self.is_linked(name, self.sites)), None
        )

    async def until(self, wrong: Callable[[], object], within_s: float = PATIENCE_S) -> None:
        for _ in range(round(within_s / 0.1)):
            if not (problem := wrong()):
                return
            await asyncio.sleep(0.1)
        raise AssertionError(f"{problem}; {self.story}")

    def _unheard(self) -> str | None:
        """After a power cut the agent takes seconds to come back, which the next step must not be charged."""
        leader = self.sites["home"].leader
        return None if leader and leader.core.telemetry.presence("m0") is Presence.HEARD else "m0 is unheard"

    def _unadopted(self) -> str | None:
        starts = self.sites["home"].state.starts
        is_running = all(name in starts and starts[name].state is State.RUNNING for name in self._servers)
        return None if is_running else "a server is not adopted"

    def _wrong_list(self, name: str) -> str | None:
        wanted = {
            each: (each == name, each in self.guests, "eu" if each == "home" else "us") for each in self.sites
        }
        known = self.sites[name].state.sites.values()
        shown = {site.name: (site.own, site.guest, site.region) for site in known if not site.removed}
        return None if shown == wanted else f"a list of sites is wrong: {name} has {shown}"


def simulate_memberships(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-sites-") as folder:
        return play(Memberships(seed, Path(folder)), f"--memberships --first {seed} --seeds 1")
