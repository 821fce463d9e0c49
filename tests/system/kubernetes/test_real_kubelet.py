"""The chart's own Pods on a real kubelet, and real containers that check their bytes."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import grpc
import pytest
import yaml
from lightkube.resources.core_v1 import Event, Pod

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.kubernetes.installed_chart import (
    CHECK,
    DISK,
    STORE,
    Installation,
    container_pod,
    installed_chart,
    report,
)
from tests.support.kubernetes.kubelet import BUILT_ARCHIVE, IMAGE, NODE
from tests.support.kubernetes.pod_steps import MB, ask_to_enrol, await_shown, kill, run_pod, seen_by, under
from tests.support.paths import REPOSITORY
from tests.support.publish.deltas import next_release
from weightline.client import State
from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.csi import protocol
from weightline.kubernetes.csi.process import socket_path
from weightline.kubernetes.pods import REFERENCE, WORKER_INDEX_LABEL
from weightline.records.reasons import WeightlineError

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the sandbox's user ids")

STORE_BYTES = 200 * MB
GUIDE = REPOSITORY / "docs/guides/kubernetes.md"


@pytest.fixture(scope="module")
def installation() -> Iterator[Installation]:
    with installed_chart({"link": "10MB/s", "disk": "100MB"}, {"default": ["ok/*"]}, STORE_BYTES) as site:
        yield site


@pytest.fixture
def site(installation: Installation) -> Iterator[Installation]:
    """After each test its Pods are deleted, and no pin, pin file or mount may be left."""
    site = installation
    yield site
    print(report(site))
    site.plane.kubectl("delete", "deployments,pods", "--all")
    eventually(lambda: not any(copy.pins for copy in site.client.copies()))
    eventually(lambda: not list(site.node.box.path(f"{STORE}/pins").glob("*")))
    assert "kubernetes.io~csi" not in site.node.box.run("cat", "/proc/self/mountinfo")


def try_to_evict_everything(site: Installation, pod: str) -> None:
    """Asks for a version that fits only in an empty store, and expects to be told that there is no room."""
    site.publish("ok/filler:1", 97 * MB)
    site.create(pod, "ok/filler:1")
    await_shown(site, pod, r"no_disk_space")
    uid = site.api.get(Pod, pod).metadata.uid
    site.delete(pod)
    # The kubelet would let its call run on for two minutes, and the filler would be fetched once it fits.
    eventually(lambda: not site.node.box.path(f"/var/lib/kubelet/pods/{uid}").exists(), 60)


def test_a_cold_pod_shows_progress_and_then_reads_verified_read_only_copies(site: Installation) -> None:
    model, adapter = site.publish("ok/model:1", 60 * MB), site.publish("ok/adapter:1")
    site.create("cold", "ok/model:1", "ok/adapter:1")

    await_shown(site, "cold", r"PreparingCopy .* fetching ok/model:1: .* of 60")
    assert site.checked("cold") == under("v0", model) | under("v1", adapter)
    assert "Read-only file system" in site.node.container_logs("cold_")
    mounts = [m for m in site.node.box.run("cat", "/proc/self/mounts").splitlines() if "io~csi" in m]
    assert [mount.split()[3].split(",")[0] for mount in mounts] == ["ro", "ro"]
    (pin,) = site.pins("ok/model:1")
    assert site.pins("ok/adapter:1") == [pin]

    created = site.api.get(Pod, "cold").metadata.creationTimestamp
    (event,) = site.api.list(Event, fields={"involvedObject.name": "cold", "reason": "PreparingCopy"})
    assert (event.firstTimestamp - created).total_seconds() <= 10
    await_shown(site, "cold", "CopyPinned")
    site.delete("cold")
    eventually(lambda: site.client.get_start(pin).state is State.STOPPED)


def test_the_guides_deployment_runs_and_scales(site: Installation) -> None:
    text = guide_block("vllm")
    site.plane.kubectl("apply", "--dry-run=server", "--filename=-", stdin=text)

    deployment, hashes = yaml.safe_load(text), site.publish("ok/guide:1")
    spec = deployment["spec"]["template"]["spec"]
    spec["volumes"][0]["csi"]["volumeAttributes"]["version"] = "ok/guide:1"
    (mount,) = (mount for mount in spec["containers"][0]["volumeMounts"] if mount["name"] == "model")
    script = f"cd {mount['mountPath']}; sha256sum config.json; sleep 1d"
    spec["containers"] = [
        {"name": "c", "image": IMAGE, "command": ["sh", "-c", script], "volumeMounts": [mount]}
    ]
    spec["terminationGracePeriodSeconds"], name = 1, deployment["metadata"]["name"]
    site.plane.kubectl("apply", "--filename=-", stdin=yaml.safe_dump(deployment))
    site.plane.kubectl("scale", "deployment", name, "--replicas=4")

    eventually(lambda: site.node.container_logs(f"{name}-").count(hashes["config.json"]) == 4)
    assert len(site.pins("ok/guide:1")) == 4


def guide_block(word: str) -> str:
    (text,) = (block for block in re.findall(r"```yaml\n(.*?)```", GUIDE.read_text(), re.S) if word in block)
    return text


def create_as_kserve_does(site: Installation, name: str, source: dict[str, object], **more: object) -> None:
    """With the gate, and with one volume that only the container's mount is sure to call read-only."""
    (container,) = container_pod(name)["containers"]
    container["volumeMounts"] = [{"name": "mnt-models", "mountPath": "/models/v0", "readOnly": True} | more]
    site.create(name, gated=True, containers=[container], volumes=[{"name": "mnt-models"} | source])


