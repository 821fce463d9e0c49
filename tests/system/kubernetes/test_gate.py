"""The gate controller with the real API server and scheduler, and real agents. No kubelet runs."""

import asyncio
import json
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from lightkube import ALL_NS
from lightkube.resources.core_v1 import Node, Pod

from tests.support.clusters.local import Up, eventually, publish, weightline_json
from tests.support.kubernetes.control_plane import control_plane, node, pod
from tests.support.kubernetes.gate_scene import Scene, mount
from tests.support.kubernetes.gates import gate_token, join_kubernetes, pods_socket, running_gates
from weightline.client import Client, ClusterFile, State, WeightlineError
from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.pods import GATE, MACHINE_LABEL, NOT_READY_TAINT
from weightline.net.pki.authority import create_key, signing_request
from weightline.protocol import volumes

LINK_BYTES_PER_S = 1_000_000
MACHINES = ("m0", "m1", "m2", "m3")


@pytest.fixture(scope="module")
def shared(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Scene]:
    cluster = shared_up(machines=len(MACHINES), link_bytes_per_s=LINK_BYTES_PER_S)
    with control_plane(tmp_path_factory.mktemp("plane")) as plane, cluster.client() as client:
        join_kubernetes(cluster, plane)
        publish(cluster, "small:1", 50_000, warm=0)
        with running_gates(cluster.layout.cluster_file, plane) as gates:
            eventually(lambda: KubernetesCalls(client).read().allowed)
            yield Scene(cluster, client, plane, plane.client(), gates)


@pytest.fixture
def scene(shared: Scene) -> Iterator[Scene]:
    yield shared
    shared.gates.configure()
    for each in list(shared.kube.list(Pod, namespace=ALL_NS)):
        shared.kube.delete(Pod, each.metadata.name, namespace=each.metadata.namespace, grace_period=0)
    for each in shared.kube.list(Node):
        shared.patch_node(each.metadata.name, {"spec": {"taints": None, "unschedulable": None}})
    eventually(lambda: KubernetesCalls(shared.client).read().allowed == {"default": ("*",)})
    eventually(lambda: not list(shared.client.starts(state="live")))
    eventually(lambda: all(each and each.gpus == 8 for each in shared.described().values()))


def affinity(**terms: object) -> dict[str, Any]:
    return {"nodeAffinity": {f"{kind}DuringSchedulingIgnoredDuringExecution": v for kind, v in terms.items()}}


def test_a_pod_waits_with_progress_and_a_nomination_and_is_then_bound_beside_its_copy(scene: Scene) -> None:
    publish(scene.cluster, "cold:1", 6 * LINK_BYTES_PER_S, warm=0)
    scene.kube.create(pod("first", "cold:1", "small:1", gpus=2))
    assert "fetching cold:1" in scene.shows("first", "Fetching").message
    waiting, start = scene.get("first"), scene.start_of("first")
    assert waiting.spec.schedulingGates and waiting.status.nominatedNodeName == start.machine
    assert (start.gpus, start.with_versions) == ((), {"v1": "small:1"})

    machine = scene.bound("first")
    assert (scene.start_of("first").machine, scene.start_of("first").state) == (machine, State.QUEUED)
    eventually(lambda: list(scene.client.copies(version="cold:1", machine=machine)))
    # Left alone, Kubernetes would choose an empty node.
    scene.kube.create(pod("second", "cold:1", gpus=2))
    assert scene.bound("second") in {copy.machine for copy in scene.client.copies(version="cold:1")}
    assert scene.condition("second").reason == "CopyPresent"
    assert scene.client.start("cold:1")[0].state is State.REFUSED


