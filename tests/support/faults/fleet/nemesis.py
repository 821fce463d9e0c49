"""Faults on nodes, on whole sites and between sites, side by side. Kinds are dealt from shuffled decks."""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from random import Random
from types import SimpleNamespace

from tests.support.faults.caller import WEIGHTLINE, must, run_program
from tests.support.faults.fleet import flood
from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.deployers import ask_server
from tests.support.faults.nemesis import Lane, a_while_s
from tests.support.faults.scenario import all_controllers_vote

CUTS = ["cut", "cut_in", "cut_out"]
ANY_NODE = ["kill", "crash", "pause", *CUTS, "full_disk", "wipe", "old_disk"]
DECKS = {
    "controller": [*ANY_NODE, "depose", "lose_a_write"],
    "agent": [*ANY_NODE, "kill_keeper", "kill_server", "spot", "long_silence"],
    "site": ["power", "freeze", "wipe_machines", "old_machines", "no_catalog", "flood"],
    "link": CUTS,
    "origin": ["kill", "pause"],
}
NOTICE_S, FLOOD_S, NO_CATALOG_S = 12, 8, 14


class Deck:
    def __init__(self, kinds: list[str], rng: Random) -> None:
        self.kinds, self.undealt = kinds, set(kinds)
        self._rng, self._left = rng, list[str]()

    def deal(self) -> str:
        self._left = self._left or self._rng.sample(self.kinds, len(self.kinds))
        self.undealt.discard(self._left[-1])
        return self._left.pop()