def test_the_volume_that_kserve_writes_is_steered_and_mounted(site: Installation) -> None:
    hashes = site.publish("ok/kserve:1")
    source = {"driver": "weightline", "readOnly": True, "volumeAttributes": {REFERENCE: "ok/kserve:1"}}
    create_as_kserve_does(site, "served", {"csi": source})
    assert site.checked("served") == under("v0", hashes)
    assert site.api.get(Pod, "served").spec.affinity.nodeAffinity


def test_pods_share_the_guides_persistent_volume_and_none_can_write_to_it(site: Installation) -> None:
    hashes, kubectl = site.publish("ok/claimed:1"), site.plane.kubectl
    kubectl("apply", "--filename=-", stdin=guide_block("claimRef").replace("llama:v1", "ok/claimed:1"))
    eventually(lambda: "Bound" in kubectl("get", "pvc", "llama-v1"))
    claim = {"claimName": "llama-v1"}
    create_as_kserve_does(site, "by-mount", {"persistentVolumeClaim": claim})
    create_as_kserve_does(
        site, "by-claim", {"persistentVolumeClaim": claim | {"readOnly": True}}, readOnly=False
    )
    create_as_kserve_does(site, "writer", {"persistentVolumeClaim": claim}, readOnly=False)

    for name in "by-mount", "by-claim":
        assert site.checked(name) == under("v0", hashes)
        assert "Read-only file system" in site.node.container_logs(f"{name}_")
        assert site.api.get(Pod, name).spec.affinity.nodeAffinity
    await_shown(site, "writer", "`persistentVolumeClaim.readOnly: true`")
    assert len(site.pins("ok/claimed:1")) == 2
    eventually(lambda: "ok/claimed:1" in KubernetesCalls(site.client).read().needs.named)

    mounts = [{"name": "mnt-models", "mountPath": "/m"}]
    added = {"name": "debug", "image": IMAGE, "command": ["sh", "-c", "echo entered"], "volumeMounts": mounts}
    patch = json.dumps({"spec": {"ephemeralContainers": [added]}})
    kubectl("patch", "pod", "by-mount", "--subresource=ephemeralcontainers", f"--patch={patch}")
    await_shown(site, "by-mount", "one mounts a copy for writing")
    assert "entered" not in site.node.container_logs("by-mount_")


