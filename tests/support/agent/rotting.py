"""A real machine with resident copies on a slow disk that can rot, and a server that reads on request."""

import hashlib
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

import psutil
import tomli_w

from tests.support.agent.loop_disk import LoopDisk, drop_cache, loop_disk, page_out
from tests.support.clusters.local import eventually, restart_agent, run_replicas, write_model
from weightline.agent.store.mapper import PROCESS_NAME
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

SIZE = 24_000_000
SERVER = """
import hashlib, http.server, mmap, os, signal, sys
def read(path, flags):
    buffer = mmap.mmap(-1, 32 << 20)
    return hashlib.sha256(buffer[: os.readv(os.open(path, flags), [buffer])]).hexdigest()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        how, _, folder = self.path[1:].partition("?")
        flags = {"plain": 0, "direct": os.O_DIRECT}.get(how)
        answer = "" if flags is None else read((folder or sys.argv[1]) + "/weights", flags)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(answer.encode())
    def log_message(self, *_):
        pass
def leave(*_):
    print("left after reading", read(sys.argv[1] + "/weights", os.O_DIRECT), flush=True)
    os._exit(0)
if sys.argv[4:]:
    signal.signal(signal.SIGTERM, leave)
http.server.HTTPServer((sys.argv[2], int(sys.argv[3])), Handler).serve_forever()
"""
_COMMAND = [sys.executable, "-c", SERVER, "{model_dir}", "{host}", "{port}"]
RUNTIMES = {
    "reader": {"command": _COMMAND},
    "attaching": {"command": _COMMAND, "on_attach": {"command": ["true"]}},
    "tidy": {"command": [*_COMMAND, "reads as it leaves"], "stop_grace": 60},
}


class RottingMachine:
    def __init__(self, cluster: LocalCluster, client: Client, disk: LoopDisk, sources: Path) -> None:
        self.cluster, self.client, self.disk, self._sources = cluster, client, disk, sources

    def make_resident(self, version: str, seed: int = 0, **others: int) -> str:
        """Returns the hash of its file `weights`, which versions of one seed share."""
        source = write_model(self._sources / version, {"weights": SIZE, **others}, seed)
        self.client.publish(version, str(source), warm=0)
        for _ in range(2):
            self.client.stop([start.id for start in run_replicas(self.cluster, version, runtime="checksum")])
            eventually(lambda: any(c.synced and c.version == version for c in self.client.copies()))
        return hashlib.sha256((source / "weights").read_bytes()).hexdigest()

    def weights(self, version: str) -> Path:
        return self.disk.folder / "copies" / version.replace(":", "@") / "weights"

    def on_disk(self, version: str) -> str:
        command = ["dd", f"if={self.weights(version)}", "iflag=direct", "bs=1M"]
        return hashlib.sha256(subprocess.run(command, capture_output=True, check=True).stdout).hexdigest()

    def rot(self, version: str) -> None:
        """The last block, which a read of the disk comes to last."""
        self.disk.rot((self._sources / version / "weights").read_bytes()[SIZE // 4096 * 4096 :][:64])

    def mapper(self, name: str = PROCESS_NAME) -> psutil.Process:
        agent = psutil.Process(self.cluster.processes().own("m0").pid)
        return next(child for child in agent.children() if child.name() == name)

    def press(self, mapper: psutil.Process, version: str) -> None:
        with suppress(OSError):
            page_out(mapper.pid, "weights")
        drop_cache(self.weights(version))

    def is_offered(self, start: StartView) -> bool:
        return (start := self.client.get_start(start.id)).state is State.RUNNING and not start.reason

    def ask(self, start: StartView, what: str = "plain") -> str:
        with urlopen(f"http://{start.endpoint}/{what}", timeout=90) as answer:
            return answer.read().decode()


@contextmanager
def rotting_machine(up: Callable[..., LocalCluster], folder: Path, read_s: float) -> Iterator[RottingMachine]:
    """`read_s` is how long the disk takes for one copy."""
    (folder / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": RUNTIMES}))
    options = {"disk_bytes_per_s": int(SIZE / read_s), "runtimes": f"{folder}/runtimes.toml"}
    cluster = up(machines=1, controllers=1, gpus=8, disk_bytes=200_000_000, **options)
    cluster.fault("kill", "m0")
    with ExitStack() as cleanup:
        disk = cleanup.enter_context(loop_disk(cluster.layout.disk("m0"), 320 * 2**20))
        cleanup.callback(cluster.fault, "kill", "m0")
        restart_agent(cluster)
        yield RottingMachine(cluster, cleanup.enter_context(cluster.client()), disk, folder)
