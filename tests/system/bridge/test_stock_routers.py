"""Real Traefik, HAProxy and Prometheus, set up as the guide says, in front of a real llama.cpp."""

import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.support.bridge.running import Edge, request
from tests.support.bridge.tiny_gguf import write_gguf
from tests.support.clusters.local import CONTROLLERS, Up, eventually
from tests.support.downloads import llama_program
from weightline.client import WeightlineError

RUNTIMES = """
[runtimes.llama]
command = [
  "{program}", "--model", "{{model_dir}}/model.gguf", "--alias", "{{deployment}}", "--host", "{{host}}",
  "--port", "{{port}}", "--ctx-size", "1024", "--threads", "1", "--metrics", "--cache-ram", "0", "--offline",
]
ready = {{ http = "/health" }}
"""
PREFIXES = {"traefik": "/chat", "haproxy": ""}
TOKENS = 8


def complete(edge: Edge, router: str, stream: bool = False) -> str | None:
    """Says what went wrong, if anything."""
    body = {"prompt": "a", "max_tokens": TOKENS, "temperature": 0, "ignore_eos": True, "stream": stream}
    path = f"{PREFIXES[router]}/v1/completions"
    status, answer = request(edge.ports[router], path, json.dumps(body).encode())
    if status == 200 and (not stream or answer.endswith(b"data: [DONE]\n\n")):
        pieces = [json.loads(each.removeprefix(b"data: ")) for each in answer.split(b"\n\n") if b"{" in each]
        if len("".join(p["choices"][0]["text"] for p in pieces)) == TOKENS and pieces[0]["model"] == "chat":
            return None
    return f"{router}: {status} {answer[:300]!r}"


class Traffic:
    """Through each router, one caller of whole answers and one of streams."""

    def __init__(self, edge: Edge) -> None:
        self.failures: list[str] = []
        self.counts = Counter({(router, stream): 0 for router in PREFIXES for stream in (False, True)})
        self._edge, self._over, self._pool = edge, threading.Event(), ThreadPoolExecutor(len(self.counts))
        self._callers = [self._pool.submit(self._call, *caller) for caller in self.counts]

    def __enter__(self) -> "Traffic":
        return self

    def __exit__(self, *exception: object) -> None:
        self._over.set()
        for caller in self._callers:
            caller.result()
        print(f"{self.counts.total()} requests")
        assert self.failures == []

    def flows(self) -> None:
        before = self.counts.copy()
        eventually(lambda: all(self.counts[caller] > count + 15 for caller, count in before.items()))
        assert self.failures == []

    def _call(self, router: str, stream: bool) -> None:
        while not self._over.wait(0.05):
            if failure := complete(self._edge, router, stream):
                self.failures.append(failure)
            self.counts[router, stream] += 1


def test_no_request_fails_from_zero_through_rolls_and_outages(up: Up, tmp_path: Path) -> None:
    (runtimes := tmp_path / "runtimes.toml").write_text(RUNTIMES.format(program=llama_program()))
    cluster = up(machines=2, runtimes=str(runtimes))
    client = cluster.client()
    for seed in (1, 2):
        client.publish(f"tiny:{seed}", str(write_gguf(tmp_path / str(seed), seed)))
    for name in ("chat", "team/other.v1"):
        client.scale(name, "tiny:1", 0, runtime="llama")

    def settled(replicas: int) -> bool:
        with suppress(WeightlineError):
            return (shown := client.get_deployment("chat")).settled and shown.replicas == replicas
        return False

    def kill_the_bridge() -> None:
        edge.bridges[-1].kill()
        edge.bridges[-1].wait()

    with ExitStack() as stack:
        edge = stack.enter_context(Edge(tmp_path, cluster.layout.cluster_file))
        # Any traffic needs both replicas.
        (scaling := tmp_path / "scaling.toml").write_text(f"""
            prometheus = "http://127.0.0.1:{edge.ports["prometheus"]}"
            interval_s = 0.5
            [deployments.chat]
            query = "sum by (deployment) (rate(llamacpp:tokens_predicted_total[5s]))"
            target = 0.1
            min = 0
            max = 2
            calm_s = 3
        """)
        edge.start_bridge("--scaling", scaling)
        stack.enter_context(edge.traefik())
        stack.enter_context(edge.haproxy())

        # Probes wake nothing, and a deployment with no rule has a route but no server.
        for router, prefix in PREFIXES.items():
            eventually(lambda port=edge.ports[router], path=f"{prefix}/health": request(port, path)[0] == 200)
        assert request(edge.ports["traefik"], "/team/other.v1/health")[0] == 503
        assert json.loads(request(edge.ports["bridge"], "/prometheus")[1]) == []
        assert settled(0)

        # The first requests come while the bridge is away.
        kill_the_bridge()
        with Traffic(edge) as traffic:
            edge.start_bridge("--scaling", scaling)
            traffic.flows()
            eventually(lambda: "no usable answer from Prometheus" in edge.log.read_text())
            assert settled(1)
            stack.enter_context(edge.prometheus())
            eventually(lambda: settled(2))
            traffic.flows()

            client.update_deployment("chat", version="tiny:2")
            cluster.fault("kill", leader := client.status().leader)
            eventually(lambda: settled(2))
            traffic.flows()

            # A bridge that starts with no catalog gives the same list.
            listed = request(edge.ports["bridge"], "/traefik")
            cluster.fault("kill", second := min(set(CONTROLLERS) - {leader}))
            kill_the_bridge()
            traffic.flows()
            edge.start_bridge("--scaling", scaling)
            assert request(edge.ports["bridge"], "/traefik") == listed
            traffic.flows()
            cluster.fault("restart", leader, second)

            eventually(lambda: settled(2))
            client.update_deployment("chat", version="tiny:1")
            eventually(lambda: settled(2))
            traffic.flows()

        eventually(lambda: client.get_deployment("chat").replicas == 0)
        # These meet the routers as they turn from the draining replicas to the bridge.
        with Traffic(edge) as traffic:
            eventually(lambda: client.get_deployment("chat").serving)
            traffic.flows()

        for name in ("chat", "team/other.v1"):
            client.delete_deployment(name)
        eventually(lambda: request(edge.ports["traefik"], "/chat/health")[0] == 404)
        eventually(lambda: request(edge.ports["haproxy"], "/health")[0] == 503)