@pytest.mark.skipif(bool(BUILT_ARCHIVE), reason="its container borrows this machine's Python")
def test_the_hubs_client_finds_all_of_a_pods_copies_in_a_hub_cache(site: Installation) -> None:
    hashes = {name: site.publish(f"{name}:1") for name in ("ok/cached", "ok/adapter")}
    find = "import sys, huggingface_hub as hub; print(hub.snapshot_download(sys.argv[1]))"
    # Two streams would reach the log in any order.
    script = f"""exec 2>&1; for name in {" ".join(hashes)}; do
        cd $({sys.executable} -c '{find}' $name) && echo $name $(sha256sum config.json) && touch new
        done; touch /hub/new; echo checked"""
    spec = container_pod("hub", "ok/cached:1", "ok/adapter:1", script=script)
    example = yaml.safe_load(guide_block("hubCache"))
    spec["containers"][0] |= example["containers"][0]
    spec["volumes"][0] = example["volumes"][0]
    spec["volumes"][0]["csi"]["volumeAttributes"]["version"] = "ok/cached:1"
    site.create("hub", **spec)

    def outputs() -> list[str]:
        return site.node.container_logs("hub_").split("checked")[:-1]

    eventually(outputs)
    kill(site, "hub")
    for output in eventually(lambda: outputs()[1:] and outputs()):
        assert all(f"{name} {files['config.json']}" in output for name, files in hashes.items())
        assert output.count("Read-only file system") == 3


def test_a_refused_pod_says_why_and_holds_nothing(site: Installation) -> None:
    site.publish("ok/private:1")
    site.plane.kubectl("create", "namespace", "other")
    eventually(lambda: site.plane.answers("get", "serviceaccount", "default", "--namespace=other"))
    site.create("stranger", "ok/private:1", namespace="other")
    site.create("unknown", "ok/never-published:1")
    site.create("mistyped", "ok/100%s")

    await_shown(site, "stranger", r"may not mount ok/private:1.*`allowedVersions.other`", "other")
    await_shown(site, "unknown", r"ok/never-published:1.*\[unknown_version\]")
    await_shown(site, "mistyped", r"'ok/100 percents' is not a version name")
    assert list(site.client.copies(version="ok/private:1")) == []
    site.plane.kubectl("delete", "pod", "stranger", "--namespace=other")


@pytest.mark.parametrize("gated", [False, True])
def test_a_volume_that_is_not_read_only_is_refused(site: Installation, gated: bool) -> None:
    """From 1.2 on, runc would make the container's own mount of it writable."""
    site.publish(version := f"ok/writable:{gated:d}")
    volume = {"name": "v0", "csi": {"driver": "weightline", "volumeAttributes": {"version": version}}}
    site.create(name := f"writable-{gated:d}", version, gated=gated, volumes=[volume])

    eventually(lambda: "`csi.readOnly: true`" in site.describe(name), 30)
    assert site.api.get(Pod, name).status.phase == "Pending"
    assert list(site.client.copies(version=version)) == []


def test_a_pod_without_room_says_so_and_starts_once_there_is(site: Installation) -> None:
    hashes = run_pod(site, "first", 5 * MB)
    try_to_evict_everything(site, "too-large")
    assert seen_by(site, "first") == hashes

    site.create("patient", "ok/filler:1")
    await_shown(site, "patient", "no_disk_space")
    roomless = {site.api.get(Pod, "patient").metadata.uid: NODE}
    eventually(lambda: KubernetesCalls(site.client).read().roomless == roomless)
    site.delete("first")
    assert site.checked("patient") == under("v0", site.publish("ok/filler:1", 97 * MB))
    assert list(site.client.copies(version="ok/first:1")) == []


