"""Plays the kubelet and the catalog for a fake agent's Pods."""

from collections.abc import Sequence
from itertools import count

from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.records.manifests import Manifest
from weightline.records.reports import Phase
from weightline.records.starts import Owner, Start, StartSpec, State

A, B, C = (manifest_of(f"{name}:1", **{name: 400 * MB}) for name in "abc")
_ids = count()


def ask(scene: Scene, uid: str, *manifests: Manifest, volumes: Sequence[int] = (0,)) -> None:
    scene.manifests |= {manifest.version: manifest for manifest in manifests}
    spec = StartSpec(manifests[0].version, with_versions={m.version[0]: m.version for m in manifests[1:]})
    for volume in volumes:
        scene.agent.tell(events.VolumeAsked(f"{uid}/{volume}", Owner("ns", uid, uid), spec))


def commit_claim(scene: Scene) -> str:
    claim, name = scene.agent.claims.pop(), f"p{next(_ids):04}"
    spec = replace(claim.spec, machine="m0")
    scene.starts[name] = Start(name, spec, State.QUEUED, scene.now, "m0", 1, owner=claim.owner)
    scene.send_orders()
    scene.settle()
    return name


def run_pod(scene: Scene, uid: str, *manifests: Manifest) -> str:
    ask(scene, uid, *manifests, volumes=range(len(manifests)))
    name = commit_claim(scene)
    scene.place(name)
    scene.settle()
    for volume, manifest in enumerate(manifests):
        assert scene.agent.volume_answers.pop(f"{uid}/{volume}") is None
        scene.agent.mount(f"{uid}/{volume}", manifest.version)
    assert scene.phase(name) is Phase.READY
    scene.change(name, state=State.RUNNING)
    return name
