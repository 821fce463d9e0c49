"""An agent leaves alone what another agent on the same kernel runs."""

import subprocess
from pathlib import Path

import pytest

from weightline.agent.launcher import processes
from weightline.agent.launcher.keeper_record import DIR_VARIABLE


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="agent_kills_a_contained_agents_servers: processes are told apart only by their store's path",
)
def test_a_server_of_another_store_with_the_same_path_is_no_survivor(tmp_path: Path) -> None:
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    ours.mkdir()
    theirs.mkdir()
    contained = ["unshare", "--map-root-user", "--pid", "--fork", "--mount"]
    script = 'mount --bind "$0" "$1"; shift; exec env "$@" sh -c "echo up; read line"'
    variables = f"{DIR_VARIABLE}={ours}", f"{processes.START_VARIABLE}=s-1"
    command = [*contained, "sh", "-ec", script, theirs, ours, *variables]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        if server.stdout.readline() != b"up\n":
            pytest.skip("it needs user namespaces")
        assert processes.survivors(ours).starts == {}