def test_the_store_gives_way_when_other_files_fill_its_disk(site: Installation) -> None:
    hashes = run_pod(site, "tenant", 5 * MB)
    run_pod(site, "departed", 20 * MB)
    site.delete("departed")
    disk = site.node.box.path(DISK)
    site.node.box.run("fallocate", f"--length={shutil.disk_usage(disk).free - MB}", f"{DISK}/images")
    eventually(lambda: shutil.disk_usage(disk).free >= 0.05 * STORE_BYTES)
    assert seen_by(site, "tenant") == hashes

    site.node.box.run("rm", f"{DISK}/images")
    eventually(lambda: site.client.get_machine(NODE).disk_bytes == 100 * MB)


def test_the_store_gives_way_after_its_agent_has_restarted_without_controllers(site: Installation) -> None:
    run_pod(site, "spare", 20 * MB)
    site.delete("spare")
    eventually(lambda: not list(site.node.box.path(f"{STORE}/pins").glob("*")))
    disk = site.node.box.path(DISK)
    site.cluster.stop("c0")
    try:
        kill(site, "node-agent")
        site.node.box.run("fallocate", f"--length={shutil.disk_usage(disk).free - MB}", f"{DISK}/images")
        eventually(lambda: shutil.disk_usage(disk).free >= 0.05 * STORE_BYTES)
    finally:
        site.node.box.run("rm", "-f", f"{DISK}/images")
        site.cluster.start("controller", "c0")
        site.cluster.await_ready(NODE)
    eventually(lambda: site.client.get_machine(NODE).disk_bytes == 100 * MB)


def test_the_pin_lasts_through_restarts_of_the_agent_the_driver_and_the_kubelet(site: Installation) -> None:
    hashes = run_pod(site, "steady", 5 * MB)
    (container,), pins = site.node.processes("steady"), site.pins("ok/steady:1")
    kill(site, "node-agent")
    kill(site, "csi")
    site.node.kill()
    site.node.start()
    # As in an upgrade of the chart.
    site.plane.kubectl(
        "delete", "pod", "--namespace=weightline", "-l", "app.kubernetes.io/name=weightline-node"
    )

    try_to_evict_everything(site, "after-restarts")
    assert (site.node.processes("steady"), site.pins("ok/steady:1")) == ([container], pins)
    assert seen_by(site, "steady") == hashes


def test_a_mount_alone_keeps_its_copy(site: Installation) -> None:
    hashes = run_pod(site, "unrecorded", 5 * MB)
    shutil.rmtree(site.node.box.path(f"{STORE}/pins"))
    kill(site, "csi")
    kill(site, "node-agent")
    try_to_evict_everything(site, "after-loss")
    assert seen_by(site, "unrecorded") == hashes


def test_a_release_in_memory_outlasts_the_nodes_own_pod(site: Installation) -> None:
    run_pod(site, "hot", 4 * MB)
    sources = site.cluster.root / "sources"
    source = next_release(sources / "ok+hot:1", sources / "ok+hot:2")
    site.cluster.run("publish", "ok/hot:2", source, "--warm", 0, "--base", "ok/hot:1", "--in-memory")
    site.create("volatile", "ok/hot:2")
    assert site.checked("volatile") == (hashes := under("v0", sha256_of_files(source)))
    site.plane.kubectl(
        "delete", "pod", "--namespace=weightline", "-l", "app.kubernetes.io/name=weightline-node"
    )
    site.create("second", "ok/hot:2")
    assert site.checked("second") == under("v0", seen_by(site, "volatile")) == hashes
    eventually(
        lambda: [(c.in_memory, len(c.pins)) for c in site.client.copies(version="ok/hot:2")] == [(True, 2)]
    )


def test_a_fetch_outlives_the_agent_and_the_driver(site: Installation) -> None:
    hashes = site.publish("ok/interrupted:1", 80 * MB)
    site.create("interrupted", "ok/interrupted:1")
    await_shown(site, "interrupted", "fetching")
    kill(site, "node-agent")
    kill(site, "csi")
    assert site.checked("interrupted") == under("v0", hashes)
    assert len(site.pins("ok/interrupted:1")) == 1


