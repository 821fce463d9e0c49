"""What a standby saves with a real engine on a CPU, on a local cluster whose copy and caches are warm.

    python -m bench.servers.standbys llama [--runs 3]
    python -m tests.support.vllm.install && python -m bench.servers.standbys vllm [--runs 1]

Each run times raising the count from 0 until the first token, with standbys that have never had a request and
with none, and a server's SIGKILL until another is among the endpoints. Every answer must be the same.
llama.cpp gets a tiny model of random weights, so it shows Weightline's share more than an engine's.
"""

import argparse
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import psutil
import tomli_w

from tests.support.bridge.tiny_gguf import write_gguf
from tests.support.clusters.local import eventually
from tests.support.downloads import llama_program
from tests.support.vllm import on_cpu
from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.views import StartView

PATIENCE_S = 600
VERSION = "model:1"


class Trial:
    def __init__(self, client: Client, engine: str) -> None:
        self._client, self._engine, self._tokens = client, engine, set[str]()

    def run(self) -> None:
        """The standbys come first, so that a replica without them finds the compile cache filled."""
        client = self._client
        client.scale("chat", VERSION, 0, runtime=self._engine, drain_s=0, standby=2)
        eventually(lambda: client.get_deployment("chat").standing_by == 2, PATIENCE_S)
        first = self._raise_count("with a standby")
        self._time("a further request alone", lambda: self._ask(first))
        server = _listener(first)
        self._time("from a server's death to an endpoint", lambda: (server.kill(), self._endpoint(first.id)))
        self._time("that endpoint's first request", lambda: self._ask(self._endpoint(first.id)))
        self._empty()
        client.scale("chat", VERSION, 0, runtime=self._engine, drain_s=0)
        self._raise_count("with no standby")
        self._empty()

    def _raise_count(self, case: str) -> StartView:
        began = time.perf_counter()
        self._client.update_deployment("chat", replicas=1)
        start = self._endpoint()
        listed_s = time.perf_counter() - began
        self._ask(start)
        print(f"{self._engine}, {case}: endpoint {listed_s:.3f} s, token {time.perf_counter() - began:.3f} s")
        return start

    def _time(self, what: str, work: Callable[[], object]) -> None:
        began = time.perf_counter()
        work()
        print(f"{self._engine}, {what}: {time.perf_counter() - began:.3f} s", flush=True)

    def _endpoint(self, other_than: str = "") -> StartView:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            if found := [each for each in self._client.endpoints("chat") if each.id != other_than]:
                return found[0]
            time.sleep(0.005)
        raise TimeoutError(self._client.get_deployment("chat").reason)

    def _ask(self, start: StartView) -> None:
        self._tokens.add(on_cpu.complete(start.endpoint, VERSION, 1))
        if len(self._tokens) > 1:
            raise RuntimeError(f"the servers disagree: {self._tokens}")

    def _empty(self) -> None:
        """A deletion also ends the pause that follows the server's death."""
        self._client.delete_deployment("chat")
        eventually(lambda: not list(self._client.starts(state="live")), PATIENCE_S)


def _listener(start: StartView) -> psutil.Process:
    """The server that this benchmark's cluster has launched at that endpoint."""
    listening = (each for each in psutil.net_connections("tcp") if each.status == psutil.CONN_LISTEN)
    processes = (psutil.Process(s.pid) for s in listening if start.endpoint.endswith(f":{s.laddr.port}"))
    return next(each for each in processes if each.environ().get("WEIGHTLINE_START_ID") == start.id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("engine", choices=["llama", "vllm"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--model", default=on_cpu.MODEL, help="vLLM's, by its name on the hub")
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder:
        if options.engine == "vllm":
            runtime, model = on_cpu.runtime(threads=4), on_cpu.small_model(options.model)
            runtime["params"] |= {"max_len": "1024"}
            runtime["env"] |= {"VLLM_NO_USAGE_STATS": "1"}
        else:
            runtime = tomllib.loads(on_cpu.SHIPPED.read_text())["runtimes"]["llama-cpp"]
            runtime["command"] = [
                str(llama_program()),
                *runtime["command"][1:],
                "--threads",
                "1",
                "--offline",
            ]
            model = write_gguf(folder / "model", 1)
        (file := folder / "etc/runtimes.toml").parent.mkdir()
        file.write_text(tomli_w.dumps({"runtimes": {options.engine: runtime}}))
        cluster = LocalCluster(folder / "lab")
        cluster.up(machines=1, gpus=2, disk_bytes=2_000_000_000, runtimes=str(file))
        try:
            with cluster.client() as client:
                client.publish(VERSION, model, warm=1)
                trial = Trial(client, options.engine)
                for _ in range(options.runs):
                    trial.run()
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
