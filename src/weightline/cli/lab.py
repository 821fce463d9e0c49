"""Commands for a cluster on this machine."""

import shlex
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from weightline.cli.options import JsonOption
from weightline.cli.output import print_json
from weightline.lab.blueprint import Policy, load_fleet, options_of_fleet
from weightline.lab.cluster import Action, LocalCluster
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import parse_bytes

Folder = Annotated[Path, Parameter(name="--dir", help="The cluster's folder.")]


def up(
    *,
    folder: Folder,
    machines: int | None = None,
    controllers: int | None = None,
    racks: int | None = None,
    gpus: int | None = None,
    disk: str | None = None,
    link: str | None = None,
    origin_rate: str | None = None,
    fleet: Path | None = None,
    runtimes: Path | None = None,
    dead_after: float | None = None,
    policy: Policy | None = None,
    json: JsonOption = False,
) -> None:
    """Start a local cluster, or bring back the one in DIR.

    Parameters
    ----------
    machines
        Default: 4.
    controllers
        Default: 3.
    racks
        Default: 2.
    gpus
        On each machine. Default: 8.
    disk
        Each machine's disk cap. Default: 4GB.
    link
        Each machine's rate, each way, like 125MB/s. Default: no limit.
    origin_rate
        The origin's total rate. Default: no limit.
    fleet
        A workload file, or its `fleet` object. Other options override it.
    runtimes
        A TOML file of server commands. Agents follow changes to it.
    dead_after
        Seconds of silence after which a machine is declared dead. Default: 300.
    policy
        `kubernetes` places and evicts as the baseline does.
    """
    if runtimes is not None and not runtimes.expanduser().is_file():
        raise WeightlineError(Code.BAD_CONFIG, f"--runtimes {runtimes} is not a file")
    quantities = {"disk_bytes": disk, "link_bytes_per_s": link, "origin_bytes_per_s": origin_rate}
    given = {
        "machines": machines,
        "controllers": controllers,
        "racks": racks,
        "gpus": gpus,
        "runtimes": runtimes and str(runtimes.expanduser().absolute()),
        "dead_after_s": dead_after,
        "policy": policy,
        **{name: parse_bytes(text) for name, text in quantities.items() if text is not None},
    }
    options = options_of_fleet(load_fleet(fleet)) if fleet else {}
    cluster = LocalCluster(folder)
    shape = cluster.up(**options | {k: v for k, v in given.items() if v is not None}).options
    path = cluster.layout.cluster_file
    if json:
        print_json({"cluster": str(path), "machines": shape.machines, "controllers": shape.controllers})
    else:
        print(f"# {shape.machines} machines, {shape.controllers} controllers and the origin are ready.")
        print(f"export WEIGHTLINE_CLUSTER={shlex.quote(str(path))}")


def down(*, folder: Folder, json: JsonOption = False) -> None:
    """Stop every process of a local cluster, servers too, and keep its data."""
    cluster = LocalCluster(folder)
    cluster.down()
    if json:
        print_json({"cluster": str(cluster.layout.cluster_file)})


def fault(action: Action, /, *nodes: str, folder: Folder, json: JsonOption = False) -> None:
    """Break or mend nodes of a local cluster.

    Parameters
    ----------
    action
        `kill` ends a node and all it started, `crash` only its own process. `pause` freezes servers too.
        `cut` stops its traffic with other nodes, `cut-in` and `cut-out` in one direction.
    nodes
        Like m0, c1 or origin.
    """
    LocalCluster(folder).fault(action, *nodes)
    if json:
        print_json({"action": action, "nodes": nodes})