def test_a_force_deleted_pod_keeps_its_pin_until_its_container_has_gone(site: Installation) -> None:
    run_pod(site, "orphan", script=f"trap '' TERM; {CHECK}", terminationGracePeriodSeconds=30)
    site.node.kill()
    site.plane.kubectl("delete", "pod", "orphan", "--force", "--grace-period=0")
    site.node.start()

    while site.pins("ok/orphan:1"):
        time.sleep(0.02)
    assert site.node.processes("orphan") == []


def test_the_pin_outlasts_the_kubelets_unpublish_while_any_process_has_the_mount(site: Installation) -> None:
    """A process that the kubelet does not know keeps the mount for as long as the test wants."""
    hashes = run_pod(site, "left", 5 * MB)
    keep = f"mount --bind {STORE}/copies/ok+left@1/shards /tmp; echo; read line"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with site.node.box.spawn("unshare", "--mount", "sh", "-ec", keep, **pipes) as straggler:
        assert straggler.stdout.readline()
        site.delete("left")
        try_to_evict_everything(site, "after-unpublish")
        assert len(site.pins("ok/left:1")) == 1
        assert sha256_of_files(site.node.box.path(f"{STORE}/copies/ok+left@1")) == hashes


def test_a_restarted_container_still_has_its_copy(site: Installation) -> None:
    hashes, pins = run_pod(site, "crasher"), site.pins("ok/crasher:1")
    kill(site, "crasher")
    assert (seen_by(site, "crasher"), site.pins("ok/crasher:1")) == (hashes, pins)


def test_the_pin_lasts_through_a_declared_death_and_a_restored_catalog(site: Installation) -> None:
    def running() -> list[str]:
        with suppress(WeightlineError):
            return [start.id for start in site.client.starts(version="ok/survivor:1", state="running")]
        return []

    backup = site.cluster.root / "catalog.backup"
    site.publish("ok/survivor:1", 5 * MB)
    site.cluster.run("catalog", "backup", backup)
    hashes = run_pod(site, "survivor", 5 * MB)

    (first,) = running()
    site.client.manage("declare-dead", NODE)
    assert site.client.get_start(first).state is State.LOST
    (second,) = eventually(running)
    site.cluster.await_ready(NODE)

    generation = json.loads(site.cluster.run("catalog", "status", "--json"))["generation"]
    site.cluster.run("catalog", "restore", backup, f"--discard={generation}")
    assert eventually(running) == [second]
    try_to_evict_everything(site, "after-restore")
    assert seen_by(site, "survivor") == hashes


def test_without_the_catalog_a_new_pod_says_so_and_a_running_one_is_unharmed(site: Installation) -> None:
    hashes = run_pod(site, "earlier")
    site.cluster.stop("c0")
    site.create("later", "ok/earlier:1")
    await_shown(site, "later", r"waiting for the catalog.*\[catalog_unavailable\]")
    assert (site.node.processes("later"), seen_by(site, "earlier")) == ([], hashes)

    site.cluster.start("controller", "c0")
    assert site.checked("later") == under("v0", hashes)


@pytest.mark.parametrize("name", ["victim", "unfiled", "unknown"])
def test_a_pod_on_a_damaged_copy_is_evicted_and_its_successor_reads_good_bytes(
    site: Installation, name: str
) -> None:
    owner = {"apiVersion": "v1", "kind": "Node", "name": NODE, "controller": True}
    owner["uid"] = site.plane.kubectl("get", "node", NODE, "--output=jsonpath={.metadata.uid}")
    hashes, version = run_pod(site, name), f"ok/{name}:1"
    site.api.patch(Pod, name, {"metadata": {"ownerReferences": [owner]}})
    if name != "victim":
        pins = site.pins(version)
        shutil.rmtree(site.node.box.path(f"{STORE}/pins"))
        if name == "unknown":
            kill(site, "csi")
        kill(site, "node-agent")
        eventually(lambda: site.pins(version) not in (pins, []), 30)
        eventually(lambda: list(site.node.box.path(f"{STORE}/pins").glob("*")))
    with site.node.box.path(f"{STORE}/copies/ok+{name}@1/shards/0.bin").open("r+b") as file:
        file.write(b"rot")
    site.client.verify([NODE])

    eventually(lambda: not site.node.processes(name))
    site.create(f"after-{name}", version)
    assert site.checked(f"after-{name}") == under("v0", hashes)


