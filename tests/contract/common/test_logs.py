"""A log that nobody reads stops no process."""

import json
import subprocess
import sys

LINES = 50_000
CHATTY = f"""
import logging, sys
from weightline.common import logs
logs.configure("node")
for number in range({LINES}):
    logging.info("%d %s", number, "x" * 100)
print("done", flush=True)
sys.stdin.read()
"""


def chatty() -> subprocess.Popen[str]:
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", CHATTY], text=True, **pipes)


def test_a_process_works_and_ends_while_its_log_is_blocked():
    with chatty() as process:
        try:
            process.stdin.close()
            assert process.wait(60) == 0
        finally:
            process.kill()


def test_what_waits_is_bounded_and_every_dropped_line_is_counted():
    with chatty() as process:
        assert process.stdout.readline() == "done\n"
        # The writer may fall behind and catch up before the pipe is full, so there can be several gaps.
        kept = dropped = 0
        while kept + dropped < LINES:
            first, second, *_ = json.loads(process.stderr.readline())["message"].split()
            if first == "dropped":
                dropped += int(second)
            else:
                assert int(first) == kept + dropped
                kept += 1
    assert 1_000 < kept < LINES and kept + dropped == LINES


def test_the_last_line_is_written_before_the_exit():
    script = "import logging; from weightline.common import logs; logs.configure('n'); logging.error('last')"
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, check=True)
    assert json.loads(ended.stderr)["message"] == "last"
