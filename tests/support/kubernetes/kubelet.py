"""A real kubelet, containerd and runc in a sandbox, with one image that has busybox and `weightline`.

The image borrows this checkout and its Python through mounts, since no registry is at hand. There are no
cgroups, so limits are not enforced.
"""

import hashlib
import io
import json
import os
import platform
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

import weightline
from tests.support.clusters.local import eventually
from tests.support.kubernetes.control_plane import RELEASE, ControlPlane
from tests.support.kubernetes.sandbox import Sandbox
from tests.support.publish.stores import unpacked
from weightline.etcd.supervisor.binary import find_etcd, install_once

NODE = "gpu-1"
NODE_ADDRESS = "192.0.2.100"
IMAGE = "localhost/weightline:test"
CTR = "/mnt/debian/usr/bin/ctr"
BUILT_ARCHIVE = os.environ.get("WEIGHTLINE_TEST_IMAGE")
"""What build_image.sh made. If it is given, the chart runs that image, and nothing is borrowed."""
CHART_IMAGE = "localhost/weightline:built" if BUILT_ARCHIVE else IMAGE
OTHER_CONTAINERD = os.environ.get("WEIGHTLINE_TEST_CONTAINERD")
"""A folder with another release of containerd and its shim, to be used instead of Debian's."""

_PACKAGES = "containerd runc containernetworking-plugins busybox-static"
_SOURCE = Path(weightline.__file__).parents[1]
_BORROWED = {
    "python": Path(sys.base_prefix),
    "venv": Path(sys.prefix),
    "source": _SOURCE,
    "usr": Path("/usr"),
    "ssl": Path("/etc/ssl"),
}
_PATH = "/mnt/kubelet/bin:/mnt/containerd:/mnt/debian/usr/bin:/mnt/debian/usr/sbin"
_CONTAINERD = f"""version = 2
[plugins."io.containerd.internal.v1.opt"]
path = "/var/lib/containerd-opt"
[plugins."io.containerd.nri.v1.nri"]
disable = false
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{IMAGE}"
disable_cgroup = true
disable_apparmor = true
disable_hugetlb_controller = true
restrict_oom_score_adj = true
cni = {{ bin_dir = "/mnt/debian/usr/lib/cni", conf_dir = "/run/node/cni" }}
[plugins."io.containerd.grpc.v1.cri".containerd]
snapshotter = "native"
runtimes.runc = {{ runtime_type = "io.containerd.runc.v2", base_runtime_spec = "/run/node/spec.json" }}
"""
_NETWORK = {
    "cniVersion": "1.0.0",
    "name": "pods",
    "plugins": [
        {
            "type": "ptp",
            "ipam": {"type": "host-local", "subnet": "203.0.113.0/24", "routes": [{"dst": "0.0.0.0/0"}]},
        }
    ],
}
_KUBELET = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1",
    "kind": "KubeletConfiguration",
    "featureGates": {"KubeletInUserNamespace": True, "KubeletCrashLoopBackOffMax": True},
    "crashLoopBackOff": {"maxContainerRestartPeriod": "1s"},
    "containerRuntimeEndpoint": "unix:///run/containerd/containerd.sock",
    "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
    "authorization": {"mode": "AlwaysAllow"},
    "clusterDNS": [NODE_ADDRESS],
    "clusterDomain": "cluster.local",
    "syncFrequency": "5s",
    "cgroupsPerQOS": False,
    "enforceNodeAllocatable": [],
    "failCgroupV1": False,
    "failSwapOn": False,
    "evictionHard": {"memory.available": "0%"},
    "imageGCHighThresholdPercent": 100,
    "localStorageCapacityIsolation": False,
    "makeIPTablesUtilChains": False,
    "oomScoreAdj": 0,
    "resolvConf": "",
    "volumePluginDir": "/var/lib/flex",
}


def node_tools() -> dict[str, Path]:
    """What the sandbox must share. Installing it needs the host's network."""
    debian = unpacked("containerd", _PACKAGES)
    kubelet = install_once(f"kubernetes-node {RELEASE}.*", "kubelet").parents[1]
    other = {"containerd": Path(OTHER_CONTAINERD)} if OTHER_CONTAINERD else {}
    return {"debian": debian, "kubelet": kubelet, **other, **_borrowed()}


def _borrowed() -> dict[str, Path]:
    return _BORROWED | {"etcd": find_etcd(None).resolve().parent}