def test_a_pin_file_that_could_not_be_written_is_written_later(site: Installation) -> None:
    site.node.box.run("sh", "-c", f"rm -rf {STORE}/pins; touch {STORE}/pins")
    run_pod(site, "obstructed")
    site.node.box.run("rm", f"{STORE}/pins")
    eventually(lambda: list(site.node.box.path(f"{STORE}/pins").glob("*")), 30)


def test_a_fetch_outlives_its_call_and_a_target_that_is_never_unpublished_is_swept(
    site: Installation,
) -> None:
    """The test makes the kubelet's call itself, since the kubelet's own deadline is two minutes."""
    site.publish("ok/slow:1", 40 * MB)
    site.create("unbound", "ok/slow:1", nodeSelector={"no": "such-node"}, schedulerName="none")
    busy = next(iter(site.api.list(Pod, namespace="weightline"))).metadata.uid
    folder = f"/var/lib/kubelet/pods/{busy}/by-hand"
    site.node.box.run("mkdir", folder)
    uid = site.api.get(Pod, "unbound").metadata.uid
    pod = {protocol.POD_NAMESPACE: "default", protocol.POD_NAME: "unbound", protocol.POD_UID: uid}
    request = {"target_path": f"{folder}/mount", "volume_context": pod | {"version": "ok/slow:1"}}

    with grpc.insecure_channel(f"unix:{socket_path(site.node.box.path('/var/lib/kubelet'))}") as channel:
        call = protocol.stub(channel, "NodePublishVolume").future(request, wait_for_ready=True)
        eventually(lambda: list(site.client.starts(version="ok/slow:1")))
        assert call.cancel()
        (pin,) = eventually(lambda: site.pins("ok/slow:1"))
    site.node.box.run("rmdir", folder)
    eventually(lambda: site.client.get_start(pin).state is State.STOPPED)


def test_a_deleted_node_is_forgotten_and_enrols_again_under_its_name(site: Installation) -> None:
    key = site.node.box.path("/var/lib/weightline/agent/credentials/key.pem")
    (agent,), old_key = site.node.processes("node-agent"), key.read_bytes()
    site.node.kill()
    agent.suspend()
    site.plane.kubectl("delete", "node", NODE)
    eventually(lambda: not list(site.client.machines()))

    agent.resume()
    site.node.start()
    site.cluster.await_ready(NODE)
    assert key.read_bytes() != old_key
    run_pod(site, "newcomer", gated=True)


def test_a_node_that_has_lost_its_key_enrols_again_and_its_pods_keep_a_pin(site: Installation) -> None:
    hashes, pins = run_pod(site, "bystander"), site.pins("ok/bystander:1")
    site.node.box.run("find", "/var/lib/weightline/agent", "-mindepth", "1", "-delete")
    kill(site, "node-agent")
    eventually(lambda: site.pins("ok/bystander:1") not in (pins, []))
    assert seen_by(site, "bystander") == hashes


def test_a_node_can_enrol_only_under_its_own_name(site: Installation, tmp_path: Path) -> None:
    (own,) = site.api.list(Pod, namespace="weightline", labels={"app.kubernetes.io/name": "weightline-node"})
    as_its_pod = "--bound-object-kind=Pod", f"--bound-object-name={own.metadata.name}"
    assert (
        ask_to_enrol(site, tmp_path, "gpu-2", *as_its_pod) == f"Denied: node {NODE} may enrol only as {NODE}"
    )
    assert ask_to_enrol(site, tmp_path, NODE).startswith("Denied: only a Pod that runs as")
    assert [volume.name for volume in own.spec.volumes if volume.secret] == []


