"""Seeded lives of a few agents whose origin loses files. No machine may delete a file's last good bytes.

The origin and the controllers are played by the test, which passes questions and answers on after any delay.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

import pytest

from tests.agent.scene import MB, Scene
from tests.support.fake_agent import manifest_of
from tests.support.fake_disk import Weights
from weightline.policy.agent import events, layout
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.versions import Archived

MODELS = {
    manifest.version: manifest
    for manifest in (
        *(manifest_of(f"tuned:{n}", base=300 * MB, **{f"lora{n}": 100 * MB, f"c{n}": 100}) for n in range(3)),
        *(manifest_of(f"own:{n}", **{f"own{n}": 350 * MB, f"d{n}": 100}) for n in range(3)),
    )
}
FILES = {file.digest: file for manifest in MODELS.values() for file in manifest.files}
STEPS = 1500


class World:
    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        self.machines = {f"m{n}": Scene() for n in range(3)}
        self.origin = set(FILES)
        self.origin_is_away = False
        self.hung: set[str] = set()
        """Machines whose disks do nothing."""
        self.silent: set[str] = set()
        self.draining: set[str] = set()
        self.pending: list[Callable[[], None]] = []
        self.questions = 0
        self.guarded: set[str] = set()
        """Files that the origin has lacked ever since a machine had them whole, and that no fault has hit."""
        self.settled_at: dict[str, float] = {}
        self.seen: Counter[str] = Counter()
        for name, scene in self.machines.items():
            scene.agent.name, scene.agent.look_elsewhere = name, partial(self.ask, name)
            scene.crash()

    @property
    def now(self) -> float:
        return self.machines["m0"].now

    def later(self, name: str, step: Callable[[], None]) -> None:
        """What is under way for an agent ends with its process."""
        state = self.machines[name].agent.state
        self.pending.append(lambda: step() if self.machines[name].agent.state is state else None)

    def ask(self, name: str, version: str) -> None:
        def choose() -> None:
            others = sorted(self.machines.keys() - {name} - self.silent - self.draining)
            if holders := [other for other in others if version in self.machines[other].inventory]:
                holder = self.rng.choice(holders)
                self.questions += 1
                identity = Archived.of(MODELS[version]).identity
                self.machines[holder].agent.tell(events.VouchAsked(self.questions, version, identity, name))
                self.later(name, partial(await_holder, holder, self.questions, self.now + 3))
            else:
                ask_origin()

        def await_holder(holder: str, question: int, give_up_at: float) -> None:
            given = [each for each in self.machines[holder].agent.answers if each.question == question]
            if given and given[0].checked and not given[0].damaged:
                self.seen["vouched"] += 1
                self.machines[name].agent.tell(events.LookedElsewhere(version, holder=holder))
            elif given or self.now > give_up_at:
                ask_origin()
            else:
                self.later(name, partial(await_holder, holder, question, give_up_at))

        def ask_origin() -> None:
            lost = tuple(file.sha256 for file in MODELS[version].files if file.digest not in self.origin)
            answer = events.LookedElsewhere(version, lost, saved=MODELS[version])
            if self.origin_is_away:
                answer = events.LookedElsewhere(version, problem="it does not answer")
            self.seen["away" if answer.problem else "lost" if lost else "read"] += 1
            self.machines[name].agent.tell(answer)

        self.later(name, choose)

    def has_whole(self, name: str, digest: str) -> bool:
        right, files = Weights(FILES[digest].bytes, digest), self.machines[name].agent.disk.files()
        return any(file.content == right for file in files.values())

    def work(self, name: str) -> None:
        agent = self.machines[name].agent
        # A peer that has a file would serve it too. Fetches that fail leave more behind.
        wanted = (file.digest for copy in agent.state.store.usage.copies.values() for file in copy.targets)
        gone = next((digest for digest in wanted if digest not in self.origin), None)
        agent.fetch_error = gone and Reason(Code.ORIGIN_CHANGED, f"'w/{gone}' is gone at the origin")
        if name not in self.hung and (chores := agent.chores()):
            self.rng.choice(chores)()

    def use(self, name: str) -> None:
        scene = self.machines[name]
        for start in list(scene.starts):
            if scene.phase(start) in (Phase.PINNED, Phase.REJECTED) or self.rng.random() < 0.1:
                scene.drop(start)
        if not scene.starts and name not in self.draining:
            scene.queue(self.rng.choice(list(MODELS.values())))

    def advise(self, name: str) -> None:
        """Advice may be anything, so it is random."""
        some = partial(self.rng.sample, list(MODELS))
        fetch = [MODELS[version] for version in some(self.rng.randrange(2))]
        self.machines[name].want(*fetch, evict=tuple(some(6)), evict_for_warming=6, last=tuple(some(2)))

    def lose_at_origin(self) -> None:
        digest = self.rng.choice(list(FILES))
        if digest in self.origin and len(FILES) - len(self.origin) < 3:
            self.origin.remove(digest)
            self.settled_at[digest] = self.now + 11
        elif self.rng.random() < 0.3:
            self.origin.add(digest)
            self.guarded.discard(digest)

    def harm(self, name: str) -> None:
        """A fault may take a file itself, or the copy of a holder that has just vouched. No machine may."""
        scene, kind = self.machines[name], self.rng.choice(["file", "record", "stray"])
        version = self.rng.choice(list(MODELS))
        if not scene.agent.disk.find(layout.copy_path(version)):
            return
        if kind == "file":
            digest = self.rng.choice(MODELS[version].files).digest
            scene.agent.corrupt(digest)
            self.guarded.discard(digest)
            self.settled_at[digest] = self.now + 15
        elif kind == "record":
            scene.agent.disk.write(layout.manifest_path(version), b"rot")
        else:
            scene.agent.disk.write(f"{layout.copy_path(version)}/.lock", b"")
        if self.rng.random() < 0.5:
            scene.agent.tell(events.VerifyAsked(0, version))

    def step(self) -> None:
        rng, name = self.rng, self.rng.choice(list(self.machines))
        scene = self.machines[name]

        def pass_time() -> None:
            for each in self.machines.values():
                each.wait(1)

        def deliver() -> None:
            if self.pending:
                self.pending.pop(rng.randrange(len(self.pending)))()

        def flip_origin() -> None:
            self.origin_is_away = rng.random() < 0.3

        def set_in(machines: set[str]) -> None:
            (machines.add if rng.random() < 0.2 else machines.discard)(name)

        def work() -> None:
            for _ in range(rng.randrange(1, 25)):
                self.work(name)
            self.check()

        moves = {
            work: 40,
            deliver: 25,
            pass_time: 12,
            partial(self.use, name): 10,
            partial(self.advise, name): 2,
            self.lose_at_origin: 2,
            partial(self.harm, name): 1.5,
            scene.crash: 0.7,
            flip_origin: 1,
            partial(set_in, self.hung): 1,
            partial(set_in, self.silent): 1,
            partial(set_in, self.draining): 1,
        }
        rng.choices(list(moves), list(moves.values()))[0]()

    def check(self) -> None:
        for digest in FILES.keys() - self.origin:
            if digest in self.guarded:
                assert any(self.has_whole(name, digest) for name in self.machines), f"{digest} was deleted"
            elif self.now >= self.settled_at[digest] and any(
                self.is_listed(name, digest) and self.has_whole(name, digest) for name in self.machines
            ):
                self.guarded.add(digest)
                self.seen["guarded"] += 1

    def is_listed(self, name: str, digest: str) -> bool:
        listed = self.machines[name].agent.state.store.listed_copies()
        return any(file.digest == digest for copy in listed for file in copy.manifest.files)


@pytest.mark.parametrize("seeds", [range(first, first + 10) for first in range(0, 30, 10)], ids=str)
def test_no_machine_deletes_the_last_good_bytes_of_a_file(seeds):
    seen: Counter[str] = Counter()
    for seed in seeds:
        world = World(seed)
        for _ in range(STEPS):
            world.step()
        seen += world.seen
    assert all(seen[what] >= 10 for what in ("guarded", "vouched", "read", "lost", "away")), seen
