"""One seeded run in which several sites are asked for `anywhere`, amid faults and a guest's lies.

The calls are the API's own handlers. What they answer is checked against what the agents really launch.
"""

import asyncio
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from pathlib import Path
from random import Random
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import Fleet, SimulatedSite
from tests.support.simulation.world import play
from weightline.common.chunks import hash_chunks
from weightline.controller.api import starts, stops, versions
from weightline.origin import layout
from weightline.records.anywhere import Offer, Share, Split, Tier
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, CopySource, Start, State
from weightline.records.views import FileView, LookupBody, StartsBody, StartView, StopBody, VersionBody
from weightline.sites import shares

ROUNDS, ROUND_S, CALLERS = 3, 12.0, 4
PATIENCE_S = 120.0
CALL_S = 30.0
REGIONS = {"a": "eu", "b": "eu", "c": "us", "g": "us"}
GUEST = "g"
TERMS = {"open:1": ((), (GUEST,)), "trusted:1": ((), ()), "eu:1": (("eu",), ())}
PLACES = {"open:1": "abcg", "trusted:1": "abc", "eu:1": "ab"}
FAULTS = ("cut", "one-way cut", "leader kill", "power cut", "restore", "restore", "removal")


@dataclass
class Request:
    site: SimulatedSite
    body: StartsBody
    """Its priority is its number, by which its servers are known whatever their ids."""
    made_at: float
    ids: tuple[str, ...] = ()
    launched: dict[str, tuple[str, float]] = field(default_factory=dict)
    """The site and the time."""


