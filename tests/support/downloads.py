"""Installs the programs, old releases and model that the tests use, outside any test's time limit."""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from huggingface_hub import snapshot_download
from huggingface_hub.utils import disable_progress_bars

from tests.support.clusters.releases import RELEASES, built_once
from tests.support.kubernetes.control_plane import kubectl_program, server_program
from tests.support.kubernetes.installed_chart import helm_program
from tests.support.kubernetes.kubelet import node_tools
from tests.support.origin.seaweed import weed_program
from tests.support.publish.stores import azurite_program, registry_program, unpacked
from weightline.etcd.supervisor.binary import etcd_version, find_etcd, install_old_etcd, install_once

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"


def model_snapshot() -> str:
    return snapshot_download(MODEL, allow_patterns=["*.json", "*.txt", "*.safetensors"])


def oras_program() -> Path:
    return install_once("oras", "oras")


def coredns_program() -> Path:
    return install_once("coredns 1.*", "coredns")


def prometheus_programs() -> Path:
    return unpacked("prometheus", "prometheus") / "usr/bin"


def web_programs() -> Path:
    return unpacked("web", "nginx libnss3-tools") / "usr"


def resolving_nginx_program() -> Path:
    """Debian's is too old to follow SRV records."""
    return install_once("nginx >=1.27.3", "nginx").parents[1] / "sbin/nginx"


def traefik_program() -> Path:
    return install_once("traefik >=3.7,<4", "traefik")


def haproxy_folder() -> Path:
    return unpacked("haproxy", "haproxy liblua5.3-0 libopentracing-c-wrapper0 libopentracing1") / "usr"


def llama_program() -> Path:
    return install_once("llama.cpp * cpu*", "llama-server")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--etcd",
        metavar="RELEASE",
        help="fail unless the tests get this release, or a later one of its series",
    )
    pinned = parser.parse_args().etcd
    disable_progress_bars()
    downloads = {
        "etcd": lambda: find_etcd(None),
        "etcd 3.4": install_old_etcd,
        "Kubernetes": lambda: server_program("kube-apiserver"),
        "kubectl": kubectl_program,
        "Helm": helm_program,
        "SeaweedFS": weed_program,
        "Azurite": azurite_program,
        "the registry": registry_program,
        "ORAS": oras_program,
        "Prometheus": prometheus_programs,
        "nginx and certutil": web_programs,
        "a recent nginx": resolving_nginx_program,
        "Traefik": traefik_program,
        "HAProxy": haproxy_folder,
        "llama.cpp": llama_program,
        MODEL: model_snapshot,
    } | ({"the kubelet": node_tools, "CoreDNS": coredns_program} if os.geteuid() == 0 else {})
    downloads |= {f"Weightline {release}": partial(built_once, release) for release in RELEASES}
    with ThreadPoolExecutor(8) as threads:
        begun = {name: threads.submit(download) for name, download in downloads.items()}
    for name, download in begun.items():
        if error := download.exception():
            print(f"cannot install {name}, so its tests will try again: {error}", file=sys.stderr)
    etcd = find_etcd(None)
    found = etcd_version(etcd)
    release, least = ".".join(map(str, found)), tuple(map(int, pinned.split("."))) if pinned else found
    if found < least or found[:2] != least[:2]:
        sys.exit(f"{etcd} is etcd {release}, and not {pinned} or a later one of that series.")
    print(f"The tests use etcd {release}.")


if __name__ == "__main__":
    main()
