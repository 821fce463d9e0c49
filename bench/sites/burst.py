"""A burst among sites, live: each site's wait over its own floor, and the copies that crossed.

    python -m bench.sites.burst sites-burst --seed 1 [--empty] [--rival alone|torrent]

`alone` takes the gateways away, so that each site pulls from the origin for itself. `torrent` runs libtorrent
on every machine of the burst, over the same links. The last line is the worst living site's figure.
"""

import argparse
from pathlib import Path
from statistics import median

from msgspec.structs import replace

from weightline.lab.bench.run import bench_new_cluster
from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.model import FaultEvent, StartEvent, Workload
from weightline.lab.workloads.named import generate
from weightline.lab.workloads.summary import Traffic

MOST_ROWS = 12


def adapted(workload: Workload, options: argparse.Namespace) -> Workload:
    """By default replicas run for the slowest site's floor, so that none frees a machine too soon."""
    model, sites = workload.models[-1], workload.fleet.sites
    if options.empty:
        holders = (disk for disk in workload.preload if model.version in disk.versions)
        preload = tuple(replace(disk, versions=(model.version,)) for disk in holders)
        workload = replace(workload, models=(model,), preload=preload)
    if gateways := [0] if options.rival == "alone" else options.gateways:
        sites = tuple(replace(site, gateways=gateways[i % len(gateways)]) for i, site in enumerate(sites))
    hold_s = options.hold or model.bytes / min(site.wan_bytes_per_s for site in sites)
    events = (replace(e, hold_s=hold_s) if isinstance(e, StartEvent) else e for e in workload.events)
    return replace(workload, fleet=replace(workload.fleet, sites=sites), events=tuple(events))


def play(workload: Workload, keep_in: Path | None) -> tuple[dict[str, float], dict[str, Traffic]]:
    """Each site's p99 wait, and each place's traffic for the burst's version."""
    summary = bench_new_cluster(workload, "weightline", keep_in, bool(keep_in), lambda _: None).summary
    if summary.violations or any(label.not_ready for label in summary.labels.values()):
        raise SystemExit(f"{summary.violations} violations, or replicas that never ran: {summary.labels}")
    version, origin = workload.models[-1].version, summary.sites[ORIGIN]
    other_bytes = origin.sent_bytes - origin.versions.get(version, Traffic()).sent_bytes
    print(f"the origin also sent {other_bytes / workload.models[-1].bytes:.2f} copies' worth of other things")
    most = max(each.received_bytes for name, each in summary.sites.items() if name != ORIGIN)
    print(f"counting every byte, at most {most / workload.models[-1].bytes:.3f} copies' worth entered a site")
    waits = {site: label.wait_p99_s for site, label in summary.labels.items()}
    return waits, {name: each.versions.get(version, Traffic()) for name, each in summary.sites.items()}


def show(workload: Workload, waits: dict[str, float], traffic: dict[str, Traffic]) -> None:
    size, fleet = workload.models[-1].bytes, workload.fleet
    floors = {
        site.name: size / fleet.path_bytes_per_s(site.name) for site in fleet.sites if site.name in waits
    }
    ratios = {site: waits[site] / floor_s for site, floor_s in floors.items()}
    print("site   floor    p99  floors    in   out")
    for site in sorted(sorted(floors, key=ratios.get)[-MOST_ROWS:], key=floors.get):
        copies = f"{traffic[site].received_bytes / size:6.2f}{traffic[site].sent_bytes / size:6.2f}"
        print(f"{site:5}{floors[site]:7.1f}{waits[site]:7.1f}{ratios[site]:8.2f}{copies}")
    print(
        f"the origin sent {traffic[ORIGIN].sent_bytes / size:.2f} copies, and at most "
        f"{max(traffic[site].received_bytes for site in floors) / size:.2f} entered a site; "
        f"the median site took {median(ratios.values()):.2f} floors"
    )
    dead = {e.target for e in workload.events if isinstance(e, FaultEvent) and e.kills}
    print(f"figure {workload.name} = {max(r for s, r in ratios.items() if f'site:{s}' not in dead):.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int)
    parser.add_argument("--machines", type=int)
    parser.add_argument("--empty", action="store_true", help="begin with empty disks instead of full ones")
    parser.add_argument("--gateways", type=int, nargs="+", help="how many each site has, in turn")
    parser.add_argument("--hold", type=float, help="seconds for which each replica runs")
    parser.add_argument("--rival", choices=("alone", "torrent"))
    parser.add_argument("--keep-in", type=Path, help="a folder in which to keep the run, with its logs")
    options = parser.parse_args()
    workload = generate(options.workload, options.seed, options.machines, sites=options.sites)
    workload = adapted(workload, options)
    if options.rival == "torrent":
        from bench.rivals.torrent_sites import swarm

        show(workload, *swarm(workload, options.seed))
    else:
        show(workload, *play(workload, options.keep_in))


if __name__ == "__main__":
    main()