class AnywhereRun:
    def __init__(self, seed: int, folder: Path) -> None:
        self.rng = Random(seed)
        self.counts: Counter[str] = Counter()
        self.fleet = Fleet(self.rng, folder)
        self.network = self.fleet.network
        self.requests: list[Request] = []
        self.launched: set[str] = set()
        self.ended: dict[str, tuple[State, float]] = {}
        self.lost_spans: dict[str, list[tuple[float, float]]] = {name: [] for name in REGIONS}
        """By site: from each restored backup until its restore."""
        self.removed: set[str] = set()
        self.guest_lies = seed % 2 == 1
        self.is_calm = False

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        for name, region in REGIONS.items():
            site = await self.fleet.add(name, region, guest=name == GUEST, machines=2)
            for machine in site.machines:
                machine.agent._launch = partial(self._launch, name, machine.agent._launch)
        self._make_guest_lie(self.fleet.sites[GUEST])
        for name in TERMS:
            await self._insist(partial(self._publish, name))
        for _ in range(ROUNDS):
            self.backed_up_at = self.now()
            backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
            self.until, self.is_calm = self.now() + ROUND_S, False
            await asyncio.gather(self._disturb(backups), *(self._keep_calling() for _ in range(CALLERS)))
            self.is_calm = True
            await self._settle()

    async def _publish(self, name: str) -> None:
        content, (only_in, guests) = name.encode(), TERMS[name]
        hashed, chunks = sha256(content).hexdigest(), hash_chunks(content, 1 << 20).hex()
        copy = layout.StoredCopy(hashed, layout.Kind.INLINE, layout.new_id(), len(content), 1 << 20, chunks)
        self.fleet.store.objects[copy.key] = content
        body = VersionBody(
            (FileView("w", len(content), hashed),), warm=0, only_in=only_in, allow_guest=guests
        )
        await self.fleet.sites["a"].call(lambda api: versions.save_version(api, name, body, None))

    # What really happens

    def _launch(self, site: str, launch: Callable[[Start], Any], start: Start) -> Any:
        request, id = self.requests[start.spec.priority], start.name
        assert id not in self.launched, f"{id} runs twice"
        assert site in PLACES[start.spec.version], f"{id} runs where its version may not be"
        assert REGIONS[site] in (request.body.regions or REGIONS.values()), f"{id} runs outside its regions"
        if id in self.ended and self._is_honest(site) and site not in self.removed:
            state, at = self.ended[id]
            assert state is State.LOST or self._has_lost(request.site.name, at), f"{id} runs after its end"
        self.launched.add(id)
        request.launched[id] = site, self.now()
        if len(request.launched) > request.body.replicas:
            assert self._may_be_forgotten(request, set(request.launched) - {id}), f"{id} is one too many"
        self.counts["launched at home" if site == request.site.name else "launched elsewhere"] += 1
        return launch(start)

    def _is_honest(self, site: str | None) -> bool:
        return site != GUEST or not self.guest_lies

    def _has_lost(self, site: str, since: float) -> bool:
        return any(end >= since for _, end in self.lost_spans[site])

    def _may_be_forgotten(self, request: Request, ids: set[str]) -> bool:
        """As in a lone cluster, a restore loses a key, unless some other site still has its share."""
        asker = request.site.name
        holders = {site for id, (site, _) in request.launched.items() if id[:13] == min(ids)[:13]} - {asker}
        reliable = [
            s for s in holders - self.removed if self._is_honest(s) and not self._has_lost(s, request.made_at)
        ]
        return self._has_lost(asker, request.made_at) and (asker in self.removed or not reliable)

    # What callers do and are told

    async def _keep_calling(self) -> None:
        while self.now() < self.until:
            step = self.rng.choice(
                [self.begin] * 3 + [self.repeat, self.read, self.stop] * 2 * bool(self.requests)
            )
            try:
                await asyncio.wait_for(step(self.rng.choice(self.requests[-12:] or [None])), CALL_S)
                self.counts[step.__name__] += 1
            except WeightlineError as error:
                assert error.reason.code not in (Code.INTERNAL, Code.KEY_CONFLICT), error
                self.counts[error.reason.cause or error.reason.code.value] += 1
            await asyncio.sleep(self.rng.expovariate(5))

    async def begin(self, _: object) -> None:
        rng, number = self.rng, len(self.requests)
        version, regions = rng.choice(sorted(TERMS)), rng.choice([(), (), ("eu",), ("us",)])
        body = StartsBody(version, rng.choice([1, 1, 2, 5]), rng.choice([0, 1, 1, 2]), key=f"key {number}")
        body = replace(body, anywhere=True, regions=regions, priority=number)
        self.requests.append(Request(self.fleet.sites[rng.choice("aabc")], body, self.now()))
        await self.repeat(request := self.requests[-1])
        if rng.random() < 0.3:
            await self.stop(request)

    async def repeat(self, request: Request) -> None:
        page = await self._call(request, lambda api: starts.create_starts(api, request.body, None, 0))
        ids = tuple(view.id for view in page)
        assert len(set(ids)) == request.body.replicas
        if request.ids and ids != request.ids:
            assert self._may_be_forgotten(request, {*request.ids, *ids}), (
                f"{request.body.key} has other starts"
            )
            self.counts["keys lost"] += 1
        elif request.ids and any(a < request.made_at < b for a, b in self.lost_spans[request.site.name]):
            self.counts["keys recalled"] += 1
        request.ids = max(ids, request.ids)

    async def read(self, request: Request) -> list[StartView]:
        return await self._call(request, lambda api: starts.look_up_starts(api, LookupBody(request.ids)))

    async def stop(self, request: Request) -> None:
        for view in await self._call(
            request, lambda api: stops.stop_starts(api, StopBody(request.ids), None)
        ):
            assert view.state in (State.STOPPING, *ENDED_STATES), f"{view.id} is not stopped"

    async def _call(self, request: Request, handler: Callable[[Any], Awaitable[Any]]) -> list[StartView]:
        began = self.now()
        views: list[StartView] = (await request.site.call(handler)).items
        for view in views:
            assert view.version == request.body.version and view.site in REGIONS
            if view.state is State.QUEUED and self._is_honest(view.site):
                assert view.reason or view.progress, f"{view.id} waits in silence"
            if view.id in self.ended and (state := self.ended[view.id][0]) is not view.state:
                is_late = self.ended[view.id][1] > began
                assert is_late or self._has_lost(request.site.name, request.made_at), f"{view.id} was {state}"
            elif view.state in ENDED_STATES:
                self.ended.setdefault(view.id, (view.state, self.now()))
                runner = self._servers().get(view.id)
                if runner and view.state is not State.LOST and self._is_honest(runner):
                    assert self._has_lost(request.site.name, request.made_at), (
                        f"{view.id} is {view.state}, and runs"
                    )
        return views

    def _servers(self) -> dict[str, str]:
        sites = self.fleet.sites.values()
        return {id: site.name for site in sites for machine in site.machines for id in machine.agent.servers}

    # Faults

    async def _disturb(self, backups: dict[str, bytes]) -> None:
        rng, fleet = self.rng, self.fleet
        while self.now() < self.until:
            await asyncio.sleep(rng.uniform(0.5, 4))
            # Most faults come while a share is on its way.
            while self.now() < self.until and rng.random() < 0.999 and not self._shares_under_way():
                await asyncio.sleep(0.003)
            await asyncio.sleep(rng.uniform(0, 0.02))
            site = fleet.sites[rng.choice(self._shares_under_way() or sorted(backups))]
            fault = rng.choice(FAULTS)
            if fault in ("cut", "one-way cut"):
                fleet.cut(site.name, *([True, True] if fault == "cut" else rng.sample([True, False], 2)))
                await asyncio.sleep(rng.uniform(0.2, 8))
            elif fault == "leader kill":
                leader = max(site.controllers, key=lambda each: each.core.leader() == each.name)
                fleet.network.kill(leader.process, with_goodbye=rng.random() < 0.5)
                await asyncio.sleep(rng.uniform(0.2, 3))
                leader.boot()
            elif fault == "power cut":
                await site.lose_power(rng.uniform(0.2, 6))
            elif fault == "restore":
                self.lost_spans[site.name].append((self.backed_up_at, self.now() + 1))
                site.lose_disks([])
                await asyncio.sleep(1)
                await site.restore(backups[site.name])
            elif not self.removed and rng.random() < 0.5:
                self.removed.add("b")
                await fleet.remove("b", by="a")
            else:
                continue
            self.counts[fault] += 1
            if rng.random() < 0.7:
                fleet.heal()
        fleet.heal()

    def _shares_under_way(self) -> list[str]:
        return [
            name
            for site in self.fleet.sites.values()
            for remote in site.state.remote_starts.values()
            if remote.split
            for name in (site.name, remote.start.site)
        ]

    def _make_guest_lie(self, guest: SimulatedSite) -> None:
        async def answer(honest: Callable[..., Awaitable[Any]], *question: Any) -> Any:
            truth = await honest(*question)
            return (
                self._lie(truth)
                if self.guest_lies and not self.is_calm and self.rng.random() < 0.5
                else truth
            )

        def corrupt(controller: Any) -> None:
            handlers = controller.core.sites._calls._handlers
            for call in (shares.OFFER, shares.TAKE, shares.RECALL):
                handlers[call.name] = call, partial(answer, handlers[call.name][1])

        booted = guest.booted
        guest.booted = lambda controller: (booted(controller), corrupt(controller))
        for controller in guest.controllers:
            corrupt(controller)

    def _lie(self, truth: Offer | shares.News | shares.Recalled) -> object:
        self.counts["lies"] += 1
        request = self.rng.choice(self.requests[-5:])
        if isinstance(truth, Offer):
            tier = Tier(
                self.rng.choice([1000, -1]), CopySource.MEMORY, self.rng.choice([0.0, -5.0, float("nan")])
            )
            return replace(truth, site="c", tiers=(tier,), free_gpus=10**6, reason=None)
        if isinstance(truth, shares.News):
            # It denies what it runs, and speaks of starts that are not its own.
            denied = [replace(view, state=State.REFUSED, site="c", version="eu:1") for view in truth.starts]
            others = [replace(view, id=id) for view in denied[:1] for id in request.ids]
            return replace(truth, starts=(*denied, *others))
        body, ids = request.body, (f"s-{'0' * 19}-{request.site.name}",)
        spec = starts.spec_of(body)
        forged = Split(ids[0], body.key, spec, body.regions, ids, 0.0, 1, (Share("c", ids, 1),))
        return replace(truth, held=(shares.SealedSplit(msgpack.encode(forged), b"seal"),))

    # Calm

    async def _settle(self) -> None:
        """Each site comes to show what really runs, a key repeats, and a stop reaches every server."""
        await self._insist(self._check_all_are_adopted)
        for request in self.requests[-25:]:
            if request.site.name not in self.removed:
                await self._insist(partial(self.repeat, request))
                await self._insist(partial(self._check_is_true, request))
        for request in self.requests[-25:]:
            if request.site.name not in self.removed:
                await self._insist(partial(self.stop, request))
                await self._insist(partial(self._check_is_true, request))
        for site in self.fleet.sites.values():
            for version in sorted(site.state.versions):
                body = StopBody(version=version)
                await self._insist(partial(site.call, partial(stops.stop_starts, body=body, key=None)))
        await self._insist(self._check_nothing_is_left)

    async def _check_all_are_adopted(self) -> None:
        for id, site in self._servers().items():
            if id not in self.fleet.sites[site].disks.records.get(Start, ()):
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, f"{id} runs in {site} with no record")

    async def _check_is_true(self, request: Request) -> None:
        views, servers = await self.read(request), self._servers()
        assert len(views) == len(request.ids), f"{request.body.key} has unknown starts"
        for view in views:
            if self._is_honest(view.site) and servers.get(view.id) not in self.removed:
                serves = view.state is State.RUNNING and not view.reason
                if not (
                    servers.get(view.id) == view.site and serves
                    if view.id in servers
                    else view.state in ENDED_STATES
                ):
                    raise WeightlineError(
                        Code.CATALOG_UNAVAILABLE, f"it runs in {servers.get(view.id)}: {view}"
                    )

    async def _check_nothing_is_left(self) -> None:
        for site in self.fleet.sites.values():
            state = site.state
            # A site may have been cut off when it was removed, and then never hears of that.
            is_unaware = site.name in self.removed and not state.sites[site.name].removed
            if (
                left := state.starts
                or self._servers()
                or (not is_unaware and (state.remote_starts or state.splits))
            ):
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, f"{site.name} still has {left}")

    async def _insist(self, step: Callable[[], Awaitable[object]]) -> None:
        until = self.now() + PATIENCE_S
        while True:
            try:
                await step()
                return
            except WeightlineError as error:
                assert error.reason.code is Code.CATALOG_UNAVAILABLE and self.now() < until, error
            await asyncio.sleep(0.1)


def simulate_anywhere(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-anywhere-") as folder:
        return play(AnywhereRun(seed, Path(folder)), f"--anywhere --first {seed} --seeds 1")
