"""A real vLLM, on a CPU, is prestarted, and takes adapters and new weights while it runs."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random
from urllib.error import HTTPError

import pytest
import tomli_w

from tests.support.clusters.local import Up, eventually
from tests.support.vllm import on_cpu
from tests.support.vllm.on_cpu import complete, stream
from weightline.client import Client, State, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

pytestmark = pytest.mark.timeout(1800)
READY_S = 540
ADAPTERS = "noise:1", "noise:2", "noise:3"
LONG_PROMPT = "The river runs past the mill, and the miller counts his sacks. " * 30
"""It fills blocks of the prefix cache, which must not outlive the weights."""


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    folder = tmp_path_factory.mktemp("live")
    # With room for two adapters, the engine reads the files of the others again and again.
    runtime = on_cpu.runtime("--enforce-eager", "--max-cpu-loras", "2", name="vllm-live")
    runtime["params"]["loras"] = "2"
    runtimes = {"eager": runtime, "compiled": on_cpu.runtime(name="vllm-live")}
    (file := folder / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": runtimes}))
    cluster = shared_up(machines=1, gpus=6, runtimes=str(file))
    settings = shutil.copytree(on_cpu.small_model(), folder / "other") / "generation_config.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"repetition_penalty": 1.5}))
    with cluster.client() as client:
        client.publish("smol:1", on_cpu.small_model(), warm=0)
        client.publish("smol:2", on_cpu.make_release(folder / "release"), warm=0)
        client.publish("smol:3", settings.parent, warm=0)
        for seed, version in enumerate(ADAPTERS):
            client.publish(version, on_cpu.make_adapter(folder / str(seed), seed), warm=0)
        client.publish("wide:1", on_cpu.make_adapter(folder / "wide", rank=64), warm=0)
    shutil.rmtree(folder / "release")
    shutil.rmtree(settings.parent)
    return cluster


@pytest.fixture
def client(cluster: LocalCluster):
    with cluster.client() as client:
        yield client
        client.delete_deployment("chat")
        client.stop([start.id for start in client.starts(state="live")])
        eventually(lambda: not list(client.starts(state="live")), 90)


def deployed(client: Client, runtime: str = "eager", **options: object) -> StartView:
    client.wait_for_deployment(
        client.scale("chat", "smol:1", 1, runtime=runtime, drain_s=0, max_unavailable=1, **options),
        READY_S,
    )
    return client.endpoints("chat")[0]


def attach(client: Client, name: str, version: str) -> None:
    client.wait_for_attachment("chat", client.attach("chat", name, version), READY_S)


def reload(client: Client, version: str) -> StartView:
    client.wait_for_deployment(client.update_deployment("chat", version=version, reload=True), READY_S)
    return client.endpoints("chat")[0]


def test_adapters_come_and_go_under_load(client: Client) -> None:
    start, done, expected = deployed(client), threading.Event(), {}
    for version in ADAPTERS:
        attach(client, name := version.replace(":", ""), version)
        expected[name] = complete(start.endpoint, name, 1)
    expected["chat"] = complete(start.endpoint, "chat", 1)
    assert len({*expected.values()}) == 4

    def ask(seed: int) -> set[str]:
        choose, answered = Random(seed).choice, set()
        while not done.is_set():
            name = choose([*expected])
            try:
                first, *_ = stream(start.endpoint, name, 4)
                assert first == expected[name]
                answered.add(name)
            except HTTPError as error:
                assert error.code == 404 and name != "chat"
        return answered

    with ThreadPoolExecutor() as pool:
        callers = [pool.submit(ask, seed) for seed in range(3)]
        try:
            for version in ADAPTERS * 3:
                pieces = stream(start.endpoint, name := version.replace(":", ""), 8)
                assert next(pieces) == expected[name]
                client.wait_for_attachment("chat", client.detach("chat", name), READY_S)
                assert [*pieces], "a request in flight must finish"
                attach(client, name, version)
            with pytest.raises(WeightlineError, match="max_lora_rank"):
                attach(client, "wide", "wide:1")
        finally:
            done.set()
        assert set().union(*(caller.result() for caller in callers)) == expected.keys()
    attach(client, "noise1", "noise:2")
    assert complete(start.endpoint, "noise1", 1) == expected["noise2"]
    assert [replica.id for replica in client.endpoints("chat")] == [start.id]


# The model has three key-value heads, so three is the only number of workers that it splits over.
@pytest.mark.parametrize(("runtime", "gpus"), [("compiled", 1), ("eager", 3)])
def test_a_reload_gives_the_tokens_of_a_fresh_start(client: Client, runtime: str, gpus: int) -> None:
    def answers(start: StartView) -> list[str]:
        return [complete(start.endpoint, name, 16, LONG_PROMPT) for name in (start.version, "tuned")]

    asked = client.start("smol:2", runtime=runtime, gpus=gpus)
    start, (fresh,) = deployed(client, runtime, gpus=gpus), client.wait(asked, READY_S)
    attach(client, "tuned", "noise:1")
    client.wait_for_attachment(fresh.id, client.attach(fresh.id, "tuned", "noise:1"), READY_S)
    before = answers(start)
    reloaded = reload(client, "smol:2")
    assert (reloaded.id, reloaded.version) == (start.id, "smol:2")
    assert before != answers(reloaded) == answers(fresh)
    assert answers(reload(client, "smol:1")) == before


def test_a_release_that_needs_a_restart_replaces_the_server_and_says_why(client: Client) -> None:
    start = deployed(client)
    client.update_deployment("chat", version="smol:3", reload=True)
    eventually(lambda: client.get_start(start.id).state is State.FAILED, READY_S)
    assert "smol:3 changes generation_config.json" in client.get_start(start.id).reason.message
    eventually(lambda: [replica.version for replica in client.endpoints("chat")] == ["smol:3"], READY_S)
