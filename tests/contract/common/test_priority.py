"""A process's claim on the processor."""

import os
import subprocess
import sys

RIVALS = """
import os, time
from weightline.common.priority import denied_s
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
rival = os.fork()
while time.thread_time() < 0.3:
    pass
if rival:
    print(denied_s())
    os.wait()
"""
PRECEDE = "import os, weightline.common.priority as p; p.raise_priority(); print(os.nice(0))"


def run(*command: str) -> float:
    return float(subprocess.run(command, capture_output=True, check=True).stdout)


def test_waiting_for_a_core_is_counted():
    assert run(sys.executable, "-c", RIVALS) > 0.05


def test_a_process_that_may_not_take_precedence_carries_on():
    powerless = ["prlimit", "--nice=0", "unshare", "--user"]
    assert run(*powerless, sys.executable, "-c", PRECEDE) == os.nice(0)