class Kubelet:
    def __init__(self, box: Sandbox, folder: Path) -> None:
        self.box = box
        self._folder = folder
        self._programs: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, *flags: str) -> None:
        files = ["--config=/run/node/kubelet.json", "--kubeconfig=/run/node/kubeconfig"]
        self.spawn("kubelet", *files, f"--node-ip={NODE_ADDRESS}", f"--hostname-override={NODE}", *flags)

    def is_running(self) -> bool:
        assert self._programs["kubelet"].poll() is None, (self._folder / "kubelet.log").read_text()[-2000:]
        return True

    def start_runtime(self) -> None:
        self.box.run("rm", "-f", socket := "/run/containerd/containerd.sock")
        self.spawn("containerd", "--config=/run/node/containerd.toml")
        eventually(self.box.path(socket).exists)

    def add_image(self, archive: bytes) -> None:
        self.box.run(
            CTR, "--namespace=k8s.io", "images", "import", "--snapshotter=native", "-", stdin=archive
        )

    def kill(self, program: str = "kubelet") -> None:
        """Its containers keep running."""
        outer = self._programs[program]
        for child in psutil.Process(outer.pid).children():
            child.kill()
        outer.wait()

    def spawn(self, program: str, *flags: str) -> None:
        with (self._folder / f"{program}.log").open("ab") as log:
            self._programs[program] = self.box.spawn(program, *flags, path=_PATH, stdout=log, stderr=log)

    def processes(self, word: str) -> list[psutil.Process]:
        """Those in containers that have this word on their command line."""
        found = []
        for process in self.box.init.children(recursive=True):
            with suppress(psutil.Error):
                found += [process] * (word in process.cmdline())
        return found

    def container_logs(self, pod: str = "") -> str:
        logs = sorted(self.box.path("/var/log/pods").glob(f"*_{pod}*/*/*.log"))
        return "".join(line.split(" ", 3)[-1] for log in logs for line in log.read_text().splitlines(True))


@contextmanager
def kubelet(box: Sandbox, plane: ControlPlane, *flags: str) -> Iterator[Kubelet]:
    node = Kubelet(box, plane.folder)
    spec = json.loads(box.run(CTR, "oci", "spec"))
    del spec["process"]["rlimits"]
    for name, folder in () if BUILT_ARCHIVE else _borrowed().items():
        bind = {"type": "bind", "source": f"/mnt/{name}", "options": ["rbind", "ro"]}
        spec["mounts"].append(bind | {"destination": str(folder)})
    files = {
        "spec.json": json.dumps(spec),
        "containerd.toml": _CONTAINERD,
        "cni/pods.conflist": json.dumps(_NETWORK),
        "kubelet.json": json.dumps(_KUBELET),
        "ca.pem": plane.ca_file.read_text(),
        "kubeconfig": plane.kubeconfig.read_text().replace(str(plane.ca_file), "/run/node/ca.pem"),
    }
    for name, text in files.items():
        box.write(f"/run/node/{name}", text)
    node.start_runtime()
    built = [Path(BUILT_ARCHIVE).read_bytes()] if BUILT_ARCHIVE else []
    for image in image_of(box, IMAGE), *built:
        node.add_image(image)
    node.start(*flags)
    eventually(lambda: node.is_running() and plane.answers("get", "node", NODE))
    yield node


def image_of(box: Sandbox, name: str, release: Path | None = None) -> bytes:
    """Its `weightline` is this checkout's, or else that of the release in this folder."""
    busybox, source = box.path("/mnt/debian/bin/busybox").read_bytes(), "/release" if release else _SOURCE
    command = f'#!/bin/sh\nPYTHONPATH={source} exec {sys.executable} -m weightline "$@"\n'.encode()
    paths = (path for path in release.rglob("*") if path.is_file()) if release else ()
    files = {f"release/{path.relative_to(release)}": path.read_bytes() for path in paths}
    links = {f"bin/{tool}": "busybox" for tool in ("sh", "sleep", "test", "touch", "find", "sha256sum")}
    links["bin/etcd"] = str(find_etcd(None).resolve())
    layer = _tar(
        {"bin/busybox": busybox, "bin/weightline": command, **links, "lib": "usr/lib", "lib64": "usr/lib64"}
        | files
    )
    config = {
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "os": "linux",
        "config": {"Env": ["PATH=/bin"], "Cmd": ["sleep", "1d"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]},
    }
    index = [{"Config": "config", "RepoTags": [name], "Layers": ["layer"]}]
    return _tar(
        {"layer": layer, "config": json.dumps(config).encode(), "manifest.json": json.dumps(index).encode()}
    )


def _tar(entries: dict[str, bytes | str]) -> bytes:
    """Text stands for a symbolic link."""
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for name, content in entries.items():
            entry = tarfile.TarInfo(name)
            entry.mode = 0o755
            if isinstance(content, str):
                entry.type, entry.linkname, content = tarfile.SYMTYPE, content, b""
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))
    return archive.getvalue()
