"""Seeded lives of a node whose disk holds two copies, under Pods, restarts and a catalog that forgets.

The fake agent checks after each step that no mounted copy has changed, and that each mount was verified.
"""

import os
from dataclasses import dataclass, field
from random import Random

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.records.reports import Phase
from weightline.records.starts import Owner, Start, StartSpec, State

SEEDS = int(os.environ.get("WEIGHTLINE_AGENT_SEEDS", 60))
MODELS = [manifest_of(f"{name}:1", **{name: 400 * MB}) for name in "abcd"]


@dataclass
class Node:
    """Plays the kubelet and the catalog."""

    rng: Random
    scene: Scene = field(default_factory=Scene)
    pods: dict[str, tuple[str, ...]] = field(default_factory=dict)
    lingering: list[str] = field(default_factory=list)
    """Mounts that only a container still has."""
    ended: set[str] = field(default_factory=set)
    count: int = 0

    def create_pod(self) -> None:
        self.count += 1
        if len(self.pods) < 3:
            uid = f"pod{self.count}"
            self.pods[uid] = tuple(m.version for m in self.rng.sample(MODELS, self.rng.choice((1, 1, 2))))
            self.publish(uid)

    def publish(self, *uids: str) -> None:
        for uid in uids or self.pods:
            main, *more = versions = self.pods[uid]
            spec = StartSpec(main, with_versions={version[0]: version for version in more})
            for target in (f"{uid}/{version}" for version in versions):
                if target not in self.scene.agent.mounts:
                    self.scene.agent.tell(events.VolumeAsked(target, Owner("ns", uid, uid), spec))

    def sweep(self) -> None:
        """As the driver does for a Pod whose volumes are all mounted, if the agent lacks any of them."""
        agent = self.scene.agent
        for uid, (main, *more) in self.pods.items():
            targets = {f"{uid}/{version}" for version in (main, *more)}
            if targets <= agent.mounts.keys() and not targets <= set(agent.state.holdings.pods.targets):
                self.count += 1
                spec = StartSpec(main, with_versions={version[0]: version for version in more}, machine="m0")
                start = Start(f"s{self.count}", spec, State.PLACED, 0, "m0", 1, owner=Owner("ns", uid, uid))
                agent.tell(events.PodsFound((events.PodPin(start, tuple(sorted(targets))),), frozenset()))

    def mount(self) -> None:
        agent = self.scene.agent
        while agent.volume_answers:
            target, refusal = agent.volume_answers.popitem()
            assert refusal is None
            if agent.state.holdings.pods.is_granted(target):
                agent.mount(target, target.partition("/")[2])

    def delete_pod(self) -> None:
        if self.pods:
            uid = self.rng.choice(sorted(self.pods))
            for target in [f"{uid}/{version}" for version in self.pods.pop(uid)]:
                self.lingering.append(target)
                self.scene.agent.tell(events.VolumeReleased(target))

    def end_container(self) -> None:
        if self.lingering:
            self.scene.agent.mounts.pop(self.lingering.pop(0), None)

    def restart(self) -> None:
        agent, loss = self.scene.agent, self.rng.choice(("nothing", "pin files", "power"))
        if loss == "pin files":
            agent.pod_pins.clear()
        if loss == "power":
            agent.lose_power(self.rng)
        self.scene.crash()
        self.publish()

    def declare_dead(self) -> None:
        lost = tuple(name for name, start in self.scene.starts.items() if start.state is not State.QUEUED)
        self.ended.update(lost)
        self.scene.lost += lost
        self.scene.starts.clear()
        self.scene.send_orders()

    def lose_catalog(self) -> None:
        self.scene.starts.clear()
        self.scene.send_orders()

    def schedule(self) -> None:
        scene, starts = self.scene, self.scene.starts
        for held in scene.report.holdings:
            name, start = held.start_id, starts.get(held.start_id)
            if start is None and held.phase in (Phase.STARTING, Phase.READY):
                if name in self.ended:
                    scene.lost += (name,)
                else:
                    starts[name] = Start(
                        name, held.spec, State.RUNNING, 0, "m0", held.attempt, owner=held.owner
                    )
            elif start and held.phase in (Phase.EXITED, Phase.REJECTED):
                self.ended.add(starts.pop(name).name)
            elif start and start.state is State.QUEUED and held.phase is Phase.PINNED:
                starts[name] = replace(start, state=State.PLACED, incarnation=scene.incarnation)
        while scene.agent.claims:
            claim, self.count = scene.agent.claims.pop(), self.count + 1
            if all(start.owner != claim.owner for start in starts.values()):
                name, spec = f"s{self.count}", replace(claim.spec, machine="m0")
                starts[name] = Start(name, spec, State.QUEUED, scene.now, "m0", 1, owner=claim.owner)
        scene.send_orders()

    def work(self) -> None:
        for _ in range(self.rng.choice((1, 5, 50))):
            if chores := self.scene.agent.chores():
                self.rng.choice(chores)()
                self.mount()

    def wait(self) -> None:
        self.scene.wait(seconds := self.rng.choice((0.5, 2, 20)))
        if seconds > 5:
            self.sweep()

    def calm_down(self) -> None:
        while self.lingering:
            self.end_container()
        for _ in range(12):
            self.scene.wait(4)
            self.sweep()
            self.schedule()
            self.scene.settle()
            self.mount()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_mounted_copies_stay_every_pod_that_fits_starts_and_no_pin_is_left(seed: int) -> None:
    node = Node(Random(seed))
    scene = node.scene
    scene.manifests = {manifest.version: manifest for manifest in MODELS}
    weights = {node.work: 12, node.schedule: 12, node.wait: 4, node.create_pod: 3, node.delete_pod: 1.5}
    weights |= {node.end_container: 1, node.restart: 0.6, node.declare_dead: 0.5, node.lose_catalog: 0.5}
    for step in node.rng.choices(list(weights), list(weights.values()), k=400):
        step()

    while node.pods:
        node.calm_down()
        wanted = {f"{uid}/{version}" for uid, versions in node.pods.items() for version in versions}
        if len({version for versions in node.pods.values() for version in versions}) <= 2:
            assert scene.agent.mounts.keys() == wanted
            assert {start.owner.uid for start in scene.starts.values()} >= node.pods.keys()
        node.delete_pod()
    node.calm_down()
    assert (scene.starts, scene.agent.pod_pins, scene.agent.state.holdings.pinned()) == ({}, {}, {})
