import json
import subprocess
import sys

import pytest

from tests.support.faults.reloads.nemesis import FAULTS, STEPS


@pytest.mark.timeout(900)
def test_no_promise_breaks_while_agents_keepers_and_leaders_fail_in_every_step_of_a_reload_or_prestart():
    command = [sys.executable, "-m", "tests.support.faults.reloads", "run", "--seed=1", "--seconds=20"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    coverage = {k: json.loads(v) for k, v in (line.split(": ", 1) for line in result.stdout.splitlines()[1:])}
    assert set(coverage["faults by step"]) == {f"{who} {step}" for who in FAULTS for step in STEPS}
    assert coverage["reloads by rank"] and coverage["prestarts"] and coverage["requests"]
