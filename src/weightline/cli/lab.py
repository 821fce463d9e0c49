"""Commands for a cluster on this machine."""

import shlex
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from cyclopts import Parameter

from weightline.cli.options import Flag, JsonOption
from weightline.cli.output import print_json, print_table, printable
from weightline.cli.usage import UsageError
from weightline.lab.blueprint import Kind, Policy, load_fleet, options_of_fleet
from weightline.lab.cluster import Action, LocalCluster
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import parse_seconds, parse_setting

if TYPE_CHECKING:
    from weightline.lab.bench.report import RunReport

_MOST_EVENTS_SHOWN = 8

Folder = Annotated[Path, Parameter(name="--dir", help="The cluster's folder.")]


def up(
    *,
    folder: Folder,
    machines: int | None = None,
    controllers: int | None = None,
    racks: int | None = None,
    gpus: int | None = None,
    disk: str | None = None,
    memory: str | None = None,
    link: str | None = None,
    disk_rate: str | None = None,
    origin_rate: str | None = None,
    far_origin: bool | None = None,
    mirror: bool | None = None,
    sites: int | None = None,
    wan: str | None = None,
    flow: str | None = None,
    round_trip: str | None = None,
    add: int | None = None,
    site: str | None = None,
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
        In each site. Default: 4.
    controllers
        In each site. Default: 3.
    racks
        How many the machines are spread over. Default: 2.
    gpus
        On each machine. Default: 8.
    disk
        Each machine's disk cap. Default: 4GB.
    memory
        The page cache that each machine counts on for verified copies. Default: a share of half the memory.
    link
        Each machine's rate, each way, like 125MB/s. Default: no limit.
    disk_rate
        How fast each machine's disk reads, and how fast it writes. Default: no limit.
    origin_rate
        The origin's total rate. Default: no limit.
    far_origin
        The origin answers late and limits each connection, as object storage does.
    mirror
        Runs a second origin as a mirror. Its node is called mirror.
    sites
        Makes so many whole clusters, named s0, s1 and so on, around one origin.
    wan
        Each site's rate, each way, for all its traffic with other sites and the origin. Default: no limit.
    flow
        The rate of one such connection. Default: no limit.
    round_trip
        Between any two sites, and from each to the origin, like 80ms. Default: none.
    add
        Adds so many empty machines to the running cluster.
    site
        The site to add them to. Default: the first.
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
    quantities |= {"memory_bytes": memory, "disk_bytes_per_s": disk_rate}
    quantities |= {"wan_bytes_per_s": wan, "flow_bytes_per_s": flow}
    given = {
        "machines": machines,
        "controllers": controllers,
        "racks": racks,
        "gpus": gpus,
        "runtimes": runtimes and str(runtimes.expanduser().absolute()),
        "dead_after_s": dead_after,
        "policy": policy,
        "far_origin": far_origin,
        "mirror": mirror,
        "sites": sites,
        "round_trip_s": None if round_trip is None else parse_seconds(round_trip),
        **{name: parse_setting(name, text) for name, text in quantities.items() if text is not None},
    }
    options: dict[str, object] = {name: value for name, value in given.items() if value is not None}
    cluster = LocalCluster(folder)
    if add is None and site is None:
        if fleet:
            described = options_of_fleet(load_fleet(fleet))
            if sites is not None and "sites" in described:
                raise UsageError(f"{fleet} lists its sites, so leave out --sites")
            options = described | options
        blueprint = cluster.up(**options)
    elif add is None:
        raise UsageError("--site goes with --add; for several sites, write --sites N")
    elif options or fleet:
        raise UsageError("--add makes machines like the others, so it takes only --site")
    else:
        blueprint = cluster.add(add, site)
    path = cluster.layout.cluster_file
    machines, controllers = len(blueprint.of(Kind.AGENT)), len(blueprint.of(Kind.CONTROLLER))
    files = {each.name: str(cluster.layout.cluster_file_of(each.name)) for each in blueprint.options.sites}
    if json:
        counts = {"machines": machines, "controllers": controllers}
        print_json({"cluster": str(path), **counts, **({"sites": files} if files else {})})
    else:
        print(f"# {machines} machines, {controllers} controllers and the origin are ready.")
        if files:
            print(f"# This is the first of {len(files)} sites. Each has a folder in {cluster.layout.sites}.")
        print(f"# The console is at {cluster.nodes(Kind.CONTROLLER)[0].url}/console/")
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
        `power` kills it and starts it again.
        `cut` stops its traffic with other nodes, `cut-in` and `cut-out` in one direction.
    nodes
        Like m0, c1, origin or mirror, or site:NAME. A site that is cut off keeps the traffic inside it.
    """
    LocalCluster(folder).fault(action, *nodes)
    if json:
        print_json({"action": action, "nodes": nodes})


def demo(*, json: JsonOption = False) -> None:
    """Show a cold burst, a warm one, standbys and several sites, all on this machine, then clean up."""
    from weightline.lab.demo import run_demo

    if json:
        print_json(run_demo(_note, show_progress=False))
    else:
        run_demo(lambda text: print(text, flush=True), show_progress=True)


def bench(
    workload: Path,
    /,
    *,
    policy: Policy | None = None,
    folder: Annotated[Path | None, Parameter(name="--dir")] = None,
    keep: Flag = False,
    cluster: Path | None = None,
    json: JsonOption = False,
) -> None:
    """Play a workload on a new local cluster, time each wait and check the promises.

    Parameters
    ----------
    workload
        A workload file; `weightline workload` writes some.
    policy
        `kubernetes` runs the baseline.
    folder
        Where to make the run's folder. Default: /dev/shm if it has room.
    keep
        Keep the run's folder, with the nodes' logs.
    cluster
        Play on the running cluster of this cluster.json instead.
    """
    from weightline.lab.bench.run import bench_existing_cluster, bench_new_cluster
    from weightline.lab.workloads.model import load

    if cluster is None:
        report = bench_new_cluster(load(workload), policy or "weightline", folder, keep, _note)
    elif policy or keep:
        raise UsageError("--policy and --keep are for a new cluster, not for --cluster")
    else:
        report = bench_existing_cluster(load(workload), cluster, folder, _note)
    if json:
        print_json(report.flat())
    else:
        _print_report(report)
    if count := report.summary.violations:
        raise WeightlineError(
            Code.CONFLICT, f"{count} violations, first {report.details.violation_details[0]}"
        )


def _print_report(report: "RunReport") -> None:
    details, rows = report.details, report.summary.rows()
    ratios = {"p99 / floor": details.p99_over_floor, "origin copies": details.origin_copies}
    ratios["copies read from disks"] = details.disk_read_copies
    rows |= {name: f"{ratio:.3g}" for name, ratio in ratios.items() if ratio is not None}
    rows |= {f"not ready: {reason}": str(count) for reason, count in details.not_ready.items()}
    print_table((report.summary.workload, report.summary.policy), rows.items())
    groups = dict(details.groups)
    for event in sorted(details.events, key=lambda event: -event.all.starts)[:_MOST_EVENTS_SHOWN]:
        for label, waits in (("", event.unmoved), (", moved", event.moved)):
            groups[f"{event.version} at {event.at_s:g} s{label}"] = waits
    print()
    print_table(
        ("WAITS", "STARTS", "READY", "MEAN", "P50", "P99", "MAX"),
        (
            (name, w.starts, w.ready, *(f"{s:.2f}" for s in (w.mean_s, w.p50_s, w.p99_s, w.max_s)))
            for name, w in groups.items()
            if w.starts
        ),
    )
    print()
    mean, slowest = details.seconds["mean"], details.seconds["slowest"]
    print_table(
        ("SECONDS", "MEAN", "SLOWEST 1%"),
        ((phase.replace("_", " "), f"{mean[phase]:.3f}", f"{slowest.get(phase, 0):.3f}") for phase in mean),
    )
    for violation in details.violation_details:
        print(printable(violation))


def _note(text: str) -> None:
    print(text, file=sys.stderr, flush=True)