def test_the_affinity_steers_even_if_the_nomination_is_dropped(scene: Scene) -> None:
    publish(scene.cluster, "dropped:1", 50_000, warm=0)
    scene.warm_on("m2", "dropped:1")
    scene.plane.kill("kube-scheduler")
    own = {"weight": 1, "preference": {"matchExpressions": [{"key": "zone", "operator": "Exists"}]}}
    scene.kube.create(pod("p", "dropped:1", gpus=1, affinity=affinity(preferred=[own])))
    eventually(lambda: not scene.get("p").spec.schedulingGates)
    scene.kube.patch(Pod.Status, "p", {"status": {"nominatedNodeName": None}})
    scene.plane.restart("kube-scheduler")

    assert scene.bound("p") == "m2"
    added = scene.get("p").spec.affinity.nodeAffinity
    keys = [
        term.preference.matchExpressions[0].key
        for term in added.preferredDuringSchedulingIgnoredDuringExecution
    ]
    assert keys == ["zone", MACHINE_LABEL, MACHINE_LABEL]
    assert added.requiredDuringSchedulingIgnoredDuringExecution is None


def test_strict_steering_narrows_each_of_the_users_required_terms(scene: Scene) -> None:
    scene.gates.configure(strict=True, allowedVersions={"default": ["small:*"]})
    eventually(lambda: KubernetesCalls(scene.client).read().allowed == {"default": ("small:*",)})
    terms = [
        {"matchFields": [{"key": "metadata.name", "operator": "In", "values": [m]}]} for m in ("m1", "m3")
    ]
    scene.kube.create(pod("p", "small:1", affinity=affinity(required={"nodeSelectorTerms": terms})))
    assert scene.bound("p") == scene.start_of("p").machine
    required = scene.get("p").spec.affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution
    assert [term.matchExpressions[0].key for term in required.nodeSelectorTerms] == [MACHINE_LABEL] * 2


def test_cordons_taints_and_other_pods_gpus_rule_nodes_out_until_none_is_left(scene: Scene) -> None:
    scene.patch_node("m0", {"spec": {"unschedulable": True}})
    scene.patch_node("m1", {"spec": {"taints": [{"key": "team", "value": "a", "effect": "NoSchedule"}]}})
    scene.kube.create(pod("foreign", gpus=1, gated=False, nodeName="m2"))
    eventually(lambda: scene.described()["m2"].gpus == 7)
    scene.kube.create(pod("plain", "small:1"))
    assert scene.bound("plain") == scene.start_of("plain").machine == "m3"
    scene.kube.create(pod("tolerant", "small:1", tolerations=[{"key": "team", "value": "a"}]))
    assert scene.bound("tolerant") == scene.start_of("tolerant").machine == "m1"

    # Autoscalers and preemption see only a Pod that is not gated, nominated or tied to present nodes.
    scene.kube.create(pod("surplus", "small:1"))
    scene.shows("surplus", "Unschedulable", "PodScheduled")
    surplus = scene.get("surplus")
    assert (surplus.spec.affinity, surplus.status.nominatedNodeName) == (None, None)
    assert scene.condition("surplus").reason == "NoRoom"


def test_kubernetes_places_no_pod_on_a_cordoned_machine(scene: Scene) -> None:
    weightline_json("cordon", "m0", cluster=scene.cluster)
    try:
        eventually(lambda: scene.kube.get(Node, "m0").spec.taints)
        scene.kube.create(pod("shy", gated=False, nodeSelector={"kubernetes.io/hostname": "m0"}))
        scene.shows("shy", "Unschedulable", "PodScheduled")
    finally:
        weightline_json("uncordon", "m0", cluster=scene.cluster)
    assert scene.bound("shy") == "m0"


def test_a_pod_that_mounts_none_of_its_volumes_gets_no_start(scene: Scene) -> None:
    scene.kube.create(pod("idle", "small:1", containers=[{"name": "server", "image": "none"}]))
    scene.bound("idle")
    assert not [each for each in scene.client.starts() if each.owner and each.owner.name == "idle"]


