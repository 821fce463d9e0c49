"""A cluster on fake disks with a chain of releases. A fetch advances only if its plan leads to the bytes."""

from collections import Counter
from functools import partial
from itertools import pairwise
from math import inf

from tests.support.agent.fake_agent import CHUNK_BYTES, Chore, FakeAgent
from tests.support.policy.custody import MB, Cluster
from weightline.policy.agent import events
from weightline.policy.agent.disk_usage import Copy
from weightline.records import commands
from weightline.records.deltas import Delta, Patch
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import is_delta
from weightline.records.plans import Route
from weightline.records.reasons import Code, Reason
from weightline.records.versions import Damage, Terms
from weightline.transfer.fetch import PLAN_WAIT_S

SIZES = {"a": 100 * MB, "b": 100 * MB, "common": 50 * MB, "config": 100, "fresh": MB}
"""Each release changes all of them. The last two have no delta."""
RANKS = (("w/a",), ("w/b",))


def release(number: int) -> Manifest:
    files = (
        FileEntry(f"w/{n}", size, f"{n}{number}", CHUNK_BYTES, f"{n}{number}") for n, size in SIZES.items()
    )
    return Manifest(1, f"hot:{number}", (*files, FileEntry("w/same", MB, "same", CHUNK_BYTES, "same")))


def delta_between(base: Manifest, target: Manifest) -> Delta:
    def patch(old: FileEntry, new: FileEntry) -> Patch:
        if new.bytes <= MB:
            return Patch(new.digest, new)
        name = f"to-{new.digest}"
        return Patch(
            new.digest, FileEntry(new.path, new.bytes // 100, name, CHUNK_BYTES, name), (old.digest,)
        )

    pairs = zip(base.files, target.files, strict=True)
    return Delta(base.version, tuple(patch(old, new) for old, new in pairs if old != new))


def weights_of(number: int) -> set[str]:
    return {f"{name}{number}" for name, size in SIZES.items() if size > MB}


class Releases(Cluster):
    def __init__(
        self,
        machines: int,
        *others: Manifest,
        count: int = 6,
        cap_bytes: int = 1000 * MB,
        parts: bool = False,
        memory_bytes: int = 0,
    ) -> None:
        """With `memory_bytes`, each machine has so much, and the releases may live in it."""
        self._kept: dict[str, tuple[str, ...]] = {}
        self.from_origin = Counter[str]()
        self._sources: dict[tuple[str, int, str], str] = {}
        self._unfed_since: dict[tuple[str, int, str], float] = {}
        self.wrong: set[str] = set()
        """The delta files that pass their own hashes, and yet give other bytes."""
        super().__init__(machines, *others, cap_bytes=cap_bytes, memory_bytes=memory_bytes)
        for base, target in pairwise([None, *map(release, range(count))]):
            delta = base and delta_between(base, target)
            terms = Terms(*(2, RANKS) * parts, in_memory=memory_bytes > 0)
            assert not self.submit(commands.SaveVersion(target, 1, warm=0, terms=terms, delta=delta)).refusal
        self.models |= {
            name: each.manifest for name, each in (self.state.versions | self.state.parts).items()
        }

    def add(self, name: str, rack: str = "r0") -> None:
        super().add(name, rack)
        agent = self.nodes[name].agent
        agent.wrong_deltas, agent.fetch_chores = self.wrong, partial(self._fed_chores, agent)

    def restart(self, name: str) -> None:
        self._sources = {key: each for key, each in self._sources.items() if key[0] != name}
        self._unfed_since = {key: each for key, each in self._unfed_since.items() if key[0] != name}
        self.note_kept(name)
        super().restart(name)
        if kept := self._kept.get(name):
            self.nodes[name].agent.tell(events.KeptBefore(kept))

    def note_kept(self, name: str) -> None:
        """As an agent does on its disk, for the next one."""
        if (kept := self.nodes[name].agent.state.kept) is not None:
            self._kept[name] = kept

    def keep(self, version: str, why: str, copies: int = 1) -> None:
        """It is `asked` for, or the origin has `lost` it."""
        command: commands.Command = commands.WarmVersion(version, copies, True)
        if why == "lost":
            file = self.models[version].files[0]
            self.lost.add(file.sha256)
            command = commands.RecordDamage(version, (), (Damage(file.path, file.sha256),))
        assert not self.submit(command).refusal

    def downloaded(self, name: str) -> set[str]:
        return {*self.nodes[name].agent.fetched}

    def deltas_on(self, name: str) -> set[str]:
        return {*filter(is_delta, self.nodes[name].agent.state.store.usage.copies)}

    def tick(self) -> None:
        super().tick()
        for node in self.nodes.values():
            if progress := node.agent.progress():
                node.agent.tell(events.Tick(progress, orders_age_s=self.now - node.orders_current_at))

    def _send(self, name: str, message: events.Event, versions) -> None:
        self.models |= {each: self.state.holdable(each).manifest for each in filter(is_delta, versions)}
        super()._send(name, message, versions)

    def _fed_chores(self, agent: FakeAgent) -> list[Chore]:
        copies = {copy.job: copy for copy in agent.state.store.usage.copies.values()}

        def turn(job: int, chore: Chore) -> None:
            file = agent.downloading.get(job)
            is_gone = (
                file and file.digest in self.lost and self._sources[agent.name, job, file.digest] == "origin"
            )
            agent.fetch_error = Reason(Code.ORIGIN_CHANGED, f"'{file.path}' is gone") if is_gone else None
            chore()

        going = [job for job in agent.fetches if job not in agent.head_starts]
        return [
            partial(turn, job, chore)
            for job, chore in zip(going, FakeAgent.fetch_chores(agent), strict=True)
            if job in copies and (job not in agent.downloading or self._is_fed(agent, copies[job]))
        ]

    def _is_fed(self, agent: FakeAgent, copy: Copy) -> bool:
        digest = agent.downloading[copy.job].digest
        if (key := (agent.name, copy.job, digest)) in self._sources:
            return True
        tree = next(each.version for each in copy.manifest.by_tree() if digest in each.distinct_files())
        plan = copy.steering[0]
        plan = plan.shares.get(tree) if plan and tree != copy.version else plan
        route = plan.route(0) if plan else Route(origin_after_s=PLAN_WAIT_S[1])
        peers = [self.nodes[peer.name] for peer in route.peers]
        answering = [node.agent for node in peers if node.cut_at == inf and not node.is_hung]
        if source := next((each.name for each in answering if digest in each.offered), None):
            self._sources[key] = source
        elif any(
            digest in each.expected or digest in each.state.store.usage.by_digest for each in answering[:1]
        ):
            self._unfed_since.pop(key, None)
        elif self.now >= self._unfed_since.setdefault(key, self.now) + route.origin_after_s:
            if self.origin_is_away:
                return False
            self._sources[key] = "origin"
            self.from_origin[digest] += digest not in self.lost
        return key in self._sources
