"""Each failure of many nodes, once, under the suite's full load.

A whole cluster that boots on a busy host keeps no time limit, so only the command itself judges those.
tests/simulation/test_storms.py has them in simulated time.
"""

import subprocess
import sys

import pytest

from tests.support.faults.checks import answers, judge, pins, placements, storms, versions
from tests.support.faults.checks.history import History
from tests.support.faults.record import read_record
from tests.support.faults.storms import KINDS

UNTIMED = [
    *pins.CHECKS,
    *placements.CHECKS,
    versions.version_changed,
    versions.version_lost,
    versions.same_bytes_refused,
    answers.bad_answer,
    answers.no_reason,
    answers.no_convergence,
    storms.dropped_after_cut,
]


@pytest.mark.timeout(900)
def test_no_answer_is_wrong_and_everything_recovers(tmp_path_factory):
    folder = tmp_path_factory.mktemp("s") / "run"
    options = "--storms", "--seed=1", "--seconds=0", "--machines=4", f"--dir={folder}"
    result = subprocess.run(
        [sys.executable, "-m", "tests.support.faults", "run", *options], capture_output=True, text=True
    )
    assert "violations: " in result.stdout, result.stdout + result.stderr
    record = read_record(folder / "record")
    history, coverage = History(record), judge(record).coverage
    assert [violation for check in UNTIMED for violation in check(history)] == []
    assert coverage["procedures"].keys() >= set(KINDS)
    assert coverage["restarts with no catalog"] and coverage["servers adopted after a death"]
