"""Seeded lives of a few machines whose origin loses files. Nobody may give up a file's last sound bytes.

The leader, the agents and the check of `forget` are the product's. Any message may be late by any time.
"""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from math import inf
from random import Random
from types import SimpleNamespace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.policy.custody import MB, Cluster
from weightline.common.config import OriginAccess
from weightline.controller.departures import Departures
from weightline.controller.sessions.holders import Holders
from weightline.origin.evidence import Evidence
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.policy.agent import events, layout
from weightline.policy.agent.leases import RECENT_S
from weightline.policy.agent.store import Condition
from weightline.policy.state import Transition
from weightline.protocol.messages import Answer, VerifyCopies
from weightline.records import commands
from weightline.records.custody import CUSTODIANS, Custody
from weightline.records.levels import LEVEL
from weightline.records.machines import Duty, Inventory
from weightline.records.manifests import FileEntry
from weightline.records.names import version_of
from weightline.records.parts import copy_names
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State
from weightline.records.versions import Damage, Version

MODELS = (
    *(manifest_of(f"tuned:{n}", base=300 * MB, **{f"lora{n}": 100 * MB, f"c{n}": 100}) for n in range(3)),
    *(manifest_of(f"own:{n}", **{f"own{n}": 350 * MB, f"d{n}": 100}) for n in range(3)),
)
FILES = {file.digest: file for manifest in MODELS for file in manifest.files}
PARTS = {each.version: tuple((f.path,) for f in each.files if f.digest != "base") for each in MODELS[:4]}
STEPS = 2500
LOSS_SHOWS_S = 11.0
"""A confirmation counts for 10 s."""
ROT_SHOWS_S = RECENT_S + 5.0
"""From when no custodian is wrongly taken for sound, until the last mark that rested on one has lapsed."""