class SiteLane(Lane):
    """Its `nodes` are one site's controllers."""

    def __init__(self, callers: Callers, site: str, rng: Random) -> None:
        self.caller, self.machines = callers.at(site), callers.fleet.sites[site]["machines"]
        controllers = callers.fleet.sites[site]["controllers"]
        super().__init__(callers.fleet, SimpleNamespace(caller=self.caller), controllers, {}, rng)
        self._callers, self._site = callers, site

    async def long_silence(self, node: str) -> None:
        """Long enough for the machine to be declared dead, so that its servers must be adopted."""
        with self._noted("cut", node):
            await self.local.act("cut", node)
            await asyncio.sleep(NO_CATALOG_S)
            await self.local.act("heal", node)

    async def kill_server(self, node: str) -> None:
        for start in (await self.caller.list_all(f"/v1/starts?state=running&machine={node}&"))[-1:]:
            await ask_server(start, "die", {})

    async def spot(self, node: str) -> None:
        """A drain with a deadline, in which the machine may be cut off or its agent restarted."""
        began, machines = time.time(), {"machines": [node]}
        if self.rng.random() < 0.5:
            body = machines | {"within_s": NOTICE_S}
            await self.caller.insist("POST", "/v1/fleet/drain", body, self._callers.new_key())
        elif node not in self.local.not_upgraded:
            folder = self.local.config_of(node).parent
            await run_program(*WEIGHTLINE, "leave", "--within", f"{NOTICE_S}s", "--dir", folder)
        if by := (await self.caller.insist("GET", f"/v1/machines/{node}"))["reply"].get("drain_by"):
            shown, meanwhile = time.time(), self.rng.choice(["cut", "restart", None])
            await asyncio.sleep(2)
            if meanwhile:
                with self._noted("crash" if meanwhile == "restart" else "cut", node, in_a_drain=True):
                    await self.local.act(meanwhile, node)
                    if meanwhile == "cut":
                        await asyncio.sleep(by + 2 - time.time())
                        await self.local.act("heal", node)
            await asyncio.sleep(by + 2 - time.time())
            if node not in self.local.not_upgraded:
                self.caller.recorder.note("deadline", machine=node, shown=shown, by=by, meanwhile=meanwhile)
        await self.caller.insist("POST", "/v1/fleet/uncordon", machines, self._callers.new_key())
        self.caller.recorder.note("operation", action="drain", nodes=[node], began=began)

    async def power(self) -> None:
        await self._break("kill", "restart", *self.nodes, *self.machines)

    async def freeze(self) -> None:
        await self._break("pause", "resume", *self.nodes, *self.machines)

    async def wipe_machines(self) -> None:
        """The site loses power. All its machines and one controller come back empty."""
        with self._noted("wipe", *self.nodes, *self.machines):
            await self.local.act("kill", *self.nodes, *self.machines)
            for node in (self.rng.choice(self.nodes), *self.machines):
                self.local.wipe(node)
            await self.local.act("restart", *self.nodes, *self.machines)

    async def old_machines(self) -> None:
        """The same, with the disks that they had at an earlier loss of power."""
        forgetful = self.rng.choice(self.nodes), *self.machines
        for action, change in (("kill", self.local.copy_disk), ("old_disk", self.local.roll_back)):
            with self._noted(action, *self.nodes, *self.machines):
                await self.local.act("kill", *self.nodes, *self.machines)
                await asyncio.gather(*map(change, forgetful))
                await self.local.act("restart", *self.nodes, *self.machines)
            await all_controllers_vote(self.caller)
            await asyncio.sleep(10 * (action == "kill"))

    async def no_catalog(self) -> None:
        """Servers crash while most controllers are away."""
        action, undo = self.rng.choice([("kill", "restart"), ("pause", "resume"), ("cut", "heal")])
        asked, starts = time.time(), await self.caller.list_all("/v1/starts?state=running&")
        running = [start for start in starts if start["machine"] in self.machines]
        with self._noted(action, *(most := self._majority_with(self.rng.choice(self.nodes)))):
            await self.local.act(action, *most)
            await asyncio.sleep(2)
            hit = Random(self.rng.random()).sample(running, len(running) * 2 // 3)
            await asyncio.gather(*(ask_server(start, "die", {}) for start in hit))
            await asyncio.sleep(NO_CATALOG_S - 2)
            ids = [start["id"] for start in hit]
            self.caller.recorder.note("no_catalog", asked=asked, starts=ids, old=self.local.not_upgraded)
            await self.local.act(undo, *most)

    async def flood(self) -> None:
        if self._callers.teams:
            site = self._site if self._site in self.local.trusted else self.local.trusted[0]
            file, record = self._callers.file_of(site, "noisy"), self.caller.recorder.folder
            await must(sys.executable, "-m", flood.__name__, file, record, site, FLOOD_S)


class Nemesis:
    def __init__(self, callers: Callers, seconds: float, only: list[str]) -> None:
        self._callers, self._fleet, self._seconds = callers, callers.fleet, seconds
        self._began = time.monotonic()
        wanted = {
            name: [kind for kind in kinds if not only or {name, f"{name}:{kind}"} & set(only)]
            for name, kinds in DECKS.items()
            if name != "link" or len(self._fleet.sites) > 1
        }
        self._decks = {name: Deck(kinds, callers.random(name)) for name, kinds in wanted.items() if kinds}

    async def run(self) -> None:
        """It goes on past its time until every kind has been dealt, and every node upgraded."""
        await asyncio.gather(*map(self._within, self._fleet.sites), self._between())

    def _is_over(self) -> bool:
        is_due = self._fleet.not_upgraded or any(deck.undealt for deck in self._decks.values())
        return not is_due and time.monotonic() > self._began + self._seconds

    async def _deal(self, name: str, inflict: Callable[[str], Awaitable[None]]) -> None:
        if name in self._decks:
            await inflict(kind := self._decks[name].deal())
            self._callers.recorder.note("dealt", card=f"{name}:{kind}")

    async def _within(self, site: str) -> None:
        rng = self._callers.random(f"faults in {site}")
        lane = SiteLane(self._callers, site, rng)

        async def strike(deck: str, node: str) -> None:
            own = SiteLane(self._callers, site, Random(rng.random()))
            await asyncio.sleep(own.rng.uniform(0, 3))
            await self._deal(deck, lambda kind: getattr(own, kind)(node))

        async def strike_nodes() -> None:
            controller = rng.choice([await lane._leader(), rng.choice(lane.nodes)])
            machines = rng.sample(lane.machines, rng.choice([1, 1, 2]))
            await asyncio.gather(strike("controller", controller), *(strike("agent", m) for m in machines))

        async def strike_site(kind: str) -> None:
            is_joined = kind == "flood" and rng.random() < 0.6
            await asyncio.gather(getattr(lane, kind)(), *([strike_nodes()] if is_joined else []))

        turn = rng.randrange(3)
        while not self._is_over():
            await asyncio.sleep(rng.uniform(3, 14))
            for node in (*lane.nodes, *lane.machines):
                if not self._fleet.lab.processes().own(node):
                    lane.caller.recorder.note("exit", node=node)
                    await self._fleet.act("restart", node)
            await self._upgrade_one(lane)
            await (strike_nodes() if (turn := turn + 1) % 3 else self._deal("site", strike_site))
            await all_controllers_vote(lane.caller)

    async def _upgrade_one(self, lane: SiteLane) -> None:
        """In the manual's order, with faults between, so that those fall on a cluster of two releases."""
        for node in self._fleet.not_upgraded[:1]:
            with lane.caller.recorder.fault("upgrade", node):
                await self._fleet.upgrade_next()
                await all_controllers_vote(lane.caller)
            await asyncio.sleep(3)

    async def _between(self) -> None:
        rng, recorder = self._callers.random("faults between sites"), self._callers.recorder

        async def hold(kind: str, target: str) -> None:
            with recorder.fault(action := kind.replace("_", "-"), target):
                await self._fleet.act(action, target)
                await asyncio.sleep(2 + a_while_s(rng))
                await self._fleet.act({"kill": "restart", "pause": "resume"}.get(kind, "heal"), target)

        while not self._is_over():
            for deck in ("link", "origin", "link"):
                await asyncio.sleep(rng.uniform(2, 10))
                target = f"site:{rng.choice(list(self._fleet.sites))}" if deck == "link" else deck
                if not self._is_over():
                    await self._deal(deck, lambda kind, target=target: hold(kind, target))
