"""Which of two hosts gets a Node's name. The test plays the API server and the controllers."""

from base64 import b64encode
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from lightkube.resources.certificates_v1 import CertificateSigningRequest

from weightline.kubernetes.gate import enrolment
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.objects import Node
from weightline.kubernetes.pods import ENROLLED_LABEL
from weightline.net.pki.authority import create_key, signing_request
from weightline.records.pods import KubernetesView
from weightline.records.reasons import Code, WeightlineError


class Controllers:
    """Whoever is enrolled answers."""

    def __init__(self) -> None:
        self.key: str | None = None
        self.deleted = False

    def enrol(self, name: str, key: str) -> None:
        if self.key not in (None, key):
            raise WeightlineError(Code.NAME_IN_USE, "another machine is enrolled")
        self.key = key

    def describe_nodes(self, nodes: dict[str, Mock]) -> None:
        self.deleted = nodes["n"].deleted

    def forget(self, name: str) -> None:
        if not self.deleted:
            raise WeightlineError(Code.CONFLICT, "it still answers")
        self.key, self.deleted = None, False


async def test_only_the_first_host_of_a_node_replaces_one_that_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(enrolment, "REPLACE_AFTER_S", 0)
    kube, cluster = AsyncMock(), Cluster()
    enrolling = enrolment.Enrolment(kube, Controllers(), cluster, "account")

    def set_node(uid: str, **metadata: object) -> None:
        cluster.set_node(
            msgspec.convert({"metadata": {"name": "n", "uid": uid} | metadata, "spec": {}}, Node)
        )

    def patch(kind: type, name: str, change: dict, **_: object) -> None:
        if kind is Node:
            set_node(cluster.nodes[name].uid, **change["metadata"])

    async def enrols(uid: str) -> bool:
        pem = b64encode(signing_request("n", create_key(tmp_path / "key")).encode()).decode()
        extra = {enrolment.NODE_NAME: ["n"], enrolment.NODE_UID: [uid]}
        spec = {"request": pem, "signerName": "s", "username": "account", "extra": extra}
        request = CertificateSigningRequest.from_dict({"metadata": {"name": "r", "uid": "r"}, "spec": spec})
        return await enrolling._answer(request, is_newest=True)

    kube.patch.side_effect = patch
    set_node("old")
    assert [await enrols("old"), await enrols("old")] == [True, False]
    set_node("old", labels={})
    assert not await enrols("old"), "a Node that enrolled under 0.5.0 has no label"
    set_node("new", labels={ENROLLED_LABEL: "old"})
    assert [await enrols("old"), await enrols("new"), await enrols("new")] == [False, True, False]


@pytest.mark.parametrize(
    ("host", "dead", "replaces"), [("own", False, True), ("other", False, False), ("other", True, True)]
)
async def test_another_host_gets_a_silent_machines_name_only_once_that_is_dead(
    tmp_path: Path, host: str, dead: bool, replaces: bool
) -> None:
    calls, cluster = Mock(), Cluster()
    cluster.set_node(msgspec.convert({"metadata": {"name": "n", "uid": "u"}, "spec": {}}, Node))
    calls.enrol.side_effect = [WeightlineError(Code.NAME_IN_USE, "another machine is enrolled"), None]
    calls.read.return_value = Mock(
        KubernetesView, nodes={"n": None}, silent=("n",), awaited_at={} if dead else {"n": "own"}
    )
    pem = b64encode(signing_request("n", create_key(tmp_path / "key")).encode()).decode()
    extra = {enrolment.NODE_NAME: ["n"], enrolment.NODE_UID: ["u"]}
    spec = {"request": pem, "signerName": "s", "username": "account", "extra": extra}
    about = {"name": "r", "uid": "r", "annotations": {"weightline/host": host}}
    request = CertificateSigningRequest.from_dict({"metadata": about, "spec": spec})

    is_answered = await enrolment.Enrolment(AsyncMock(), calls, cluster, "account")._answer(request, True)
    assert is_answered == calls.forget.called == replaces
