"""Shared by the Kubernetes scripts. They use the checkout's own tests/support/, so run them from its root, as root,
with .venv/bin/python. The kubelet is confined in a user namespace by that harness."""

import json
import os
import sys
import time
import traceback
import contextlib

sys.path.insert(0, os.getcwd())
CONTROL = "--control" in sys.argv
_BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - _BEGAN:5.1f} s]", *words, flush=True)


def within(seconds, probe, every=0.25):
    """The probe's first true result, or its last one."""
    deadline = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < deadline:
        time.sleep(every)
    return result


def pod_json(plane, name, namespace="default"):
    text = plane.kubectl("get", "pod", name, "-n", namespace, "-o", "json", check=False)
    return json.loads(text) if text else None


def condition(plane, name, namespace="default"):
    pod = pod_json(plane, name, namespace) or {}
    found = [c for c in pod.get("status", {}).get("conditions", []) if c["type"] == "weightline/copy"]
    return found[0] if found else None


def events(plane, name, namespace="default"):
    text = plane.kubectl(
        "get", "events", "-n", namespace, f"--field-selector=involvedObject.name={name}", "-o", "json"
    )
    items = sorted(json.loads(text)["items"], key=lambda e: e.get("lastTimestamp") or "")
    return [f"{e['reason']}: {e['message']}" for e in items]


def add_namespace(plane, name):
    plane.kubectl("create", "namespace", name)
    assert within(60, lambda: plane.answers("get", "serviceaccount", "default", f"--namespace={name}"))


def finish(main):
    """`main` returns whether the bug showed."""
    try:
        showed = main()
    except BaseException:
        traceback.print_exc()
        print("SET-UP FAILED", flush=True)
        os._exit(2)
    print("BUG" if showed else "OK", flush=True)
    os._exit(1 if showed else 0)


def power_off(site):
    """Ends the kubelet, containerd and every container of the sandbox, and removes what a reboot would."""
    import psutil

    node, box = site.node, site.node.box
    victims = [
        c
        for name in ("kubelet", "containerd")
        for c in psutil.Process(node._programs[name].pid).children(recursive=True)
    ]
    victims += box.init.children(recursive=True)
    for signal in ("suspend", "kill"):
        for process in victims:
            with contextlib.suppress(psutil.NoSuchProcess):
                getattr(process, signal)()
    for name in ("kubelet", "containerd"):
        node._programs[name].terminate()
        node._programs[name].kill()
        node._programs[name].wait()
    time.sleep(1)
    points = [line.split()[4] for line in box.run("cat", "/proc/self/mountinfo").splitlines()]
    doomed = [
        p
        for p in reversed(points)
        if p.startswith(("/var/lib/kubelet/pods", "/run/containerd", "/run/netns/"))
    ]
    box.run(
        "sh",
        "-c",
        'for p; do umount -l "$p" 2>/dev/null; done; rm -rf /run/containerd /run/netns/* /var/lib/cni; true',
        "sh",
        *doomed,
    )


def power_on(site):
    site.node.spawn("containerd", "--config=/run/node/containerd.toml")
    assert within(60, site.node.box.path("/run/containerd/containerd.sock").exists)
    # As systemd would, since a kubelet exits if containerd is not yet ready.
    for _ in range(10):
        site.node.start()
        if not within(4, lambda: site.node._programs["kubelet"].poll() is not None):
            return
    raise AssertionError("the kubelet does not start")


def steering_scene(stack, machines, link_bytes_per_s, **settings):
    """A local cluster whose machines are Nodes of a real API server and scheduler, with two gate controllers and no kubelet."""
    import tempfile
    from pathlib import Path

    from tests.support.kubernetes.gates import join_kubernetes, running_gates
    from tests.support.kubernetes.control_plane import control_plane
    from weightline.lab.cluster import LocalCluster
    from weightline.lab.disks import remove_tree

    folder = Path(tempfile.mkdtemp(prefix="weightline-test-"))
    stack.callback(remove_tree, folder)
    cluster = LocalCluster(folder / "lab")
    cluster.up(machines=machines, link_bytes_per_s=link_bytes_per_s)
    stack.callback(cluster.down)
    plane = stack.enter_context(control_plane(folder / "plane"))
    join_kubernetes(cluster, plane)
    return cluster, plane, stack.enter_context(running_gates(cluster.layout.cluster_file, plane, **settings))
