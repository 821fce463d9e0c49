"""Times reading from the origin, with fresh random data. Each run prints one line of JSON.

    python -m bench.transfer.origin start [--release DIR]   one cold start, from request to pin
    python -m bench.transfer.origin read [--readers 8]      the reader alone: each process hashes its share
    python -m bench.transfer.origin read --client crt       the same by AWS's client (awscrt), unhashed

The origin is this checkout's stand-in, and is far unless --near is given. With --s3, `read` uses SeaweedFS.
--release names another checkout, whose cluster is then timed against that same origin.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from multiprocessing.pool import ThreadPool
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import urlsplit

import msgspec
import psutil
from blake3 import blake3

from bench.memory import touch_free_memory
from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import StandInOrigin, configure_origin, origin_process, save
from weightline.client import Client, ClusterFile, State
from weightline.common import config
from weightline.common.config import OriginAccess, OriginConfig
from weightline.lab.scratch import scratch_folder
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin.layout import data_key
from weightline.origin.store import Origin
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan
from weightline.records.units import parse_bytes
from weightline.transfer.files import ArrivingFile, Place
from weightline.transfer.origin_reader import start_origin_client
from weightline.transfer.service import Transfers

FILES = 8
STRIPES = 8


def write_model(folder: Path, size: int) -> str:
    def write(number: int) -> None:
        with open(folder / f"{number}.bin", "wb") as file:
            for at in range(0, size // FILES, 2**25):
                file.write(blake3(os.urandom(16)).digest(min(2**25, size // FILES - at)))

    folder.mkdir()
    with ThreadPool(FILES) as threads:
        threads.map(write, range(FILES))
    return str(folder)


def settle_pages(folder: Path) -> None:
    """Reads the origin's files twice. The kernel moves a page between its lists at the first reads, which
    costs the stand-in three times what sending does, and would fall on whichever client came first."""

    def read(path: Path) -> None:
        with open(path, "rb") as file, open(os.devnull, "wb") as nowhere:
            while os.sendfile(nowhere.fileno(), file.fileno(), None, 2**30):
                pass

    with ThreadPool(FILES) as threads:
        for _ in range(2):
            threads.map(read, folder.glob("objects/*"), 1)


def time_start(options: argparse.Namespace, folder: Path, exits: ExitStack) -> dict[str, float]:
    def weightline(*arguments: object) -> None:
        program = options.release / ".venv/bin/weightline"
        command = [program, *map(str, arguments), "--dir", folder / "cluster"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    link = round(options.gbit * 1e9 / 8)
    fleet = "--machines", options.replicas, "--disk", f"{2 * options.size}B", "--link", f"{link}B/s"
    weightline("up", *fleet)
    exits.callback(weightline, "down")
    described = folder / "cluster/cluster.json"
    client = exits.enter_context(Client.from_file(described))
    client.publish("cold:1", write_model(folder / "model", options.size), warm=0)
    shutil.rmtree(folder / "model")
    weightline("fault", "kill", "origin")
    [path] = (folder / "cluster").glob("**/origin/config.toml")
    settings = msgspec.structs.replace(config.load(path, OriginConfig), far=not options.near)
    origin = exits.enter_context(
        origin_process(StandInOrigin("", settings, ClusterFile.load(described).token))
    )
    settle_pages(Path(settings.dir))
    agents = [each for each in psutil.process_iter() if is_agent_in(each, folder)]
    tracker = exits.enter_context(client.tracker())
    touch_free_memory(options.size * options.replicas)
    used = shutil.disk_usage(folder).used
    cpu_s, began = -cpu_of(agents), time.time()
    starts = client.start("cold:1", replicas=options.replicas, gpus=8)
    peak_bytes, arrived = 0, []
    while not all(client.get_start(start.id).placed_at for start in starts):
        peak_bytes = max(peak_bytes, *(agent.memory_info().rss for agent in agents))
        assert time.time() < began + 120
        if options.timeline:
            stored = shutil.disk_usage(folder).used - used
            arrived.append(f"{time.time() - began:.1f}: {stored / 1e9:.2f}")
        time.sleep(0.2)
    if arrived:
        print(*arrived, sep=" | ", file=sys.stderr)
    cpu_s += cpu_of(agents)
    starts = tracker.wait(starts, timeout_s=120)
    assert all(start.state is State.RUNNING for start in starts), starts
    wait_s = max(start.placed_at for start in starts) - began
    time.sleep(1.5)
    return {
        "wait_s": wait_s,
        "over_floor": wait_s / (options.size / link),
        "origin_copies": origin.counter("sent") / options.size,
        "agent_cores": cpu_s / wait_s / len(agents),
        "peak_mb": peak_bytes / 1e6,
        "idle_anonymous_mb": max((m := agent.memory_info()).rss - m.shared for agent in agents) / 1e6,
    }


def is_agent_in(process: psutil.Process, folder: Path) -> bool:
    with suppress(psutil.Error):
        words = process.cmdline()
        return "weightline.agent" in words and any(word.startswith(str(folder)) for word in words)
    return False


def cpu_of(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def read_by_us(
    access: OriginAccess, manifest: Manifest, stripes: range, passes: int, wait_for_others
) -> None:
    """A real fetch of as many files, whose chunks are checked and then written to nowhere."""
    start_origin_client()
    manifest = msgspec.structs.replace(manifest, files=tuple(manifest.files[number] for number in stripes))
    ArrivingFile.place = lambda _: Place(os.devnull)

    async def read(folder: Path) -> None:
        issued = Authority.create(folder / "authority").issue(folder / "credentials", Role.AGENT, "m")
        names = {"name": "m", "rack": "r", "host": "127.0.0.1", "peer_address": "127.0.0.1:1"}
        places = {"dir": str(folder), "credentials": str(issued.folder), "origin": access}
        settings = config.AgentConfig(
            **names, **places, controllers=("127.0.0.1:1",), gpus=1, disk_bytes=1 << 50
        )
        transfers = Transfers(settings, HOST_NETWORK)
        await transfers.context.origin_reader.start()
        targets = {file.digest: folder / file.digest for file in manifest.files}
        gc.freeze()
        wait_for_others()
        for _ in range(passes):
            fetch = transfers.fetch(manifest, targets, FetchPlan(stripes=len(stripes)), True)
            await fetch.wait()
            await fetch.close()

    with TemporaryDirectory() as folder:
        asyncio.run(read(Path(folder)))


def read_by_crt(
    access: OriginAccess, manifest: Manifest, stripes: range, passes: int, wait_for_others
) -> None:
    """Whole objects, in the parts that it chooses for a link of 100 Gbit/s. It is given their keys."""
    from awscrt import http, io, s3

    files = [manifest.files[number] for number in stripes]
    found = asyncio.run(Origin(access).copies.find([file.sha256 for file in files]))
    address = urlsplit(access.options.get("endpoint", access.url))
    headers = [("Host", address.netloc)]
    if access.token_file:
        headers.append(("authorization", f"Bearer {Path(access.token_file).read_text()}"))
    settings = {"tls_mode": s3.S3RequestTlsMode.DISABLED}
    if access.ca_file:
        trust = io.TlsContextOptions()
        trust.override_default_trust_store_from_path(ca_filepath=access.ca_file)
        settings = {"tls_connection_options": io.ClientTlsContext(trust).new_connection_options()}
    client = s3.S3Client(region="us-east-1", throughput_target_gbps=100 * len(stripes) / STRIPES, **settings)
    bucket = "weightline" if access.token_file else urlsplit(access.url).netloc
    wait_for_others()
    requests = [
        client.make_request(
            type=s3.S3RequestType.GET_OBJECT,
            request=http.HttpRequest(
                "GET", f"/{bucket}/{data_key(found[file.sha256][0].id)}", http.HttpHeaders(headers)
            ),
            recv_filepath=os.devnull,
        )
        for file in files * passes
    ]
    for request in requests:
        request.finished_future.result()


def run_reader(
    client: str, access: OriginAccess, manifest: Manifest, stripes: range, passes: int, barrier, results
) -> None:
    began = []

    def wait_for_others() -> None:
        barrier.wait()
        began.extend((time.monotonic(), time.process_time()))

    try:
        {"ours": read_by_us, "crt": read_by_crt}[client](access, manifest, stripes, passes, wait_for_others)
        results.put((time.monotonic() - began[0], time.process_time() - began[1]))
    except BaseException as error:
        results.put(repr(error))
        raise


def time_reads(options: argparse.Namespace, folder: Path, exits: ExitStack) -> None:
    source, origins = write_model(folder / "model", options.size), []
    if options.s3:
        server = exits.enter_context(s3_server(folder))
        accesses = [OriginAccess(url="s3://ready", options=server.options)]
        manifest = asyncio.run(save(Origin(accesses[0]), "cold:1", source))
    else:
        origin = configure_origin(folder / "origin")
        with origin_process(origin):
            manifest = asyncio.run(save(origin.writer(), "cold:1", source))
        settle_pages(Path(origin.config.dir))
        settings, ca_file = {"far": not options.near, "listen": "127.0.0.1:0"}, None
        if options.tls:
            issued = Authority.create(folder / "ca").issue(folder / "id", Role.CONTROLLER, "o", ["127.0.0.1"])
            settings["credentials"] = str(issued.folder)
            os.environ["SSL_CERT_FILE"] = ca_file = str(issued.authority)
        for _ in range(options.origins):
            another = StandInOrigin(
                "", msgspec.structs.replace(origin.config, **settings), origin.admin_token
            )
            origins.append(exits.enter_context(origin_process(another)))
        accesses = [msgspec.structs.replace(origin.access, ca_file=ca_file) for origin in origins]
    shutil.rmtree(source)
    spawn, size = multiprocessing.get_context("spawn"), options.size * options.passes
    for client in options.client * options.repeats:
        barrier, results = spawn.Barrier(options.readers), spawn.Queue()
        sent = sum(origin.counter("sent") for origin in origins)
        serving = [psutil.Process(origin.process.pid) for origin in origins]
        touch_free_memory(options.readers * 2**30)
        origin_cpu_s = -cpu_of(serving)
        for number in range(options.readers):
            access = accesses[number % len(accesses)]
            arguments = (
                client,
                access,
                manifest,
                range(number, STRIPES, options.readers),
                options.passes,
                barrier,
                results,
            )
            spawn.Process(target=run_reader, args=arguments, daemon=True).start()
        took_s, cpu_s = zip(*(results.get() for _ in range(options.readers)), strict=True)
        figures = {"gb_per_s": size / max(took_s) / 1e9, "cpu_s_per_gb": sum(cpu_s) / size * 1e9}
        if origins:
            sent = sum(origin.counter("sent") for origin in origins) - sent
            figures["copies"] = sent / size
            figures["origin_cpu_s_per_gb"] = (origin_cpu_s + cpu_of(serving)) / size * 1e9
        show(figures, client=client)


def show(figures: dict[str, float], **labels: str) -> None:
    print(json.dumps(labels | {name: round(value, 3) for name, value in figures.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("case", choices=["start", "read"])
    add("--size", type=parse_bytes, default="9GB")
    add("--near", action="store_true")
    add("--dir", type=Path, default=Path("/dev/shm"))
    add("--gbit", type=float, default=25, help="for start: each machine's link")
    add("--timeline", action="store_true", help="for start: print the GB stored by each time")
    add("--replicas", type=int, default=1, help="for start")
    add("--release", type=Path, default=Path(sys.prefix).parent, help="for start")
    add("--readers", type=int, default=8, choices=[1, 2, 4, 8], help="for read")
    add("--origins", type=int, default=1, help="for read: stand-ins on one folder, shared out among readers")
    add("--client", nargs="+", default=["ours"], choices=["ours", "crt"], help="for read")
    add("--passes", type=int, default=1, help="for read: how often the files are read, to imitate more")
    add("--repeats", type=int, default=1, help="for read: runs of each client, in alternation")
    add("--tls", action="store_true", help="for read")
    add("--s3", action="store_true", help="for read")
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder, ExitStack() as exits:
        if options.case == "start":
            show(time_start(options, folder, exits))
        else:
            time_reads(options, folder, exits)


if __name__ == "__main__":
    main()