def test_a_bound_pod_that_has_no_start_still_takes_its_gpus(scene: Scene) -> None:
    scene.kube.create(pod("stuck", "unpublished:1", gpus=3, gated=False, nodeName="m0"))
    eventually(lambda: scene.described()["m0"].gpus == 5)


def test_a_refused_pod_stays_gated_with_the_reason_until_that_is_mended(scene: Scene) -> None:
    scene.gates.configure(allowedVersions={})
    eventually(lambda: not KubernetesCalls(scene.client).read().allowed)
    scene.kube.create(pod("p", "later:1"))
    scene.kube.create(pod("untagged", "later"))
    scene.shows("p", "Forbidden")
    assert "it has no tag" in scene.shows("untagged", "BadRequest").message
    assert "allowedVersions.default" in scene.condition("p").message
    assert GATE in scene.plane.kubectl("describe", "pod", "p")

    scene.gates.configure()
    scene.shows("p", "UnknownVersion")
    assert scene.get("p").spec.schedulingGates
    publish(scene.cluster, "later:1", 50_000, warm=0)
    scene.bound("p")


def test_a_pod_with_too_many_volumes_is_refused_and_never_reaches_the_catalog(scene: Scene) -> None:
    scene.kube.create(pod("huge", *["small:1"] * 2_000))
    assert "too many Weightline volumes" in scene.shows("huge", "BadRequest").message
    assert "huge" not in [start.owner.name for start in scene.client.starts() if start.owner]


def test_a_pod_says_so_while_an_admission_policy_keeps_its_gate_from_being_lifted(scene: Scene) -> None:
    rule = {"apiGroups": [""], "apiVersions": ["v1"], "operations": ["UPDATE"], "resources": ["pods"]}
    denial = {"expression": "object.metadata.name != 'frozen'", "message": "this Pod is frozen"}
    specs = {
        "ValidatingAdmissionPolicy": {"matchConstraints": {"resourceRules": [rule]}, "validations": [denial]},
        "ValidatingAdmissionPolicyBinding": {"policyName": "freeze", "validationActions": ["Deny"]},
    }
    for kind, spec in specs.items():
        head = {"apiVersion": "admissionregistration.k8s.io/v1", "kind": kind, "metadata": {"name": "freeze"}}
        scene.plane.kubectl("create", "--filename=-", stdin=json.dumps(head | {"spec": spec}))
    scene.kube.create(pod("frozen", "thawed:1"))
    eventually(lambda: not scene.plane.answers("label", "pod", "frozen", "a=b", "--dry-run=server"))
    publish(scene.cluster, "thawed:1", 50_000, warm=0)

    eventually(lambda: scene.condition("frozen").reason == "CannotLiftGate", 40)
    assert "this Pod is frozen" in scene.condition("frozen").message
    scene.plane.kubectl("delete", "validatingadmissionpolicybinding", "freeze")
    scene.bound("frozen")
    eventually(lambda: scene.condition("frozen").status == "True")


def test_other_gates_go_first_and_a_pod_with_no_volume_is_let_through(scene: Scene) -> None:
    scene.kube.create(pod("bare", gpus=1))
    scene.kube.create(pod("queued", "small:1", schedulingGates=[{"name": "queue/admit"}, {"name": GATE}]))
    scene.bound("bare")
    assert "queue/admit" in scene.shows("queued", "OtherGates").message
    assert not list(scene.client.starts(state="live"))
    scene.kube.patch(
        Pod, "queued", {"spec": {"schedulingGates": [{"$patch": "delete", "name": "queue/admit"}]}}
    )
    assert scene.bound("queued") == scene.start_of("queued").machine


