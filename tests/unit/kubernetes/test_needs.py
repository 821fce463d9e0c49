"""Which versions the gate controller says that Pods name."""

from itertools import permutations

import msgspec
import pytest

from tests.support.kubernetes.control_plane import pod_spec
from weightline.kubernetes.gate import needs
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.volumes import ClaimedVolumes
from weightline.kubernetes.objects import PersistentVolume, Pod
from weightline.kubernetes.pods import sources_of
from weightline.records.pods import PodAccess, PodNeeds

ACCESS = PodAccess({"team": ("m:*",)})


def pod(uid: str, version: str, namespace: str = "team") -> tuple[Pod, list]:
    made = msgspec.convert({"metadata": {"uid": uid, "namespace": namespace}, "spec": pod_spec(version)}, Pod)
    return made, [*sources_of(made).values()]


def test_a_version_stays_listed_until_a_successor_of_its_last_pod_is_overdue():
    versions = needs.NamedVersions()
    versions.set_pod(*pod("a", "m:1"), 0)
    told = versions.update(PodNeeds(question="q"), ACCESS, 0)
    assert (told.named, told.answered) == (("m:1",), "q")
    assert versions.update(told, PodAccess(), 1) == told
    versions.remove_pod("a", 100)
    for replica in (versions, needs.NamedVersions()):
        assert replica.update(told, ACCESS, 100).lately == ("m:1",)
        assert replica.update(told, ACCESS, 100 + needs.SUCCESSOR_S) == PodNeeds(question="q", answered="q")


def test_a_namespace_keeps_no_version_that_it_may_not_mount():
    versions = needs.NamedVersions()
    versions.set_pod(*pod("a", "m:1", "other"), 0)
    assert versions.update(PodNeeds(), ACCESS, 0) == PodNeeds()


def test_a_list_that_is_cut_short_answers_no_question(monkeypatch):
    monkeypatch.setattr(needs, "MAX_NEEDED_VERSIONS", 1)
    versions = needs.NamedVersions()
    for tag in "12":
        versions.set_pod(*pod(tag, f"m:{tag}"), 0)
    assert versions.update(PodNeeds(question="q"), ACCESS, 0) == PodNeeds(("m:1",), question="q")


def test_a_pod_that_came_and_went_between_two_lists_counts():
    versions = needs.NamedVersions()
    versions.set_pod(*pod("a", "m:1"), 0)
    versions.remove_pod("a", 0.5)
    assert versions.update(PodNeeds(), ACCESS, 1).lately == ("m:1",)


def volume(version: str, claim: str = "", phase: str = "Available", driver: str = "weightline"):
    spec: dict = {"csi": {"driver": driver, "volumeAttributes": {"version": version}}}
    if claim:
        spec["claimRef"] = {"namespace": "team", "name": claim, "uid": None if phase == "Available" else "u"}
    whole = {"metadata": {"uid": version}, "spec": spec, "status": {"phase": phase}}
    return msgspec.convert(whole, PersistentVolume)


CLAIMS = [{"name": "v", "persistentVolumeClaim": {"claimName": "c", "readOnly": True}}]
CLAIMING = msgspec.convert(
    {
        "metadata": {"uid": "p", "namespace": "team"},
        "spec": pod_spec(volumes=CLAIMS, gpus=1, nodeName="n"),
        "status": {"phase": "Pending"},
    },
    Pod,
)


class Gate:
    def __init__(self, *arrivals: Pod | PersistentVolume) -> None:
        self.cluster, self.claimed = Cluster(), ClaimedVolumes(self._take)
        for each in arrivals:
            self.claimed.set_pod(each) if isinstance(each, Pod) else self.claimed.set_volume(each)

    def _take(self, pod: Pod, sources: list) -> None:
        self.mounted = [each.volumeAttributes["version"] for each in sources_of(pod).values()]
        self.cluster.set_pod(pod)
        self.cluster.versions.set_pod(pod, sources, 0)

    @property
    def named(self) -> str:
        return " ".join(self.cluster.versions.update(PodNeeds(), ACCESS, 0).named)


@pytest.mark.parametrize(
    ("volumes", "named", "mounted"),
    [
        ([volume("m:1", "c", "Bound"), volume("m:2", "c"), volume("m:3")], "m:1", ["m:1"]),
        ([volume("m:1", "c"), volume("m:2", "c", "Released"), volume("m:3", "d", "Bound")], "m:1", ["m:1"]),
        ([volume("m:1", "c"), volume("m:2", "c"), volume("m:3")], "m:1 m:2 m:3", []),
        ([volume("m:1", "c", "Bound", "other"), volume("m:2", "c"), volume("m:3")], "", []),
    ],
)
def test_a_claim_stands_for_the_same_volumes_in_any_order_of_arrival(volumes, named, mounted):
    for order in permutations([CLAIMING, *volumes]):
        gate = Gate(*order)
        assert (gate.named, gate.mounted) == (named, mounted)
        assert "p" in gate.cluster.mounting or not mounted


def test_a_claim_follows_its_volume_from_free_to_bound_and_outlasts_a_spare():
    gate = Gate(CLAIMING, volume("m:1"), volume("m:2"), volume("m:1", "c", "Bound"), volume("m:3", "c"))
    gate.claimed.remove_volume("", "m:3")
    assert (gate.named, gate.mounted) == ("m:1", ["m:1"])
