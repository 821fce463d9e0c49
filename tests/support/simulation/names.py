"""One seeded run in which several sites save, start, retire and purge the same few names, amid faults.

The calls are the API's own handlers. Each answer is checked against those that were given before it began.
"""

import asyncio
import math
import tempfile
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from hashlib import sha256
from itertools import count
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import Fleet, SimulatedSite
from tests.support.simulation.world import play
from weightline.catalog.archive import with_files
from weightline.common.chunks import hash_chunks
from weightline.controller.api import versions as calls
from weightline.controller.api.context import Api
from weightline.controller.api.version_lists import NAMES, VIEWS, NamesWanted, ViewsWanted
from weightline.origin import layout
from weightline.origin.register import shelf_of
from weightline.policy.scheduler.rulings import CONSENT_S
from weightline.policy.sites.rulings import SHELVES
from weightline.protocol.messages import Proving, ProvingTurn
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.pods import PodRequest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.starts import Owner, StartSpec, State
from weightline.records.views import FileView, VersionBody, VersionView
from weightline.sites.consent import MOVE, Motion
from weightline.sites.names import FIND, Search
from weightline.sites.registrar import LOOK_S
from weightline.sites.rulings import COMPARE, Checksums

ROUNDS, ROUND_S, NAMES_A_ROUND, CALLERS = 3, 12.0, 6, 5
PATIENCE_S = 60.0
CALL_S = 30.0
REGIONS = {"a": "eu", "b": "eu", "c": "us", "g": "us", "late": "us"}
GUEST = "g"
TERMS = [((), ())] * 3 + [((), (GUEST,))] * 2 + [(("eu",), ()), (("c",), (GUEST,))]
REFUSALS = (Code.CONFLICT, Code.FORBIDDEN, Code.UNKNOWN_VERSION, Code.ORIGIN_UNAVAILABLE)


class Story:
    """What callers have been told of one name."""

    def __init__(self) -> None:
        self.content: tuple | None = None
        self.saved_at = math.inf
        self.retired_at = defaultdict[str, float](lambda: math.inf)
        """By site: from when it must refuse starts."""
        self.may_be = Counter[str]()
        """The calls to retire, purge or force that have not been refused."""


