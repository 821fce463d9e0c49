"""A real vLLM, on a CPU, under the shipped runtime. `make test-vllm` runs these; they take minutes."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
import tomli_w

from tests.support.agent.launcher import marked
from tests.support.clusters.local import Up, eventually, weightline_json
from tests.support.vllm import on_cpu
from tests.support.vllm.on_cpu import complete, stream
from weightline.client import Client, Code, State
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

pytestmark = pytest.mark.timeout(1200)
READY_S = 540
WITH_ADAPTER = "--enable-lora", "--lora-modules", "tuned={with.adapter}"


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    runtimes = {
        "vllm": on_cpu.runtime("--enforce-eager"),
        "vllm-lora": on_cpu.runtime("--enforce-eager", *WITH_ADAPTER),
    }
    file = tmp_path_factory.mktemp("runtimes") / "runtimes.toml"
    file.write_text(tomli_w.dumps({"runtimes": runtimes}))
    cluster = shared_up(machines=2, gpus=3, runtimes=str(file))
    model = on_cpu.small_model()
    with cluster.client() as client:
        client.publish("smol:1", model, warm=0)
        client.publish("smol:2", model, warm=0, exclude=["generation_config.json"])
    return cluster


@pytest.fixture
def client(cluster: LocalCluster):
    with cluster.client() as client:
        yield client
        for deployment in client.deployments():
            client.delete_deployment(deployment.name)
        client.stop([start.id for start in client.starts(state="live")])
        eventually(lambda: not list(client.starts(state="live")), 90)


def running(client: Client, starts: list[StartView]) -> StartView:
    (start,) = client.wait(starts, READY_S)
    assert start.state is State.RUNNING, client.logs(start.id).text
    return start


def processes_of(start: StartView) -> list[psutil.Process]:
    """The workers overwrite their environment, so they are found as the oldest process's descendants."""
    front = min(marked("WEIGHTLINE_START_ID", start.id), key=psutil.Process.create_time)
    return [front, *front.children(recursive=True)]


def test_two_replicas_roll_under_load_with_no_failed_request(cluster: LocalCluster, client: Client) -> None:
    client.wait_for_deployment(client.scale("chat", "smol:1", 2, runtime="vllm", max_surge=2), READY_S)
    assert {replica.machine for replica in client.endpoints("chat")} == {"m0", "m1"}
    answers: list[tuple[StartView, str]] = []
    done = threading.Event()

    def route(seed: int) -> None:
        choose = random.Random(seed).choice
        with cluster.client() as router:
            while not done.is_set():
                replicas = router.endpoints("chat")
                assert len(replicas) >= 2
                replica = choose(replicas)
                answers.append((replica, complete(replica.endpoint, "chat", 16)))

    with ThreadPoolExecutor() as pool:
        routers = [pool.submit(route, seed) for seed in range(3)]
        try:
            client.wait_for_deployment(client.update_deployment("chat", version="smol:2"), READY_S)
            eventually(lambda: not list(client.starts(version="smol:1", state="live")), 90)
            eventually(lambda: len({replica.id for replica, _ in answers}) == 4, 90)
        finally:
            done.set()
            for router in routers:
                router.result()
    print(len(answers), "requests")
    assert all("Paris" in text for _, text in answers)
    assert [replica.version for replica in client.endpoints("chat")] == ["smol:2"] * 2
    assert [start.state for start in client.starts(version="smol:1", deployment="chat")] == [
        State.STOPPED
    ] * 2


def test_a_stop_lets_a_stream_finish(client: Client) -> None:
    start = running(client, client.start("smol:1", runtime="vllm"))
    pieces = stream(start.endpoint, "smol:1", 100)
    assert "Paris" in next(pieces)
    client.stop(start.id)
    eventually(lambda: "[shutdown]" in client.logs(start.id).text, 30)
    assert client.get_start(start.id).state is State.STOPPING
    assert "".join(pieces)
    eventually(lambda: client.get_start(start.id).state is State.STOPPED, 90)


def test_a_killed_worker_fails_a_tensor_parallel_server_and_frees_its_gpus(client: Client) -> None:
    # The model has three key-value heads, so three is the only number of workers that it splits over.
    start = running(client, client.start("smol:1", runtime="vllm", gpus=3))
    assert "Paris" in complete(start.endpoint, "smol")
    processes = processes_of(start)
    workers = [process for process in processes if "Worker" in process.name()]
    assert len(workers) == 3

    workers[1].kill()
    eventually(lambda: client.get_start(start.id).state is State.FAILED, 180)
    assert not any(process.is_running() for process in processes)
    reason = client.get_start(start.id).reason
    print(reason)
    assert reason.code is Code.SERVER_EXITED and "died unexpectedly" in reason.message
    eventually(lambda: client.get_machine(start.machine).free_gpus == 3)
    eventually(lambda: not any(copy.pins for copy in client.copies()))


def test_an_adapter_given_by_with_changes_the_answer(
    cluster: LocalCluster, client: Client, tmp_path: Path
) -> None:
    on_cpu.make_adapter(tmp_path)
    weightline_json("publish", "noise:1", tmp_path, "--warm", 0, cluster=cluster)

    words = "start", "smol:1", "--runtime", "vllm-lora", "--with", "adapter=noise:1", "--no-wait"
    (asked,) = weightline_json(*words, cluster=cluster)["items"]
    start = running(client, [client.get_start(asked["id"])])
    assert "Paris" in complete(start.endpoint, "smol")
    assert "Paris" not in complete(start.endpoint, "tuned")
    assert {copy.version for copy in client.copies() if start.id in copy.pins} == {"smol:1", "noise:1"}