def test_the_start_of_a_pod_that_is_deleted_or_fits_nowhere_is_cancelled(scene: Scene) -> None:
    publish(scene.cluster, "slow:1", 30 * LINK_BYTES_PER_S, warm=0)
    scene.kube.create(pod("deleted", "slow:1"))
    scene.shows("deleted", "Fetching")
    scene.kube.delete(Pod, "deleted")
    greedy = {"name": "c", "image": "none", "resources": {"requests": {"cpu": "1000"}}}
    greedy["volumeMounts"] = [{"name": "v0", "mountPath": "/model"}]
    scene.kube.create(pod("greedy", "small:1", containers=[greedy]))
    scene.shows("greedy", "Unschedulable", "PodScheduled")
    eventually(lambda: {scene.start_of(name).state for name in ("deleted", "greedy")} == {State.STOPPED})


def test_the_follower_takes_over_a_waiting_pod_and_outlasts_the_api_server(scene: Scene) -> None:
    publish(scene.cluster, "handed:1", 4 * LINK_BYTES_PER_S, warm=0)
    scene.kube.create(pod("p", "handed:1"))
    scene.shows("p", "Fetching")
    leader: subprocess.Popen[bytes] = eventually(scene.gates.leader)
    leader.send_signal(signal.SIGKILL)
    leader.wait()
    scene.bound("p")
    assert len(list(scene.client.starts(version="handed:1"))) == 1

    scene.gates.add()
    scene.plane.restart("kube-apiserver")
    eventually(lambda: scene.plane.answers("get", "--raw", "/readyz"))
    scene.kube = scene.plane.client()
    scene.kube.create(pod("after", "small:1"))
    scene.bound("after")


def test_a_gate_is_lifted_with_a_reason_once_the_catalog_has_been_away_too_long(scene: Scene) -> None:
    scene.gates.configure(liftAfterSeconds=8, allowedVersions={"default": ["small:1"]})
    eventually(lambda: KubernetesCalls(scene.client).read().allowed == {"default": ("small:1",)})
    scene.cluster.fault("pause", "c0", "c1", "c2")
    try:
        scene.kube.create(pod("p", "small:1"))
        assert "after 8 s" in scene.shows("p", "CatalogUnavailable").message
        scene.bound("p")
        assert scene.get("p").spec.affinity is None
    finally:
        scene.cluster.fault("resume", "c0", "c1", "c2")
    scene.cluster.up()


def test_a_pod_that_the_clients_models_cannot_hold_stops_no_gate(scene: Scene) -> None:
    odd = pod("odd", "small:1").to_dict() | {"apiVersion": "v1", "kind": "Pod"}
    odd["spec"]["volumes"].append(
        {"name": "v", "scaleIO": {"gateway": "g", "system": "s", "volumeName": "v"}}
    )
    scene.plane.kubectl("create", "--filename=-", stdin=json.dumps(odd))
    try:
        scene.kube.create(pod("after", "small:1"))
        scene.bound("after")
        eventually(lambda: scene.plane.kubectl("get", "pod", "odd", "--output=jsonpath={.spec.nodeName}"))
    finally:
        scene.plane.kubectl("delete", "pod", "odd", "--force")


def test_describe_shows_why_a_pod_is_gated(scene: Scene) -> None:
    publish(scene.cluster, "shown:1", 60 * LINK_BYTES_PER_S, warm=0)
    mistyped = pod("mistyped", "small:1")
    mistyped.spec.volumes[0].csi.volumeAttributes["directio"] = "true"
    for each in (pod("fetching", "shown:1"), pod("unknown", "absent:1"), mistyped):
        scene.kube.create(each)
    for name, text in (
        ("fetching", "fetching shown:1"),
        ("unknown", "absent:1"),
        ("mistyped", "'directio' is"),
    ):
        eventually(
            lambda n=name, t=text: t in scene.plane.kubectl("describe", "pod", n).partition("Events:")[2]
        )
        assert text in scene.plane.kubectl("events", f"--for=pod/{name}")
        assert scene.get(name).spec.schedulingGates


