"""Real programs across a group: a torch.distributed server, and vLLM under its shipped runtime."""

import json
import subprocess
import urllib.request
from pathlib import Path

import pytest
import tomli_w

from tests.support.clusters.local import Up, eventually, weightline_json
from tests.support.paths import REPOSITORY
from tests.support.vllm import on_cpu
from tests.support.vllm.install import FOLDER
from weightline.client import State
from weightline.lab.cluster import LocalCluster

pytestmark = pytest.mark.timeout(1200)
READY_S = 540
PYTHON = str(FOLDER / "bin/python")
SERVER = str(REPOSITORY / "examples/sharded_server.py")
MAKE_LAYER = """
import sys, torch, safetensors.torch
for rank, rows in enumerate(torch.arange(24.0).reshape(6, 4).chunk(3)):
    safetensors.torch.save_file({"weight": rows.clone()}, f"{sys.argv[1]}/layer-rank-{rank}.safetensors")
"""


@pytest.fixture
def cluster(up: Up, tmp_path: Path) -> LocalCluster:
    runtimes = {
        "sharded": {"command": [PYTHON, SERVER, "{host}", "{port}"]},
        # With --enforce-eager, vLLM for CPUs skips the warm-up that makes a later stage's buffers.
        "vllm-group": on_cpu.runtime(name="vllm-group"),
    }
    (file := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": runtimes}))
    return up(machines=4, gpus=1, runtimes=str(file))


def test_a_torch_distributed_server_answers_with_every_ranks_rows_also_after_a_loss(cluster, tmp_path):
    (source := tmp_path / "layer").mkdir()
    subprocess.run([PYTHON, "-c", MAKE_LAYER, source], check=True)
    parts = "--machines", 3, "--part", "layer-rank-{rank}.*"
    weightline_json("publish", "layer:1", source, *parts, cluster=cluster)
    with cluster.client() as client:

        def product(other_than: str = ""):
            (start,) = eventually(
                lambda: [s for s in client.endpoints("layer") if s.id != other_than], READY_S
            )
            with urllib.request.urlopen(f"http://{start.endpoint}", b"[1, 0, 0, 2]", timeout=60) as reply:
                assert json.load(reply) == [12 * row + 6 for row in range(6)]
            return start

        client.scale("layer", "layer:1", 1, runtime="sharded")
        first = product()
        cluster.fault("kill", first.members[1].machine)
        second = product(other_than=first.id)
        kept = [old.machine == new.machine for old, new in zip(first.members, second.members, strict=True)]
        assert kept == [True, False, True]


def test_vllm_on_two_machines_says_what_it_says_on_one_and_finishes_a_request_when_stopped(cluster):
    with cluster.client() as client:
        client.publish("smol:1", on_cpu.small_model(), warm=0)
        made = [client.start("smol:1", machines=count, runtime="vllm-group")[0] for count in (1, 2)]
        one, two = client.wait(made, READY_S)
        assert one.state is two.state is State.RUNNING, (one.reason, two.reason, client.logs(two.id).text)
        assert on_cpu.complete(two.endpoint, "smol:1", 8) == on_cpu.complete(one.endpoint, "smol:1", 8)

        pieces = on_cpu.stream(two.endpoint, "smol:1", 40)
        next(pieces)
        client.stop(two.id)
        assert list(pieces)
        eventually(lambda: client.get_start(two.id).state is State.STOPPED)
