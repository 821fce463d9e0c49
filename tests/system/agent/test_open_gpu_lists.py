"""A cordon holds although the machine's list of GPUs changes under a running server."""

import pytest
import tomli_w

from tests.support.agent.confined import shell
from tests.support.clusters.local import eventually, publish, restart_agent, run_replicas, weightline_json


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the agent's substitute ignores cordons")
def test_a_server_whose_booked_gpu_is_busy_gets_no_cordoned_one(up, tmp_path):
    runtimes = tmp_path / "runtimes.toml"
    runtimes.write_text(tomli_w.dumps({"runtimes": {"r": shell("echo $CUDA_VISIBLE_DEVICES")}}))
    lab = up(machines=1, controllers=1, gpus=4, runtimes=str(runtimes))
    publish(lab, "m:1", warm=0)
    with lab.client() as client:
        on_gpu = {each.gpus: each for each in run_replicas(lab, "m:1", 2, runtime="r", gpus=1)}
        client.stop(on_gpu[0,].id)
        eventually(lambda: client.get_start(on_gpu[0,].id).ended_at)
        weightline_json("cordon", "m0", "--gpu", 3, cluster=lab)
        config = lab.layout.config("m0")
        config.write_text(config.read_text().replace("gpus = 4\n", "gpus = 3\ngpu_indexes = [1, 2, 3]\n"))
        restart_agent(lab)
        eventually(lambda: (shown := client.get_machine("m0")).gpus == 3 and shown.free_gpus)
        [new] = run_replicas(lab, "m:1", runtime="r", gpus=1)
        if (given := client.logs(new.id).text.split()[0]) != "2":
            pytest.fail(f"it was given GPU {given}, while 1 is busy, 2 is free and 3 is cordoned")