def test_a_gated_pod_in_mid_fetch_is_refused_once_its_allowance_is_withdrawn(scene: Scene) -> None:
    publish(scene.cluster, "withdrawn:1", 60 * LINK_BYTES_PER_S, warm=0)
    scene.kube.create(pod("p", "withdrawn:1"))
    scene.shows("p", "Fetching")
    scene.gates.configure(allowedVersions={"default": ["small:1"]})
    scene.shows("p", "Forbidden")
    assert scene.get("p").spec.schedulingGates


def test_settings_that_cannot_be_read_leave_no_allowance_in_force(scene: Scene) -> None:
    scene.gates.configure(allowedVersions={"default": "small:1"})
    eventually(lambda: not KubernetesCalls(scene.client).read().allowed, 20)


def test_a_fetch_leaves_a_node_that_is_cordoned_and_the_gate_is_lifted_once_none_is_left(
    scene: Scene,
) -> None:
    publish(scene.cluster, "moved:1", 200 * LINK_BYTES_PER_S, warm=0)
    scene.kube.create(pod("p", "moved:1"))
    scene.shows("p", "Fetching")
    first = scene.get("p").status.nominatedNodeName
    scene.patch_node(first, {"spec": {"unschedulable": True}})
    eventually(lambda: scene.get("p").status.nominatedNodeName not in (first, None), 20)
    for name in MACHINES:
        scene.patch_node(name, {"spec": {"unschedulable": True}})
    scene.shows("p", "NoRoom")
    assert scene.get("p").spec.affinity is None


async def unmount(scene: Scene, *names: str) -> None:
    for name in names:
        reader, writer = await asyncio.open_unix_connection(pods_socket(scene.cluster, "m0"))
        volumes.send(writer, volumes.Release(name))
        await volumes.receive(reader, volumes.Done)


def damage(scene: Scene, version: str) -> None:
    (copy,) = eventually(lambda: list(scene.client.copies(version=version)))
    Path(copy.path, "a.bin").chmod(0o644)
    with Path(copy.path, "a.bin").open("r+b") as file:
        file.write(b"rot")
    scene.client.verify(["m0"])


async def test_a_force_deleted_pod_keeps_its_pin_but_not_its_gpus(scene: Scene) -> None:
    await mount(scene, "forced", "small:1", gpus=8)
    scene.kube.patch(Pod.Status, "forced", {"status": {"phase": "Running"}})
    try:
        scene.kube.delete(Pod, "forced", grace_period=0)
        scene.kube.create(pod("next", "small:1", nodeSelector={"kubernetes.io/hostname": "m0"}))
        assert (scene.bound("next"), scene.condition("next").reason) == ("m0", "CopyPresent")
        eventually(lambda: scene.start_of("forced").state is State.RUNNING)
    finally:
        await unmount(scene, "forced")


async def test_a_budget_that_the_clients_models_cannot_hold_stops_no_gate(scene: Scene) -> None:
    publish(scene.cluster, "budgeted:1", 50_000, warm=0)
    await mount(scene, "held", "budgeted:1")
    scene.kube.patch(Pod.Status, "held", {"status": {"phase": "Running"}})
    scene.kube.create(pod("successor", "budgeted:1", gpus=1, gated=False, nodeName="m0"))
    scene.plane.kubectl("label", "pod", "held", "app=held")
    scene.plane.kubectl("create", "pdb", "odd", "--selector=app=held", "--min-available=1")
    odd = {"type": "Odd", "status": "True", "reason": "Odd", "lastTransitionTime": "0000-01-01T00:00:00Z"}
    status = {"observedGeneration": 1, "desiredHealthy": 1, "conditions": [odd | {"message": "odd"}]}
    scene.plane.kubectl(
        "patch", "pdb", "odd", "--subresource=status", "--type=merge", "-p", json.dumps({"status": status})
    )
    try:
        damage(scene, "budgeted:1")
        eventually(lambda: scene.gates.leader() and "CopyDamaged" in scene.plane.kubectl("events"))
    finally:
        scene.plane.kubectl("delete", "pdb", "odd")
        await unmount(scene, "held")


