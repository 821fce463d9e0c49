"""A real vLLM answers from the release and the adapters that it is listed with, whatever their kind."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomli_w

from tests.support.agent.launcher import marked
from tests.support.clusters.local import Up, eventually
from tests.support.vllm import on_cpu, tiny
from weightline.client import Client, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.records.views import StartView

pytestmark = pytest.mark.timeout(1800)
READY_S = 540
PROMPT = "w7 w150 w33 w290 w81"


@pytest.fixture(scope="module")
def cluster(shared_up: Up, tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    made = tmp_path_factory.mktemp("tiny")
    subprocess.run([on_cpu.FOLDER / "bin/python", tiny.__file__, made], check=True)
    runtime = on_cpu.runtime("--enforce-eager", "--num-gpu-blocks-override", "64", name="vllm-live")
    runtime["params"]["max_len"] = "256"
    file = tmp_path_factory.mktemp("etc") / "runtimes.toml"
    file.write_text(tomli_w.dumps({"runtimes": {"live": runtime}}))
    cluster = shared_up(machines=1, gpus=6, runtimes=str(file))
    with cluster.client() as client:
        for folder in made.iterdir():
            client.publish(folder.name.replace("-", ":"), folder, warm=0)
    return cluster


@pytest.fixture
def client(cluster: LocalCluster):
    with cluster.client() as client:
        yield client
        client.delete_deployment("chat")
        client.stop([start.id for start in client.starts(state="live")])
        eventually(lambda: not list(client.starts(state="live")), 90)


def served(client: Client, version: str, **options: object) -> StartView:
    asked = client.scale("chat", version, 1, runtime="live", drain_s=0, max_unavailable=1, **options)
    client.wait_for_deployment(asked, READY_S)
    return client.endpoints("chat")[0]


def answer(start: StartView) -> object:
    if not start.version.startswith("embedder"):
        return on_cpu.complete(start.endpoint, start.version, 8, PROMPT)
    body, headers = json.dumps({"input": PROMPT}).encode(), {"Content-Type": "application/json"}
    request = urllib.request.Request(f"http://{start.endpoint}/v1/embeddings", body, headers)
    with urllib.request.urlopen(request, timeout=180) as reply:
        return json.load(reply)["data"][0]["embedding"]


@pytest.mark.parametrize(
    ("name", "in_place"),
    [
        *(pytest.param(each, [True], id=each) for each in tiny.PLAIN),
        pytest.param("mixtral", [False], id="experts"),
        pytest.param("embedder", [True, False], id="dense"),
        pytest.param("tied", [True, False], id="untied"),
    ],
)
def test_a_server_is_replaced_just_where_a_reload_would_be_wrong(client: Client, name, in_place) -> None:
    params = {"lora": "enable" if name in tiny.PLAIN and name != "gpt2" else "no-enable"}
    asked = client.start(f"{name}:{len(in_place) + 1}", runtime="live", params=params)
    start = served(client, f"{name}:1", params=params)
    for tag, stays in enumerate(in_place, 2):
        before, old_answer = start, answer(start)
        changed = client.update_deployment("chat", version=f"{name}:{tag}", reload=True)
        client.wait_for_deployment(changed, READY_S)
        (start,) = client.endpoints("chat")
        assert (start.id == before.id) == stays, client.get_start(before.id).reason
        assert answer(start) != old_answer
    assert answer(start) == answer(client.wait(asked, READY_S)[0])


@pytest.mark.parametrize("gpus", [1, 2])
def test_an_adapter_is_applied_whole_and_to_its_own_requests_or_refused(client: Client, gpus: int) -> None:
    def attach(name: str, version: str) -> None:
        client.wait_for_attachment("chat", client.attach("chat", name, version), READY_S)

    def complete(name: str, tokens: int = 2) -> str:
        return on_cpu.complete(start.endpoint, name, tokens, PROMPT)

    start = served(client, "llama:1", gpus=gpus)
    right = complete("chat")
    for name, version, words in [
        ("stray", "stray:1", "would not apply model.language_model"),
        ("narrow", "narrow:1", "this model needs"),
        ("wide", "wide:1", "this model needs"),
        ("retrained", "retrained:1", "differs from the model's"),
        ("pickled", "pickled:1", "differs from the model's"),
        ("chat", "whole:1", "the base model"),
    ]:
        with pytest.raises(WeightlineError, match=words):
            attach(name, version)
        client.wait_for_attachment("chat", client.detach("chat", name), READY_S)
    for name in "abcd":  # They fill the slots.
        attach(name, "whole:1")
        assert complete(name) != right
    with ThreadPoolExecutor() as pool:
        other = pool.submit(complete, "a", 200)
        while not other.done():
            assert complete("chat") == right
        other.result()
    assert [replica.id for replica in client.endpoints("chat")] == [start.id]


def test_an_adapter_whose_classification_head_is_not_finite_is_refused(client: Client) -> None:
    served(client, "classifier:1")
    client.wait_for_attachment("chat", client.attach("chat", "sound", "headed:1"), READY_S)
    with pytest.raises(WeightlineError, match="score has values that are not finite"):
        client.wait_for_attachment("chat", client.attach("chat", "broken", "diverged:1"), READY_S)


def test_no_server_keeps_an_adapter_through_a_reload_that_it_does_not_fit(client: Client) -> None:
    first = served(client, "llama:1")
    client.wait_for_attachment("chat", client.attach("chat", "tuned", "whole:1"), READY_S)
    client.update_deployment("chat", version="llama:2", reload=True)
    (start,) = eventually(lambda: [x for x in client.endpoints("chat") if x.version == "llama:2"], READY_S)
    assert start.id != first.id and not client.endpoints("chat", attached="tuned")


@pytest.mark.parametrize(("gpus", "title"), [(1, "EngineCore"), (2, "Worker")])
def test_a_server_is_no_endpoint_while_its_engine_hangs(client: Client, gpus: int, title: str) -> None:
    start = served(client, "llama:1", gpus=gpus)
    right = answer(start)
    family = [child for x in marked("WEIGHTLINE_MEMBER_ID", start.id) for child in x.children(recursive=True)]
    (hung := next(each for each in family if title in " ".join(each.cmdline()))).suspend()
    try:
        eventually(lambda: not client.endpoints("chat"))
    finally:
        hung.resume()
    assert [answer(each) for each in eventually(lambda: client.endpoints("chat"))] == [right]
