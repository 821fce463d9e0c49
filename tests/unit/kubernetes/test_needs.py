"""Which versions the gate controller says that Pods name."""

import msgspec

from tests.support.kubernetes.control_plane import pod_spec
from weightline.kubernetes.gate import needs
from weightline.kubernetes.objects import Pod
from weightline.records.pods import PodAccess, PodNeeds

ACCESS = PodAccess({"team": ("m:*",)})


def pod(uid: str, version: str, namespace: str = "team") -> Pod:
    about = {"uid": uid, "namespace": namespace, "ownerReferences": [{"kind": "StatefulSet"}]}
    return msgspec.convert({"metadata": about, "spec": pod_spec(version)}, Pod)


def test_a_version_stays_listed_until_a_successor_of_its_last_pod_is_overdue():
    versions = needs.NamedVersions()
    versions.set_pod(pod("a", "m:1"), 0)
    told = versions.update(PodNeeds(question="q"), ACCESS, 0)
    assert (told.named, told.answered) == (("m:1",), "q")
    assert versions.update(told, PodAccess(), 1) == told
    versions.remove_pod("a", 100)
    for replica in (versions, needs.NamedVersions()):
        assert replica.update(told, ACCESS, 100).lately == ("m:1",)
        assert replica.update(told, ACCESS, 100 + needs.SUCCESSOR_S) == PodNeeds(question="q", answered="q")


def test_a_namespace_keeps_no_version_that_it_may_not_mount():
    versions = needs.NamedVersions()
    versions.set_pod(pod("a", "m:1", "other"), 0)
    assert versions.update(PodNeeds(), ACCESS, 0) == PodNeeds()


def test_a_list_that_is_cut_short_answers_no_question(monkeypatch):
    monkeypatch.setattr(needs, "MAX_NEEDED_VERSIONS", 1)
    versions = needs.NamedVersions()
    for tag in "12":
        versions.set_pod(pod(tag, f"m:{tag}"), 0)
    assert versions.update(PodNeeds(question="q"), ACCESS, 0) == PodNeeds(("m:1",), question="q")
