import os
import subprocess
import sys

import pytest


@pytest.mark.skipif(os.geteuid() != 0, reason="the containers mount, which not every user namespace allows")
def test_no_promise_to_a_pod_breaks_under_random_faults():
    command = [sys.executable, "-m", "tests.support.faults.pods", "run", "--seed=1", "--seconds=30"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    coverage = dict(line.split(": ", 1) for line in result.stdout.splitlines()[1:])
    # Something happened: more Pods ran than convergence alone starts, and some outlived their Unpublish.
    assert int(coverage["pods mounted"]) > 28
    assert int(coverage["reads after Unpublish"]) > 0
    assert int(coverage["containers that did not"]) > 0