class SharedNames:
    def __init__(self, seed: int, folder: Path) -> None:
        self.rng = Random(seed)
        self.counts: Counter[str] = Counter()
        self.fleet = Fleet(self.rng, folder)
        self.network, self.store = self.fleet.network, self.fleet.store
        self.stories = defaultdict[str, Story](Story)
        self.removed: set[str] = set()
        self.retired_apart: list[tuple[SimulatedSite, str]] = []
        """Each was told that it has retired that only for itself, and to retry."""
        self.restored: set[str] = set()
        """In this round. Their catalogs may show starts and deployments that have ended."""

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        await self._begin_alone(await self.fleet.add("a", REGIONS["a"]))
        for name in ("b", "c", GUEST):
            await self._join(name)
        for number in range(ROUNDS):
            self.names = [f"m{index}:{number}" for index in range(NAMES_A_ROUND)]
            self.names += self.rng.sample(sorted(self.stories), min(2, len(self.stories)))
            backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
            self.until = self.now() + ROUND_S
            await asyncio.gather(self._disturb(backups), *(self._keep_calling() for _ in range(CALLERS)))
            await self._settle()
            await self._lose_a_claim()
            await self._steer_a_pod()
        await self._forget_an_unheard_save()

    async def _begin_alone(self, site: SimulatedSite) -> None:
        self.names = ["old:0", "old:1"]
        for name in self.names:
            while self.stories[name].saved_at == math.inf:
                await self._try(self.publish(site, name), "publish")
            await self.retire(site, name, forcing=0)
        await self.purge(site, "old:0")

    async def _join(self, name: str) -> None:
        """It is bound by all earlier retirements at once, even if it then reaches only the origin."""
        retired = [each for each, story in self.stories.items() if story.retired_at["a"] < self.now()]
        site = await self.fleet.add(name, REGIONS[name], guest=name == GUEST, invited_by="a")
        if self.rng.random() < 0.5:
            self.fleet.cut(name, origin=False)
        for each in retired:
            self.stories[each].retired_at[name] = self.now()
        await asyncio.gather(*(self._try(self.start(site, each), "start") for each in retired))
        self.fleet.heal()

    async def _keep_calling(self) -> None:
        steps = [self.publish, self.start] * 5 + [self.scale, self.retire, self.purge, self.clear] * 2
        steps += [self.warm, self.show, self.lie, self.contend, self.contend, self.delete, self.give_up]
        while self.now() < self.until:
            step, site = self.rng.choice(steps), self.rng.choice(list(self.fleet.sites.values()))
            await self._try(step(site, self.rng.choice(self.names)), step.__name__)
            self._check_catalogs()
            await asyncio.sleep(self.rng.expovariate(4))

    async def _try(self, call: Awaitable[None], what: str) -> None:
        try:
            await asyncio.wait_for(call, CALL_S)
            self.counts[what] += 1
        except WeightlineError as error:
            assert error.reason.code is not Code.INTERNAL, error
            self.counts[error.reason.cause or error.reason.code.value] += 1
        except TimeoutError:
            raise AssertionError(f"a call hangs: {what}") from None

    async def publish(self, site: SimulatedSite, name: str) -> None:
        """Few contents exist, so versions share files, and rivals often differ only in their terms."""
        only_in, guests = self.rng.choice(TERMS)
        files = tuple(self._upload(path, f"{path} {self.rng.randrange(3)}".encode()) for path in "xy")
        body = VersionBody(files, warm=self.rng.choice([0, 1]), only_in=only_in, allow_guest=guests)
        self._see(await site.call(lambda api: calls.save_version(api, name, body, None)))
        self.stories[name].saved_at = min(self.stories[name].saved_at, self.now())

    async def show(self, site: SimulatedSite, name: str) -> None:
        with self._known_by_now(site, [name]):
            self._see(
                await site.call(
                    lambda api: calls.get_version(api, name, calls.LatestQuery(), SimpleNamespace(headers={}))
                )
            )

    @contextmanager
    def _known_by_now(self, site: SimulatedSite, names: Iterable[str]) -> Iterator[None]:
        is_due = all(
            self.stories[n].saved_at < self.now() and (site.name != GUEST or self._admits(n, GUEST))
            for n in names
        )
        try:
            yield
        except WeightlineError as error:
            if is_due and site.name not in self.removed:
                assert error.reason.code is not Code.UNKNOWN_VERSION, f"a saved version is unknown: {names}"
            raise

    async def start(self, site: SimulatedSite, name: str) -> None:
        began, further = self.now(), {"x": self.rng.choice(self.names)} if self.rng.random() < 0.2 else {}
        spec = StartSpec(name, 0, with_versions=further)
        with self._known_by_now(site, spec.versions):
            (start,) = (
                await site.command(commands.CreateStarts(self.rng.randbytes(8).hex(), spec, 1))
            ).starts
        if start.state is State.REFUSED:
            raise WeightlineError.of(start.reason)
        for each in spec.versions:
            assert self._admits(each, site.name), f"a start is admitted where it may not be: {each}"
            assert began < self.stories[each].retired_at[site.name], f"a retired version starts: {each}"

    async def scale(self, site: SimulatedSite, name: str) -> None:
        deployment = name.replace(":", "-")
        await site.command(commands.SetDeployment(deployment, StartSpec(name, 0), 1, RollLimits(drain_s=0)))

    async def warm(self, site: SimulatedSite, name: str) -> None:
        await site.command(commands.WarmVersion(name, 1, keep=False))

    async def clear(self, site: SimulatedSite, name: str) -> None:
        with suppress(WeightlineError):
            await site.command(commands.DeleteDeployment(name.replace(":", "-")))
        await site.command(commands.StopStarts(version=name))

    async def contend(self, site: SimulatedSite, name: str) -> None:
        """A deployment is set in one site just while another site retires its version."""

        async def scale_soon() -> None:
            await asyncio.sleep(self.rng.uniform(0, 0.08))
            await self.scale(self.rng.choice(list(self.fleet.sites.values())), name)

        await asyncio.gather(
            self._try(scale_soon(), "scale"), self._try(self.retire(site, name, 0), "retire")
        )

    async def delete(self, site: SimulatedSite, name: str) -> None:
        """One site retires and purges a version just while another imports and starts it."""
        other = self.rng.choice(list(self.fleet.sites.values()))
        name = next((s.spec.version for s in other.state.starts.values() if self.rng.random() < 0.3), name)
        starting = asyncio.create_task(self._try(self.start(other, name), "start"))
        try:
            await self.retire(site, name, forcing=0)
            await self.purge(site, name)
        finally:
            await starting

    async def retire(self, site: SimulatedSite, name: str, forcing: float = 0.15) -> None:
        story, members = self.stories[name], self._trusted()
        view = await self._withdraw(calls.retire_version, "retired", site, name, forcing)
        for each in (
            set(members) - set(view.unheard or ()) - self.removed if site.name not in self.removed else ()
        ):
            story.retired_at[each] = min(story.retired_at[each], self.now())

    async def purge(self, site: SimulatedSite, name: str) -> None:
        await self._withdraw(calls.purge_version, "purged", site, name, 0.15)
        if not self.stories[name].may_be["forced"] and site.name not in self.removed:
            for each in set(self._trusted()) - self.restored:
                starts = self.fleet.sites[each].state.starts.values()
                assert not any(name in s.spec.versions for s in starts), f"a version in use is purged: {name}"

    async def _withdraw(
        self, call: Callable, what: str, site: SimulatedSite, name: str, forcing: float
    ) -> Any:
        query = calls.ForceQuery(self.rng.random() < forcing)
        self.stories[name].may_be.update(asked := [what] + ["forced"] * query.force)
        try:
            return await site.call(lambda api: call(api, name, query, None))
        except WeightlineError as error:
            is_in_force = error.reason.cause == "not_yet_lasting"
            self.retired_apart += [(site, name)] * ("is retired only here" in str(error))
            if error.reason.code in REFUSALS[: 3 if what == "purged" else 4] and not is_in_force:
                self.stories[name].may_be.subtract(asked)
            raise

    async def give_up(self, _: SimulatedSite, name: str) -> None:
        """Every site asks at once whether it may rely on others' custodians. One holder must hear no."""

        async def ask(api: Api) -> bool:
            answers: list[ProvingTurn] = []
            await api.core._serve_agent("m0", Proving(0, name, by="reading"), answers.append)
            return answers[0].turn.counts_s is not None

        def trusted_holders() -> set[str]:
            return {each for each in sites if each != GUEST and sites[each].state.holders.get(name)}

        sites = dict(self.fleet.sites)
        name = max(self.names, key=lambda each: sum(bool(s.state.holders.get(each)) for s in sites.values()))
        holders = trusted_holders()
        answers = await asyncio.gather(*(site.call(ask) for site in sites.values()), return_exceptions=True)
        if relieved := {site for site, answer in zip(sites, answers, strict=True) if answer is True}:
            kept = (holders | trusted_holders()) - relieved
            assert kept or len(sites) < len(self.fleet.sites), f"every site gives up its copy: {name}"
            self.counts["relied on another site"] += 1

    async def _steer_a_pod(self) -> None:
        site = self.fleet.sites[self.rng.choice(self._trusted())]
        saved = {name for name, story in self.stories.items() if story.saved_at < math.inf}
        if name := min(saved - site.state.versions.keys(), default=None):
            pod = PodRequest(Owner("team", "pod", name), StartSpec(name, 1))
            steer = partial(site.attempt, commands.SteerPods((pod,)))
            await self._until(lambda: name not in site.state.versions and "a Pod imports nothing", steer)

    async def lie(self, site: SimulatedSite, name: str) -> None:
        """The guest passes rulings, and asks for what it may not know."""

        async def ask(call: Any, message: object) -> Any:
            return await self.fleet.sites[GUEST].call(
                lambda api: api.core.sites.ask(site.name, call, message)
            )

        if site.name == GUEST:
            return
        ruling = commands.HearRulings((Ruling(name, True, True, True),))
        with suppress(WeightlineError):
            await ask(MOVE, Motion(ruling))
            raise AssertionError("a guest is believed")
        learnt = [name] * bool((await ask(FIND, Search(name, beyond=True))).claim)
        learnt += await ask(NAMES, NamesWanted("", 100, frozenset()))
        learnt += [view.version for view in (await ask(VIEWS, ViewsWanted(self.names, True))).items]
        learnt += [each.name for each in (await ask(COMPARE, Checksums((1,) * SHELVES))).rulings]
        assert all(self._admits(each, GUEST) for each in learnt), f"a guest learns too much: {learnt}"

    async def _disturb(self, backups: dict[str, bytes]) -> None:
        rng, fleet = self.rng, self.fleet
        while self.now() < self.until:
            await asyncio.sleep(rng.uniform(1, 5))
            site = fleet.sites[rng.choice(sorted(backups))]
            fault = rng.choice(
                ["cut", "one-way cut", "power cut", "restore", "origin away", "join", "removal"]
            )
            if fault in ("cut", "one-way cut"):
                fleet.cut(site.name, *([True, True] if fault == "cut" else rng.sample([True, False], 2)))
                await asyncio.sleep(rng.uniform(0.2, 8))
                fleet.heal()
            elif fault == "power cut":
                await site.lose_power(rng.uniform(0.2, 6))
                # These arrive before the controllers have loaded the catalog, and so know of no other site.
                early = [step(site, rng.choice(self.names)) for step in (self.retire, self.start, self.start)]
                await asyncio.gather(*(self._try(call, "early call") for call in early))
            elif fault == "restore":
                self.restored.add(site.name)
                site.lose_disks(rng.sample(site.controllers, 0 if site.name == GUEST else rng.randrange(3)))
                await asyncio.sleep(1)
                await site.restore(backups[site.name])
            elif fault == "origin away":
                self.store.is_away = True
                await asyncio.sleep(rng.uniform(1, 6))
                self.store.is_away = False
            elif fault == "join" and "late" not in fleet.sites:
                await self._join("late")
            elif fault == "removal" and not self.removed:
                self.removed.add("b")
                await fleet.remove("b", by="a")
            else:
                continue
            self.counts[fault] += 1

    async def _settle(self) -> None:
        """All sites come to agree, and whatever was refused has left nothing behind."""
        await asyncio.sleep(CONSENT_S / 5)
        for site in self.fleet.sites.values():
            await self._until(lambda site=site: not site.is_whole and "a recovery does not end")
        await self._until(self._disagreement, self._clear_all)
        self.restored.clear()
        self._check_catalogs()
        saved = {name for name, story in self.stories.items() if story.saved_at < math.inf}
        for name in sorted(saved):
            story = self.stories[name]
            records = (self.fleet.sites[each].state.versions.get(name) for each in self._trusted())
            is_due = not story.may_be["purged"] or any(each and not each.purged for each in records)
            for _, _, hashed in story.content[0] if is_due else ():
                copies = layout.copies_in({k: len(v) for k, v in self.store.objects.items()}).get(hashed, ())
                assert copies, f"a saved version has lost a file: {name}"
        for site in [*self._trusted(), GUEST]:
            await self._check_list(self.fleet.sites[site])

    async def _check_list(self, site: SimulatedSite) -> None:
        listed, cursor = list[str](), None
        while cursor or not listed:
            query = calls.VersionsQuery(limit=self.rng.choice([1, 3, 100]), cursor=cursor)
            page = await site.call(lambda api, query=query: calls.list_versions(api, query))
            if page.notice or not page.items:
                return
            listed, cursor = listed + [self._see(view) for view in page.items], page.next
        known = {name for each in self._trusted() for name in self.fleet.sites[each].state.versions}
        due = {n for n in known if self.stories[n].saved_at < math.inf}
        due = {name for name in due if site.name != GUEST or self._admits(name, GUEST)}
        assert listed == sorted(set(listed)) and due <= set(listed), f"a list is wrong: {listed} lacks {due}"
        self.counts["lists"] += 1

    async def _clear_all(self) -> None:
        to_retry, self.retired_apart = self.retired_apart, []
        for site, name in to_retry:
            await self._try(self.retire(site, name, forcing=1), "retire")
        for site in self.fleet.sites.values():
            for name in list(site.state.deployments):
                await site.attempt(commands.DeleteDeployment(name))
            if site.state.starts:
                await site.attempt(commands.StopStarts(tuple(site.state.starts)))

    def _disagreement(self) -> str | None:
        states = [self.fleet.sites[name].state for name in (*self._trusted(), GUEST)]
        if any(state.consents_by_version for state in states):
            return "a consent stays for ever"
        if any(state.starts or state.deployments for state in states):
            return "a start does not stop"
        for name in self.stories:
            fates = {(v.retired, v.purged) for state in states if (v := state.versions.get(name))}
            if len(fates) > 1:
                shown = {
                    site: (
                        each.state.rulings.get(name),
                        (v := each.state.versions.get(name)) and (v.retired, v.purged),
                    )
                    for site, each in self.fleet.sites.items()
                }
                return f"a site never hears of a ruling: {name}, {shown}, without {self.removed}"
        return None

    async def _lose_a_claim(self) -> None:
        """Even then the name takes no other bytes, not even while no site that has it can be asked."""
        site = self.fleet.sites[self.rng.choice(self._trusted())]
        others = {name for each in self._trusted() for name in self.fleet.sites[each].state.versions}
        if names := sorted(others - site.state.versions.keys()):
            key = layout.version_key(name := self.rng.choice(names))
            stem = key.removesuffix(".json")
            lost = {k: self.store.objects.pop(k) for k in sorted(self.store.objects) if k.startswith(stem)}
            claim = lost[key]
            self.fleet.cut(site.name, origin=False)
            await self._try(self.publish(site, name), "publish")
            self.fleet.heal()
            await self._until(lambda: not self.fleet.is_linked(site.name, self._trusted()) and "no link")
            await self._try(self.publish(site, name), "publish")
            self._check_catalogs()
            if version := site.state.versions.get(name):
                whole = await site.insist(lambda core: with_files(core.catalog, version))
                await site.on_one(lambda core: core.origin.mend_claim(layout.Claim.of(whole)))
                assert self.store.objects[key] == claim, f"a claim is written again differently: {name}"
                self.counts["mended claims"] += 1
            self.store.objects |= lost

    async def _forget_an_unheard_save(self) -> None:
        """One site saves during a cut, the origin loses any of its records, and another tries that name."""
        saver, rival = (self.fleet.sites[name] for name in self.rng.sample(self._trusted(), 2))
        objects, trusted = self.store.objects, self._trusted()
        await asyncio.sleep(LOOK_S)
        self.fleet.cut(alone := self.rng.choice((saver, rival)).name, origin=False)
        if saver.name == (alone if trusted[2:] else trusted[1]):
            saver, rival = rival, saver  # Only the side that has a majority can save.
        await self.save(saver, "unheard:1", b"first")
        share = self.rng.choice([0, 0.5, 1])
        for key in sorted(objects):
            if key.startswith(layout.VERSIONS) or ("/names/" in key and self.rng.random() < share):
                damaged = objects.pop(key)[24:]
                if "/names/" in key and self.rng.random() < 0.3:
                    objects[key] = damaged
        with suppress(WeightlineError):
            await self.save(rival, "unheard:1", b"other")
        await self._try(self.show(rival, "unheard:1"), "show")
        if not share:
            await self.save(saver, "unheard:2", b"other")
        self.fleet.heal()
        await self._until(
            lambda: not all(self.fleet.is_linked(each, trusted) for each in trusted) and "no link"
        )
        await self.save(rival, "unheard:3", b"other")
        await asyncio.sleep(2 * LOOK_S)
        self.fleet.cut(rival.name, origin=False)
        beside = (name for n in count(4) if shelf_of(name := f"unheard:{n}") == shelf_of("unheard:3"))
        await self.save(saver, next(beside), b"other")
        self.counts["lost registers"] += share == 1

    async def save(self, site: SimulatedSite, name: str, content: bytes) -> None:
        body = VersionBody((self._upload("x", content),), warm=0)
        self._see(await site.call(lambda api: calls.save_version(api, name, body, None)))
        self.stories[name].saved_at = min(self.stories[name].saved_at, self.now())

    def _check_catalogs(self) -> None:
        for site in self.fleet.sites.values():
            state = site.state
            for name, version in state.versions.items():
                story, terms = self.stories[name], version.terms
                if files := tuple((f.path, f.bytes, f.sha256) for f in version.manifest.files):
                    self._note(name, (files, terms.only_in, terms.guests))
                assert story.may_be["retired"] or not version.retired, f"a refused retirement holds: {name}"
                assert story.may_be["purged"] or not version.purged, f"a refused purge holds: {name}"
            known = (*state.versions, *state.rulings) if site.name == GUEST else ()
            assert all(self._admits(name, GUEST) for name in known), f"a guest learns too much: {known}"
            for name in (name for name, holders in state.holders.items() if holders):
                assert self._admits(name, site.name), f"a copy is where it may not be: {name} in {site.name}"
            for deployment in state.deployments.values() if site.name not in (GUEST, *self.restored) else ():
                name = deployment.spec.version
                is_harmed = state.versions[name].retired and not self.stories[name].may_be["forced"]
                assert not is_harmed, f"a deployment's version is retired: {name} in {site.name}"

    def _see(self, view: VersionView) -> str:
        files = tuple((file.path, file.bytes, file.sha256) for file in view.files)
        self._note(view.version, (files, view.only_in, view.allow_guest))
        return view.version

    def _note(self, name: str, content: tuple) -> None:
        story = self.stories[name]
        story.content = story.content or content
        assert story.content == content, f"a name has two contents: {name}"

    def _admits(self, name: str, site: str) -> bool:
        """By the origin's claim, and not by the product's rule."""
        if content := self.stories[name].content:
            _, only_in, guests = content
        else:
            terms = layout.Claim.read(key := layout.version_key(name), self.store.objects[key]).terms
            only_in, guests = terms.only_in, terms.guests
        return site in guests if site == GUEST else not only_in or bool({site, REGIONS[site]} & set(only_in))

    def _trusted(self) -> list[str]:
        return [name for name in self.fleet.sites if name != GUEST and name not in self.removed]

    def _upload(self, path: str, content: bytes) -> FileView:
        """As a publisher does, it counts on a copy that is there, and that it has read."""
        hashed, objects = sha256(content).hexdigest(), self.store.objects
        there = layout.copies_in({key: len(value) for key, value in objects.items()}).get(hashed, ())
        if all(copy.unfit or objects[copy.key] != content for copy in there):
            chunks = hash_chunks(content, 1 << 20).hex()
            copy = layout.StoredCopy(
                hashed, layout.Kind.INLINE, layout.new_id(), len(content), 1 << 20, chunks
            )
            objects[copy.key] = content
        return FileView(path, len(content), hashed)

    async def _until(self, wrong: Callable[[], object], mend: Callable[[], Awaitable] | None = None) -> None:
        until = self.now() + PATIENCE_S
        while problem := wrong():
            assert self.now() < until, problem
            await asyncio.gather(asyncio.sleep(0.5), *([mend()] if mend else []))


def simulate_names(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-names-") as folder:
        return play(SharedNames(seed, Path(folder)), f"--names --first {seed} --seeds 1")