async def test_a_pod_whose_copy_is_found_damaged_is_evicted(scene: Scene) -> None:
    publish(scene.cluster, "rots:1", 50_000, warm=0)
    for name, version in (("harmed", "rots:1"), ("sound", "small:1")):
        await mount(scene, name, version)
    damage(scene, "rots:1")
    eventually(lambda: [each.metadata.name for each in scene.kube.list(Pod)] == ["sound"])

    # The Pod has left the API, but only its node may end the pin.
    assert scene.start_of("harmed").state is State.RUNNING
    await unmount(scene, "harmed", "sound")


def test_a_new_nodes_taint_is_removed_once_its_driver_has_registered(scene: Scene) -> None:
    taints = [{"key": key, "effect": "NoSchedule"} for key in ("other", NOT_READY_TAINT)]
    scene.patch_node("m0", {"metadata": {"labels": {MACHINE_LABEL: None}}, "spec": {"taints": taints}})
    scene.patch_node("m1", {"spec": {"taints": taints}})
    eventually(lambda: [taint.key for taint in scene.kube.get(Node, "m1").spec.taints] == ["other"])
    assert len(scene.kube.get(Node, "m0").spec.taints) == 2
    scene.patch_node("m0", {"metadata": {"labels": {MACHINE_LABEL: "m0"}}})
    eventually(lambda: len(scene.kube.get(Node, "m0").spec.taints) == 1)


def test_the_gates_token_cannot_remove_or_replace_a_machine_that_answers(
    scene: Scene, tmp_path: Path
) -> None:
    cluster_file, key = scene.cluster.layout.cluster_file, create_key(tmp_path / "key.pem")
    with Client(ClusterFile.load(cluster_file).api, gate_token(cluster_file)) as client:
        calls = KubernetesCalls(client)
        with pytest.raises(WeightlineError, match="m0 still answers"):
            calls.forget("m0")
        with pytest.raises(WeightlineError, match="another machine is enrolled as m0"):
            calls.enrol("m0", signing_request("m0", key))
        # A key that no Node accounts for is revoked, although no agent ever came with it.
        calls.enrol("absent", signing_request("absent", key))
        eventually(lambda: not calls.read().unregistered)
        with pytest.raises(WeightlineError, match="absent was forgotten"):
            calls.enrol("absent", signing_request("absent", key))


def test_a_silent_machine_is_forgotten_if_its_node_is_deleted_or_replaced(scene: Scene) -> None:
    """It and the next come last, since they use machines up."""
    before = KubernetesCalls(scene.client).read().groups
    scene.kube.create(pod("grouped", "unknown:1", tolerations=[{"key": "new", "operator": "Exists"}]))
    (group,) = eventually(lambda: KubernetesCalls(scene.client).read().groups.keys() - before.keys())
    assert group not in scene.described()["m0"].exceptions
    scene.cluster.fault("kill", "m1", "m2", "m3")
    eventually(lambda: len(KubernetesCalls(scene.client).read().silent) == 3)
    for name in ("m0", "m1", "m2"):
        scene.kube.delete(Node, name)
    scene.kube.create(node("m2"))
    # One still answers, and the other's Node is still there.
    eventually(lambda: set(scene.described()) == {"m0", "m3"})
    assert (scene.described()["m0"].gpus, group in scene.described()["m0"].exceptions) == (0, True)
    scene.kube.create(node("m0"))
    eventually(lambda: scene.described()["m0"].uid == scene.kube.get(Node, "m0").metadata.uid)


def test_a_machine_that_still_answers_is_forgotten_once_its_node_stays_deleted(scene: Scene) -> None:
    scene.kube.delete(Node, "m0")
    eventually(lambda: "m0" not in scene.described(), 90)
    assert [machine.name for machine in scene.client.machines()] == ["m3"]