class World(Cluster):
    def __init__(self, seed: int, in_parts: bool = False, memory_bytes: int = 0) -> None:
        self.rng, self.counts = Random(seed), Counter[str]()
        super().__init__(
            self.rng.randint(2, 6),
            *MODELS,
            racks=self.rng.randint(1, 4),
            cap_bytes=Random(f"cap {seed}").choice([1000, 780]) * MB,
            parts=PARTS if in_parts else {},
            memory_bytes=memory_bytes,
        )
        self.guarded: set[str] = set()
        """Files that the origin has lacked ever since a machine had them whole, and that no fault has hit."""
        self.settled_at: dict[str, float] = {}
        self.on_disks: set[str] = set()
        """The files that were in a listed copy, and are still whole on some disk."""
        self.excused_until: dict[str, float] = {}
        """By file: until then a read of the origin, or unseen rot, allows its last bytes to go."""
        self.harmed = defaultdict[str, set[str]](set)
        self.decided_at = self.now
        """Whatever is being deleted was chosen no earlier. A hung disk may take long to carry it out."""
        self.backup: dict[str, Custody] = {}
        self.forgetting: asyncio.Task[None] | None = None
        self.loop = asyncio.SelectorEventLoop()
        self.loop.time = lambda: self.now
        self.loaded, self.recovering, self.format, self.linked_in = True, False, LEVEL, {}
        self.holders_of = Holders(
            self,
            self,
            self.vouch,
            SimpleNamespace(origin=SimpleNamespace(claims_beyond=self.no_claims)),
            None,
            None,
        )
        self.cluster = "only"
        audit = SimpleNamespace(look_into=lambda _: asyncio.sleep(0))
        stores = Stores(Origin(OriginAccess(url="https://origin")))
        self.departures = Departures(
            self,
            self.holders_of,
            audit,
            lambda: Evidence(stores, lambda _: self, keeps_reads=True),
            self.reports,
            self.loop.time,
            self.decide,
        )
        self.on_change = self.committed

    def some_copy_of(self, version: str) -> str:
        names = copy_names(self.state.versions[version])
        return self.rng.choice(names) if names[1:] else version

    def start(self, version: str, machine: str | None = None, gpus: int = 1) -> str:
        return super().start(self.some_copy_of(version), machine, gpus)

    @property
    def records(self) -> dict[str, Version]:
        return self.state.versions | self.state.parts

    def committed(self, transitions: list[Transition]) -> None:
        self.departures.catalog_changed(transitions)
        for old, new in transitions:
            if isinstance(old, Inventory) and isinstance(new, Inventory):
                self.counts["evictions"] += len({*old.versions} - {*new.versions, *new.remains})

    async def barrier(self) -> None:
        while self.catalog_is_away:
            await asyncio.sleep(0.5)

    async def decide(self, command: commands.Command) -> None:
        await self.barrier()
        if refusal := self.submit(command).refusal:
            raise WeightlineError.of(refusal)

    async def no_claims(self, *_: object, **__: object) -> list:
        return []

    async def read(self, kind: type, names: list[str]) -> dict:
        return {name: SimpleNamespace(manifest=self.models[name], delta=None) for name in names}

    async def vouch(self, name: str, question: VerifyCopies) -> Answer:
        number, node = self.rng.getrandbits(62), self.nodes[name]
        node.down.append(events.VerifyAsked(number, question.version, question.vouch_for))
        while node.cut_at < inf or not (given := [a for a in node.agent.answers if a.question == number]):
            await asyncio.sleep(0.5)
        return Answer(0, checked=given[0].checked, damaged=given[0].damaged)

    async def damage_in(self, files: list[FileEntry], read, closely, proved, haste) -> list[Damage]:
        """It stands in for the examiner of the origin."""
        await asyncio.sleep(2 * bool(read))
        if self.origin_is_away:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
        self.excuse([file for file in files if file.digest not in self.lost])
        return [Damage(file.path, file.sha256, True) for file in files if file.digest in self.lost]

    async def need_no_read(self, _: list[FileEntry]) -> bool:
        return False

    def were_hashed(self, *_: object) -> bool:
        return False

    def answer(self, name: str) -> bool:
        reads = len(self.origin_reads)
        has_answered = super().answer(name)
        for _, version in self.origin_reads[reads:]:
            self.excuse([file for file in self.models[version].files if file.digest not in self.lost])
        return has_answered

    def excuse(self, files: list[FileEntry]) -> None:
        self.excused_until |= {file.digest: self.now + ROT_SHOWS_S for file in files}

    async def forget(self, name: str) -> None:
        while True:
            try:
                relying_on = await self.departures.confirm(
                    [name], lambda names: self.decide(commands.SetDuty(names, Duty.DRAINING))
                )
                await self.decide(commands.ForgetMachines((name,), relying_on))
                break
            except WeightlineError as error:
                if error.reason.cause != "last_copy_unchecked":
                    self.counts["refused"] += 1
                    return
        self.counts["forgotten"] += bool(self.nodes[name].held)
        self.reports.pop(name, None)
        self._inventories.pop(name, None)
        self.submit(commands.EnrolMachine(name, f"key{self._count + 1}"))
        self.add(name, self.nodes[name].spec.rack)

    def use(self, name: str) -> None:
        for start in list(self.state.starts_on[name].values()):
            if start.state is not State.QUEUED or self.rng.random() < 0.03:
                self.submit(commands.StopStarts((start.name,)))
        if not self.state.starts_on[name]:
            self.start(self.rng.choices(MODELS, [3, 2, 1, 4, 2, 1])[0].version, name)

    def burst(self) -> None:
        """Machines that hold the same copies then want to evict them at the same time."""
        version = self.rng.choice(MODELS).version
        self.submit(commands.StopStarts(tuple(self.state.starts)))
        for name in self.nodes:
            self.start(version, name)

    def lose_at_origin(self) -> None:
        digest = self.rng.choice(list(FILES))
        if digest not in self.lost and len(self.lost) < 3:
            self.lost.add(digest)
            self.settled_at[digest] = max(self.settled_at.get(digest, 0), self.now + LOSS_SHOWS_S)
        elif self.rng.random() < 0.3:
            self.lost.discard(digest)
            self.guarded.discard(digest)

    def audit(self) -> None:
        version = self.state.versions[self.rng.choice(MODELS).version]
        found = tuple(Damage(f.path, f.sha256) for f in version.manifest.files if f.digest in self.lost)
        self.submit(commands.RecordDamage(version.name, version.damage, found))

    def purge(self) -> None:
        self.submit(commands.RetireVersion("tuned:0"))
        self.counts["purges"] += self.submit(commands.PurgeVersion("tuned:0")).refusal is None

    def harm(self, name: str) -> None:
        """A fault may take a file. No machine may."""
        agent, kind = self.nodes[name].agent, self.rng.choice(["file", "record", "stray"])
        manifest = self.models[self.some_copy_of(self.rng.choice(MODELS).version)]
        if not agent.disk.find(layout.copy_path(manifest.version)):
            return
        if kind == "file":
            digest = self.rng.choice(manifest.files).digest
            agent.corrupt(digest, silently=self.rng.random() < 0.3)
            self.guarded.discard(digest)
            self.harmed[name].add(digest)
            self.excuse([FILES[digest]])
            self.settled_at[digest] = self.now + ROT_SHOWS_S
        elif kind == "record":
            agent.disk.write(layout.manifest_path(manifest.version), b"rot")
        elif not agent.servers:
            agent.disk.write(f"{layout.copy_path(manifest.version)}/.lock", b"")
        if self.rng.random() < 0.5:
            agent.tell(events.VerifyAsked(0, manifest.version))

    def catch_up(self) -> None:
        """Nothing is late for a moment, or too little would get done between the faults."""
        for _ in range(3):
            for name in self.nodes:
                while self.deliver(name) + self.hear(name) + self.work(name, self.rng.choice):
                    pass
            self.commit()

    def step(self) -> None:
        rng, name = self.rng, self.rng.choice(list(self.nodes))
        node = self.nodes[name]

        def several(move: partial[bool]) -> None:
            for _ in range(rng.randrange(1, 25)):
                if not move():
                    return

        def cut() -> None:
            node.cut_at = min(node.cut_at, self.now) if rng.random() < 0.15 else inf

        def crash() -> None:
            store = node.agent.state.store
            self.counts["crashes in a head start"] += bool(node.agent.head_starts)
            self.counts["crashes in mid-eviction"] += bool(
                store._stages.removals or store.last_copies.spare()
            )
            self.restart(name)

        def pin_a_victim() -> None:
            victims = {*map(version_of, node.agent.state.store.last_copies.spare())}
            if version := min(victims & self.state.versions.keys(), default=None):
                self.counts["victims pinned"] += 1
                self.start(version, name)

        def restore() -> None:
            self.counts["restores"] += 1
            self.restore(self.backup)

        def flip(target: object, field: str, share: float) -> None:
            setattr(target, field, rng.random() < share)

        duty = rng.choices([Duty.ACTIVE, Duty.DRAINING], [8, 1])[0]
        keep = commands.WarmVersion(rng.choice(MODELS).version, rng.choice([0, 0, 0, 1]), keep=True)
        moves = [
            (partial(several, partial(self.work, name, rng.choice)), 40),
            (partial(several, partial(self.deliver, name)), 25),
            (partial(several, partial(self.hear, name)), 25),
            (partial(self.answer, name), 10),
            (self.tick, 10),
            (self.commit, 20),
            (self.catch_up, 6),
            (partial(flip, self, "origin_is_away", 0.3), 0.5),
            (partial(flip, self, "catalog_is_away", 0.1), 1),
            (partial(flip, node, "is_hung", 0.2), 1),
            (cut, 1),
            (self.lose_at_origin, 2),
            (partial(self.harm, name), 1),
        ]
        if not self.catalog_is_away:
            moves += [
                (partial(self.use, name), 15),
                (self.burst, 2),
                (partial(self.submit, commands.SetDuty((name,), duty)), 1),
                (partial(self.submit, keep), 0.3),
                (crash, 0.5),
                (pin_a_victim, 1),
                (self.fail_over, 0.3),
                (self.audit, 0.5),
                (lambda: setattr(self, "backup", dict(self.state.custody)), 0.2),
                (restore, 0.1),
                (self.purge, 0.03),
            ]
        rng.choices(*zip(*moves, strict=True))[0]()
        self.check()
        self.check_marks()
        self.counts["steps in a head start"] += bool(node.agent.head_starts)
        self.counts["steps in a refill"] += any(node.agent.state.store.reserve._going)
        if self.forgetting and self.forgetting.done():
            self.forgetting = self.forgetting.result()
        if not self.forgetting and rng.random() < 0.003:
            self.forgetting = self.loop.create_task(self.forget(name))
        if self.forgetting:
            for _ in range(3):
                self.loop.call_soon(self.loop.stop)
                self.loop.run_forever()
            # No check can see a fault that comes after its read.
            for digest in self.settled_at.keys() - self.guarded:
                self.settled_at[digest] = self.now + 2 * LOSS_SHOWS_S

    def check(self) -> None:
        """No file's last bytes go while the origin lacks it, nor without a recent read even if it has it."""
        live = [each.manifest for each in self.records.values() if not each.purged]
        whole, listed, harmed = set(), set(), Counter[tuple[str, str]]()
        for name, node in self.nodes.items():
            own = {
                file.content.digest
                for file in node.agent.disk.files().values()
                if isinstance(file.content, Weights)
            }
            whole |= own
            listed |= own & {f.digest for m in live if m.version in node.held for f in m.files}
            in_custody = ((v, f.digest) for v in self.state.custody_on[name] for f in self.models[v].files)
            harmed.update(each for each in in_custody if each[1] in self.harmed[name] - own)
        # The manual's limit: a full set of custodians lets copies go with no check, so all of it can fail.
        rotten = {digest for (_, digest), count in harmed.items() if count >= CUSTODIANS}
        needed = {file.digest for manifest in live for file in manifest.files}
        self.excuse([FILES[digest] for digest in rotten])
        is_going = any(node.agent.state.store._stages.removals for node in self.nodes.values())
        for digest in sorted(self.on_disks & needed - whole):
            assert self.excused_until.get(digest, 0) >= self.decided_at, f"{digest} was given up with no read"
            self.counts["last copies"] += 1
        self.on_disks = self.on_disks & whole | listed
        self.decided_at = self.decided_at if is_going else self.now
        for digest in sorted(self.lost & needed):
            if digest in self.guarded:
                assert digest in whole, f"{digest} was given up although the origin has lost it"
            elif digest in rotten:
                self.settled_at[digest] = max(self.settled_at[digest], self.now + ROT_SHOWS_S)
            elif self.now >= self.settled_at[digest] and digest in listed:
                self.guarded.add(digest)
                self.counts["guarded"] += 1

    def check_marks(self) -> None:
        """What would follow if every machine acted on its marks just now, which few runs would get to see."""
        for version in (each for each in self.records.values() if not each.purged):
            name, stores = version.name, {n: node.agent.state.store for n, node in self.nodes.items()}
            marked = {n for n, store in stores.items() if store.leases.is_covered(name, self.now)}
            if not marked:
                continue
            self.counts["marks"] += 1
            record = self.state.custody.get(name)
            if record and record.generation == self.generation:
                assert marked.isdisjoint(each.machine for each in record.custodians if each.sound), (
                    f"a custodian may evict {name}"
                )
            others = (node.agent.disk for n, node in self.nodes.items() if n not in marked)
            is_kept = any(
                disk.find(layout.copy_path(name)) or disk.find(layout.staged_path(name)) for disk in others
            )
            is_read = all(
                self.excused_until.get(file.digest, 0) >= self.now for file in version.manifest.files
            )
            assert is_kept or is_read, f"every copy of {name} may be given up"
            if (
                record
                and record.covered
                and record.generation == self.generation
                and not self.catalog_is_away
            ):
                relied_on = (self.nodes[each].agent.state.store.leases for each in record.machines)
                assert any(name in leases.custody or not leases.are_committed for leases in relied_on), (
                    f"no custodian of {name} knows that it is one"
                )

    def converge(self) -> None:
        """Once all is well, every copy that is left is in custody or marked, and no purged one is left."""
        self.close()
        self.lost.clear()
        self.origin_is_away = self.catalog_is_away = False
        for node in self.nodes.values():
            node.is_hung, node.cut_at = False, inf
        for name, node in self.nodes.items():
            # An agent refuses to verify until it has taken stock.
            while node.agent.state.store.condition is Condition.SURVEYING and self.work(name):
                pass
            node.agent.tell(events.VerifyAsked(0, None))
        self.submit(commands.SetDuty(tuple(self.nodes), Duty.ACTIVE))
        for name, version in list(self.state.versions.items()):
            self.submit(commands.RecordDamage(name, version.damage, ()))
            self.submit(commands.StopStarts(version=name))
        self.run(70)
        for name, version in self.records.items():
            holders, record = self.holders(name), self.state.custody.get(name)
            assert not (version.purged and holders), f"{name} is purged, and still on {holders}"
            sound = [each for each in record.custodians if each.sound] if record else []
            assert min(len(holders), CUSTODIANS) <= len(sound) <= CUSTODIANS, f"{name} on {holders}: {record}"
            assert not sound or record.covered
        assert not any(report.custody.spare for report in self.reports.values())
        self.check_room()
        self.check_reserve()

    def check_reserve(self) -> None:
        """Idle machines come to have their reserves, and then ask the origin nothing."""
        self.run(40)
        for name, node in self.nodes.items():
            store = node.agent.state.store
            free_bytes = store.usage.capacity_bytes - store.usage.used_bytes
            earlier = sorted(store.listed_copies(), key=lambda copy: copy.used_at)[:-1]
            small = [copy for copy in earlier if 2 * copy.manifest.bytes <= store.usage.capacity_bytes]
            could_have = free_bytes + store.usage.freed_by(small) >= store.usage.capacity_bytes // 10
            is_met = free_bytes >= store.usage.capacity_bytes // 10 or store.reserve.ready_bytes is None
            assert is_met or not could_have, f"{name} has no reserve"
        asked = len(self.origin_reads) + len(self.origin_looks)
        self.run(40)
        assert len(self.origin_reads) + len(self.origin_looks) == asked, "an idle site asks the origin"

    def check_room(self) -> None:
        """No past fault keeps a machine from making room, even if all need it at once."""
        live = [name for name, version in self.state.versions.items() if not version.retired]
        for name in live:
            self.submit(commands.RecordDamage(name, self.state.versions[name].damage, ()))
            self.submit(commands.WarmVersion(name, 0, keep=True))
        self.run(1)
        for _ in range(3):
            starts = tuple(self.start(self.rng.choice(live), name) for name in self.nodes)
            self.run(2)
            assert not (late := [s for s in map(self.latest, starts) if s.state is not State.RUNNING]), late
            self.submit(commands.StopStarts(starts))
            self.run(1)

    def close(self) -> None:
        while tasks := asyncio.all_tasks(self.loop):
            for task in tasks:
                task.cancel()
            with suppress(asyncio.CancelledError):
                self.loop.run_until_complete(asyncio.wait(tasks))
        self.loop.close()


def simulate_losses(seed: int, in_parts: bool = False) -> Counter[str]:
    world = World(seed, in_parts)
    try:
        for _ in range(STEPS):
            world.step()
        world.converge()
    except Exception as error:
        error.add_note(f"python -m tests.simulation --losses{' --parts' * in_parts} --first {seed} --seeds 1")
        raise
    return world.counts + Counter({"origin reads": len(world.origin_reads)})
