"""A real standby is killed for another start's GPUs or disk room, and has gone before that is launched."""

import os

import pytest
import tomli_w

from tests.support.agent.confined import shell
from tests.support.clusters.local import eventually

MB = 1_000_000
ALONE = 'exec 9<"$0"; flock -n 9 || exit 1'
"""It fails beside another such server."""


@pytest.mark.parametrize("scarce", [{"gpus": 1}, {"gpus": 2, "disk_bytes": 60 * MB}], ids=["gpus", "disk"])
def test_a_standby_gives_way_with_no_grace(up, tmp_path, scarce):
    (lock := tmp_path / "lock").touch()
    known = {"alone": shell(ALONE, lock), "stubborn": shell(f'trap "" TERM; {ALONE}', lock, stop_grace="1h")}
    (runtimes := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": known}))
    with up(machines=1, controllers=1, runtimes=str(runtimes), **scarce).client() as client:
        for name in "ab":
            (weights := tmp_path / name).write_bytes(os.urandom(32 * MB))
            client.publish(f"{name}:1", weights, warm=0)
        client.scale("chat", "a:1", 0, runtime="stubborn", standby=1)
        eventually(lambda: client.get_deployment("chat").standing_by == 1, 60)
        (standby,) = client.starts(deployment="chat", state="running")
        assert client.status().free_gpus == scarce["gpus"]

        (start,) = client.wait(client.start("b:1", runtime="alone"), 60)
        (standby,) = client.lookup([standby.id])
        assert (start.state, standby.state, standby.reason.cause) == ("running", "stopped", "preempted")
        assert client.get_deployment("chat").standing_by == 0
