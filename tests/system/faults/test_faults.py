import json
import subprocess
import sys


def test_no_promise_breaks_under_random_faults():
    command = [
        sys.executable,
        "-m",
        "tests.support.faults",
        "run",
        "--seed=1",
        "--seconds=30",
        "--machines=4",
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    coverage = dict(line.split(": ", 1) for line in result.stdout.splitlines()[1:])
    # Something happened: more servers ran than convergence alone starts, and each lane drew a fault.
    assert int(coverage["servers"]) > 24
    assert {kind[0] for kind in json.loads(coverage["faults by kind"])} == {"c", "m", "o"}
    assert int(coverage["servers that began before the write-back"]) > 0
    assert int(coverage["runs of several chunks from peers"]) > 0
