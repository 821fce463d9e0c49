"""The two processes that the chart runs on each Kubernetes node."""

import shutil
from functools import partial
from pathlib import Path

from weightline.cli.options import parse_quantity
from weightline.common import config, logs
from weightline.records.reasons import Code, WeightlineError


def csi(
    *,
    node: str,
    agent: Path,
    kubelet_dir: Path = Path("/var/lib/kubelet"),
    gpu_resource: list[str] | None = None,
) -> None:
    """Run the CSI driver, which mounts pinned copies for Pods.

    Parameters
    ----------
    node
        The name of this Kubernetes Node.
    agent
        The socket of this node's agent.
    kubelet_dir
        The kubelet's root folder.
    gpu_resource
        A further resource that quotas count as a GPU, such as nvidia.com/a100. Repeats.
    """
    from weightline.kubernetes.csi.process import run
    from weightline.kubernetes.pods import RENAMED_GPUS

    RENAMED_GPUS.update(gpu_resource or ())
    run(node, agent, kubelet_dir.absolute())


def node_agent(
    *,
    node: str,
    dir: Path,
    store: Path,
    socket: Path,
    join: list[str],
    ca_file: Path,
    host: str,
    port: int | None = None,
    disk: str | None = None,
    memory: str | None = None,
    link: str | None = None,
    rack_label: str | None = None,
    gateway_annotation: str | None = None,
) -> None:
    """Run the agent of a Kubernetes node. It enrols whenever it has no key that the cluster accepts.

    Parameters
    ----------
    node
        The name of this Kubernetes Node.
    dir
        The folder for this machine's configuration and key.
    store
        Where weights go.
    socket
        Where to listen for the CSI driver. It should lie on the kubelet's disk, as an emptyDir does.
    join
        A controller's HOST[:PORT]. Repeats.
    ca_file
        The cluster's ca.pem.
    host
        How other nodes reach this one.
    port
        For transfers between machines (7410). Metrics are on the next one, on loopback.
    disk
        The most that the store may hold. Default: as much as the kubelet's eviction leaves room for.
    memory
        The most of the page cache that is counted on for verified copies, such as 500GB.
    link
        A cap on transfers each way, such as 10GB/s.
    rack_label
        The label of the Node whose value is its rack.
    gateway_annotation
        The annotation of the Node whose value is the HOST[:PORT] at which other sites reach it.
    """
    from weightline.agent.process import run
    from weightline.install import machine
    from weightline.install.renewal import keep_renewing
    from weightline.kubernetes.joining import drop_useless, enrol, load_or_drop
    from weightline.kubernetes.node import disk_fill, gateway_of, machine_name, rack_of
    from weightline.net.pki.identity import Credentials
    from weightline.net.pki.refusals import REFUSED

    home, name = dir.absolute(), machine_name(node)
    logs.configure(name)
    store.mkdir(mode=0o700, parents=True, exist_ok=True)
    whole_disk = shutil.disk_usage(store).total
    path = home / config.CONFIG_NAME
    saved_rack = saved.rack if (saved := load_or_drop(path)) else None
    given = {
        "name": name,
        "gpus": 0,
        "dir": str(store.absolute()),
        "pods_socket": str(socket.absolute()),
        "disk_bytes": parse_quantity("--disk", "disk_bytes", disk, real=True) if disk else whole_disk,
        "disk_fill": disk_fill(store, (Path("/"), socket.parent)),
        "memory_bytes": memory,
        "link_bytes_per_s": parse_quantity("--link", "bytes_per_s", link, real=True) if link else None,
        "rack": rack_of(node, rack_label, saved_rack) if rack_label else "default",
    }
    saved_gateway = (saved.gateway or "off") if saved else None
    gateway = gateway_of(node, gateway_annotation, saved_gateway) if gateway_annotation else "off"
    given |= machine.gateway_settings(gateway)
    drop_useless(Credentials(home / "credentials"), ca_file, name)
    settings = machine.prepare(home, given, host, port, join, enrol=partial(enrol, ca_file, host))
    keep_renewing(lambda: machine.renew(home), REFUSED)
    try:
        run(settings, path)
    except WeightlineError as error:
        if error.reason.code is Code.UNAUTHORIZED:
            # Its machine was forgotten, as when its Node is deleted and made again. The next start enrols.
            shutil.rmtree(settings.credentials)
        raise
