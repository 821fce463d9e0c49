import json
import subprocess
import sys

import pytest


@pytest.mark.timeout(600)
def test_no_promise_breaks_while_nodes_fail_and_standbys_come_and_go():
    command = [sys.executable, "-m", "tests.support.faults.standbys", "run", "--seed=1", "--seconds=20"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    coverage = {k: json.loads(v) for k, v in (line.split(": ", 1) for line in result.stdout.splitlines()[1:])}
    assert coverage["standbys"] and coverage["activations that routers saw"] and coverage["faults by kind"]