def test_the_chart_grants_and_takes_no_more_than_it_needs(site: Installation) -> None:
    for account, verb, resource in [
        ("node", "list", "pods"),
        ("node", "patch", "pods"),
        ("node", "patch", "nodes"),
        ("node", "get", "secrets"),
        ("node", "patch", "certificatesigningrequests --subresource=approval"),
        ("gate", "approve", "signers.certificates.k8s.io/kubernetes.io/kube-apiserver-client"),
        ("gate", "get", "secrets"),
        ("gate", "create", "pods"),
        ("gate", "delete", "nodes"),
        ("gate", "update", "leases/another"),
    ]:
        who = f"--as=system:serviceaccount:weightline:weightline-{account}", "--namespace=weightline"
        assert site.plane.kubectl("auth", "can-i", verb, *resource.split(), *who, check=False).strip() == "no"
    for process in (*site.node.processes("node-agent"), *site.node.processes("gate")):
        assert re.search(r"CapEff:\s+0+\n", Path(f"/proc/{process.pid}/status").read_text())
    containers = [c for pod in site.api.list(Pod, namespace="weightline") for c in pod.spec.containers]
    assert [container.name for container in containers if container.resources.limits] == []
    assert "forbidden" not in site.node.container_logs("weightline-").lower().replace("[forbidden]", "")


def test_a_pod_mounts_the_parts_that_its_attributes_and_its_worker_index_name(site: Installation) -> None:
    source = write_model(site.cluster.root / "sources/parts", dict.fromkeys(("all", "r0", "r1", "r2"), MB))
    site.cluster.run("publish", "ok/parts:1", source, "--part", "r{rank}", "--warm", 0)
    hashes = sha256_of_files(source)

    def create(name: str, *parts: str, **labels: str) -> None:
        spec = container_pod(name, *["ok/parts:1"] * len(parts))
        for volume, part in zip(spec["volumes"], parts, strict=False):
            volume["csi"]["volumeAttributes"]["part"] = part
        site.api.create(Pod.from_dict({"metadata": {"name": name, "labels": labels}, "spec": spec}))

    create("worker", "worker-index", "0", **{WORKER_INDEX_LABEL: "2"})
    seen = {"v0/all": "all", "v0/r2": "r2", "v1/all": "all", "v1/r0": "r0"}
    assert site.checked("worker") == {path: hashes[name] for path, name in seen.items()}
    eventually(
        lambda: [copy.part for copy in site.client.copies(version="ok/parts:1") if copy.pins] == [0, 2]
    )
    create("beyond", "3")
    await_shown(site, "beyond", "has only the parts 0 to 2")
    create("unlabelled", "worker-index")
    await_shown(site, "unlabelled", "which this Pod lacks")


def test_gpus_that_a_pod_claims_through_dra_count_against_its_quota(site: Installation) -> None:
    """Last, since it makes a team. No driver prepares the devices, which a refused Pod does not need."""
    site.publish("ok/claimed:1")
    site.client.set_team("ok", 1)
    pool = {"name": NODE, "generation": 1, "resourceSliceCount": 1}
    devices = [{"name": "a"}, {"name": "b"}]
    request = {"name": "gpus", "exactly": {"deviceClassName": "any", "count": 2}}
    for kind, spec in {
        "DeviceClass": {},
        "ResourceSlice": {"driver": "gpu.example.com", "nodeName": NODE, "pool": pool, "devices": devices},
        "ResourceClaim": {"devices": {"requests": [request]}},
    }.items():
        body = {"apiVersion": "resource.k8s.io/v1", "kind": kind, "metadata": {"name": "any"}, "spec": spec}
        site.plane.kubectl("create", "--filename=-", stdin=json.dumps(body))
    claims = [{"name": "gpus", "resourceClaimName": "any"}]
    site.create("claimer", "ok/claimed:1", gated=True, resourceClaims=claims)
    await_shown(site, "claimer", "2 GPUs would take the team ok beyond its quota of 1")
