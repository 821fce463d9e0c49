"""The command that serves stock routers, Prometheus and scaling rules."""

from importlib.util import find_spec
from pathlib import Path

from weightline.bridge.last_list import LastList
from weightline.bridge.process import Bridge
from weightline.bridge.rules import Scaling, read_scaling
from weightline.cli.options import ClusterOption
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.client.cluster_file import locate
from weightline.common.node import run_until_stopped
from weightline.net.channel import split_address


def bridge(
    *,
    listen: str = "127.0.0.1:7420",
    dns: str | None = None,
    endpoints_dir: Path | None = None,
    scaling: Path | None = None,
    advertise: str | None = None,
    state_dir: Path | None = None,
    cluster: ClusterOption = None,
) -> None:
    """Tell routers and Prometheus where the replicas are, and scale deployments by rules.

    Args:
        listen: The HOST:PORT for `/traefik` and `/prometheus`. It authenticates nobody.
        dns: A HOST:PORT at which to serve SRV records, for HAProxy and nginx.
        endpoints_dir: A folder in which to keep NAME.yaml for each deployment, for llm-d.
        scaling: A TOML file of scaling rules. A deployment whose `min` is 0 is woken by its requests.
        advertise: The host at which routers reach the bridge. Default: that of `--listen`.
        state_dir: Where the last list is kept for a restart. Default: ~/.local/state/weightline.
    """
    rules = read_scaling(scaling) if scaling else Scaling()
    host, port = _address("--listen", listen)
    if not advertise and host in ("0.0.0.0", "::") and any(not r.min for r in rules.deployments.values()):
        raise UsageError(f"routers cannot send requests to {host}; add --advertise HOST")
    if dns and not find_spec("dns"):
        raise UsageError("--dns needs dnspython; install Weightline with `pip install '.[dns]'`")
    if endpoints_dir:
        endpoints_dir.mkdir(parents=True, exist_ok=True)
    client = Client.from_file(cluster)
    last_list = LastList(
        state_dir, f"{host}-{port}", locate(cluster.cluster if cluster else None), client.site
    )
    names = None if dns is None else _address("--dns", dns)
    work = Bridge(client, last_list, rules, (host, port), advertise or host, names, endpoints_dir)
    run_until_stopped("bridge", work.run)


def _address(option: str, text: str) -> tuple[str, int]:
    if not text.rpartition(":")[2].isdecimal() or not 0 < (address := split_address(text))[1] < 65536:
        raise UsageError(f"{option} takes HOST:PORT, not {text!r}")
    return address[0] or "127.0.0.1", address[1]
