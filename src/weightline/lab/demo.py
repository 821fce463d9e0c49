"""A cold burst, a warm one, standbys, and a burst in several sites, on clusters that are gone afterwards."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from msgspec import Struct
from rich.console import Console
from rich.progress import Progress

from weightline.client import Client, ClusterFile
from weightline.lab.bench.meters import Meters
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import roomy_folder, scratch_folder
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.model import Model, ModelFile
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State
from weightline.records.units import format_bytes
from weightline.records.views import StartView

MACHINES = 12
RATE = 12_500_000
MODEL = Model(
    "demo:v1",
    gpus=8,
    files=tuple(ModelFile(f"model-{i}.safetensors", 12_500_000, content=i) for i in range(1, 5)),
)
SITES = ("paris", "ohio", "tokyo")
SITE_MACHINES = 3
ROUND_TRIP_S = 0.1
STANDBYS = 4
_PATIENCE_S = 180.0
_REDRAW_S = 0.2


class DemoBurst(Struct):
    replicas: int
    seconds: float
    origin_bytes: int


class Outcome(Struct):
    floor_s: float
    cold: DemoBurst
    warm: DemoBurst
    from_standbys: DemoBurst
    everywhere: DemoBurst
    cut_off: DemoBurst


def run_demo(say: Callable[[str], None], show_progress: bool) -> Outcome:
    floor_s = MODEL.bytes / RATE
    with scratch_folder(roomy_folder((MACHINES + 2) * MODEL.bytes, say)) as folder:
        say(f"Starting an origin, 3 controllers and {MACHINES} machines, on links of {format_bytes(RATE)}/s.")
        cluster = LocalCluster(folder)
        cluster.up(machines=MACHINES, racks=3, link_bytes_per_s=RATE, origin_bytes_per_s=RATE)
        with cluster.client() as client:
            meters = Meters(client, ClusterFile.load(cluster.layout.cluster_file))
            source = write_models([MODEL], folder / "models")[MODEL.version]
            client.publish(MODEL.version, str(source), gpus=MODEL.gpus, warm=0)
            say(f"Published {MODEL.version}, {format_bytes(MODEL.bytes)}. No machine has a byte of it.")

            say(f"\nCold burst: {MACHINES} replicas at once.")
            say(
                f"One copy takes {floor_s:.1f} s; {MACHINES} from the origin take {MACHINES * floor_s:.0f} s."
            )
            cold = _burst(client, meters, show_progress)
            say(
                f"All ran on pinned, verified copies after {cold.seconds:.1f} s. The origin sent "
                f"{cold.origin_bytes / MODEL.bytes:.1f} copies, and the machines passed on the rest."
            )

            with client.tracker() as tracker:
                tracker.wait(client.stop(version=MODEL.version), until=(), timeout_s=_PATIENCE_S)
            say(f"\nWarm burst: the servers were stopped, and {MACHINES} more are asked for.")
            warm = _burst(client, meters, show_progress)
            say(f"All ran after {warm.seconds:.2f} s. The origin sent {format_bytes(warm.origin_bytes)}.")
            from_standbys = _show_standbys(client, meters, say)
    everywhere, cut_off = _show_sites(say)
    say("\nCleaned up. For a cluster that stays, run: weightline up --dir DIR")
    return Outcome(floor_s, cold, warm, from_standbys, everywhere, cut_off)


def _show_standbys(client: Client, meters: Meters, say: Callable[[str], None]) -> DemoBurst:
    with client.tracker() as tracker:
        tracker.wait(client.stop(version=MODEL.version), until=(), timeout_s=_PATIENCE_S)
    say(f"\nStandbys: a deployment with no replicas keeps {STANDBYS} servers ready on the idle GPUs.")
    client.scale("demo", MODEL.version, 0, standby=STANDBYS)
    deadline = time.monotonic() + _PATIENCE_S
    while client.get_deployment("demo").standing_by < STANDBYS:
        if time.monotonic() > deadline:
            raise WeightlineError(Code.STALLED, "the standbys did not become ready")
        time.sleep(_REDRAW_S)
    meters.begin()
    began = time.monotonic()
    client.update_deployment("demo", replicas=STANDBYS)
    outcome = _outcome(client.endpoints("demo"), time.monotonic() - began, meters)
    say(
        f"Its count was raised, and {outcome.replicas} were among its endpoints after "
        f"{outcome.seconds:.3f} s. No engine had to start."
    )
    return outcome


def _show_sites(say: Callable[[str], None]) -> tuple[DemoBurst, DemoBurst]:
    replicas, last = len(SITES) * SITE_MACHINES, SITES[-1]
    with scratch_folder(roomy_folder((replicas + 2) * MODEL.bytes, say)) as folder, ExitStack() as exits:
        say(f"\nNow {len(SITES)} sites of {SITE_MACHINES} machines, {ROUND_TRIP_S * 1000:.0f} ms apart.")
        lab = LocalCluster(folder)
        rates = dict.fromkeys(("wan_bytes_per_s", "origin_bytes_per_s"), RATE) | {
            "link_bytes_per_s": 4 * RATE
        }
        sites = [{"name": name} for name in SITES]
        lab.up(sites=sites, machines=SITE_MACHINES, controllers=1, round_trip_s=ROUND_TRIP_S, **rates)
        clients = {name: exits.enter_context(lab.client(name)) for name in SITES}
        meters = Meters(clients[SITES[0]], ClusterFile.load(lab.layout.cluster_file_of(SITES[0])))
        source = write_models([MODEL], folder / "models")[MODEL.version]
        clients[SITES[0]].publish(MODEL.version, str(source), gpus=MODEL.gpus, warm=0)
        say(f"Published {MODEL.version} in {SITES[0]}. Every site is asked for {SITE_MACHINES} replicas.")
        everywhere = _burst_in(list(clients.values()), meters)
        say(
            f"All {replicas} ran after {everywhere.seconds:.1f} s. The origin sent "
            f"{everywhere.origin_bytes / MODEL.bytes:.1f} copies, and the sites passed on the rest."
        )

        with clients[last].tracker() as tracker:
            tracker.wait(clients[last].stop(version=MODEL.version), until=(), timeout_s=_PATIENCE_S)
        lab.fault("cut", f"site:{last}")
        say(f"\nThe servers in {last} were stopped, and it is cut off from the other sites and the origin.")
        cut_off = _burst_in([clients[last]], meters)
        say(f"It still started {SITE_MACHINES} replicas, in {cut_off.seconds:.2f} s.")
    return everywhere, cut_off


def _burst_in(sites: list[Client], meters: Meters) -> DemoBurst:
    def run(client: Client) -> list[StartView]:
        return client.wait(client.start(MODEL.version, SITE_MACHINES), _PATIENCE_S)

    meters.begin()
    began = time.monotonic()
    try:
        with ThreadPoolExecutor(len(sites)) as pool:
            starts = [start for each in pool.map(run, sites) for start in each]
    except TimeoutError as error:
        raise WeightlineError(Code.STALLED, f"the burst did not finish: {error}") from None
    return _outcome(starts, time.monotonic() - began, meters)


def _burst(client: Client, meters: Meters, show_progress: bool) -> DemoBurst:
    meters.begin()
    began = time.monotonic()
    starts = client.start(MODEL.version, MACHINES)
    console = Console()
    hidden = not (show_progress and console.is_terminal)
    with client.tracker() as tracker, Progress(console=console, disable=hidden, transient=True) as bars:
        tasks = {start.id: bars.add_task("", total=MODEL.bytes) for start in starts}
        while True:
            try:
                starts = tracker.wait(starts, timeout_s=_REDRAW_S)
                break
            except TimeoutError as error:
                if time.monotonic() > began + _PATIENCE_S:
                    raise WeightlineError(Code.STALLED, f"the burst did not finish: {error}") from None
            for start in () if hidden else client.lookup(tasks):
                label = f"{start.machine:>4} {start.progress.phase if start.progress else start.state}"
                bars.update(tasks[start.id], description=label, completed=_done_bytes(start))
        seconds = time.monotonic() - began
    return _outcome(starts, seconds, meters)


def _outcome(starts: list[StartView], seconds: float, meters: Meters) -> DemoBurst:
    for start in starts:
        if start.state is not State.RUNNING:
            cause = start.reason.message if start.reason else start.state
            raise WeightlineError(Code.NOT_READY, f"a replica did not start: {cause}")
    meters.read_origin()
    return DemoBurst(len(starts), seconds, meters.origin_bytes)


def _done_bytes(start: StartView) -> int:
    return start.progress.done_bytes if start.progress else MODEL.bytes
