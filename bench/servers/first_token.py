"""From the request to the first token of a PyTorch server on a GPU, under the agent and by hand.

    python -m bench.servers.first_token [--python PYTHON_WITH_TORCH] [--device cuda] [--layers 24] [--runs 3]

cold: the machine lacks the weights. The agent fetches them from an uncapped local origin. By hand they are
    copied from the page cache, all files at once, unchecked and unsynced, which no download could beat.
disk: the weights are on the disk alone.
memory: they are in the page cache, and were last hashed over a minute ago.
$TMPDIR needs room for four times the weights, which are 0.4 GB a layer.
"""

import argparse
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

from bench.agent.memory import STALE_S
from bench.agent.warm_start import drop_pages
from bench.memory import touch_free_memory
from tests.support.clusters.local import eventually
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree

SERVER = str(Path(__file__).with_name("torch_server.py"))
OFFLINE = {"HF_HUB_OFFLINE": "1", "HF_HUB_DISABLE_PROGRESS_BARS": "1"}


class Comparison:
    """Starts the same server in both ways, prints each time, and checks that all give the same token."""

    def __init__(self, home: Path, options: argparse.Namespace) -> None:
        self.source, self.own_copy = home / "source", home / "by-hand"
        self._options = options
        self._tokens: set[bytes] = set()
        make = options.python, SERVER, "make", self.source, options.device, str(options.layers)
        subprocess.run(make, env=os.environ | OFFLINE, check=True)
        self.bytes = sum(path.stat().st_size for path in self.source.iterdir())

    def command(self, folder: str, port: str) -> list[str]:
        return [self._options.python, SERVER, "serve", folder, self._options.device, port]

    def by_hand(self, case: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        began = self._begin()
        if not self.own_copy.exists():
            self.own_copy.mkdir()
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(lambda path: shutil.copy(path, self.own_copy), self.source.iterdir()))
        command = self.command(str(self.own_copy), str(port))
        with subprocess.Popen(command, env=os.environ | OFFLINE, stdout=subprocess.PIPE) as server:
            try:
                server.stdout.readline()
                self._finish(f"{case}, by hand", f"127.0.0.1:{port}", began)
            finally:
                server.terminate()

    def under_agent(self, case: str, client: Client) -> None:
        eventually(lambda: client.get_machine("m0").state == "ready")
        began = self._begin()
        (start,) = client.wait(client.start("llama:1", runtime="torch"), 300)
        if start.state is not State.RUNNING:
            raise RuntimeError(start.reason)
        self._finish(f"{case}, under the agent", start.endpoint, began)
        client.stop(start.id)
        eventually(lambda: client.get_start(start.id).state is State.STOPPED, 300)

    def _begin(self) -> float:
        os.sync()
        touch_free_memory(self.bytes)
        return time.perf_counter()

    def _finish(self, label: str, endpoint: str, began: float) -> None:
        with urllib.request.urlopen(f"http://{endpoint}/") as reply:
            self._tokens.add(reply.read())
        print(f"{label}: {time.perf_counter() - began:.2f} s", flush=True)
        if len(self._tokens) > 1:
            raise RuntimeError(f"the servers disagree: {self._tokens}")


def one_run(comparison: Comparison, cluster: LocalCluster, client: Client) -> None:
    comparison.under_agent("cold", client)
    (copy,) = eventually(lambda: list(client.copies()), 300)
    # The kernel keeps the pages that a running agent has mapped.
    cluster.fault("kill", "m0")
    drop_pages(Path(copy.path))
    cluster.fault("restart", "m0")
    comparison.under_agent("disk", client)
    hashed_at = time.monotonic()

    comparison.by_hand("cold")
    os.sync()
    drop_pages(comparison.own_copy)
    comparison.by_hand("disk")
    comparison.by_hand("memory")
    shutil.rmtree(comparison.own_copy)

    time.sleep(max(0, hashed_at + STALE_S - time.monotonic()))
    comparison.under_agent("memory", client)
    cluster.fault("kill", "m0")
    remove_tree(cluster.layout.disk("m0"))
    cluster.layout.disk("m0").mkdir()
    cluster.fault("restart", "m0")
    eventually(lambda: not list(client.copies()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="first-token-") as name:
        comparison = Comparison(home := Path(name), options)
        print(f"{comparison.bytes / 1e9:.1f} GB of weights", flush=True)
        command = comparison.command("{model_dir}", "{port}")
        runtime = {"command": command, "ready": {"stdout": "ready"}, "env": OFFLINE}
        (runtimes := home / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"torch": runtime}}))
        cluster = LocalCluster(home / "cluster")
        cluster.up(machines=1, controllers=1, gpus=1, disk_bytes=2 * comparison.bytes, runtimes=str(runtimes))
        try:
            with cluster.client() as client:
                client.publish("llama:1", comparison.source, warm=0)
                for _ in range(options.runs):
                    one_run(comparison, cluster, client)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
