import json
import subprocess
import sys

import pytest

from tests.support.faults.groups.nemesis import STEPS


@pytest.mark.timeout(900)
def test_no_promise_to_a_group_breaks_while_members_and_leaders_fail_at_every_step():
    command = [
        sys.executable,
        "-m",
        "tests.support.faults.groups",
        "run",
        "--seed=1",
        "--seconds=20",
        "--machines=5",
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    coverage = {k: json.loads(v) for k, v in (line.split(": ", 1) for line in result.stdout.splitlines()[1:])}
    assert set(coverage["faults by step"]) == {
        f"{who} {step}" for who in ("member", "leader") for step in STEPS
    }
    assert coverage["groups that ran"] and coverage["launches witnessed"]
