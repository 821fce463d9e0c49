"""One Ctrl-C ends a lab run, wherever Python happens to be when it comes."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import signal, sys, threading, time
from pathlib import Path
from weightline.lab.scratch import scratch_folder

class Finalised:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)

def in_a_finaliser():
    Finalised()

def on_another_thread():
    threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()

def on_the_main_thread():
    signal.raise_signal(signal.SIGINT)

try:
    with scratch_folder(Path(sys.argv[1])):
        try:
            globals()[sys.argv[2]]()
            threading.Event().wait(20)
            print("not interrupted")
        finally:
            try:
                raise OSError
            except OSError:
                time.sleep(float(sys.argv[3]))
            print("cleaned up")
except KeyboardInterrupt:
    print("interrupted")
"""


def run(folder: Path, where: str, clean_up_s: float) -> list[str]:
    command = [sys.executable, "-c", PROGRAM, str(folder), where, str(clean_up_s)]
    return subprocess.run(command, capture_output=True, text=True, check=True, timeout=15).stdout.splitlines()


@pytest.mark.parametrize("where", ["in_a_finaliser", "on_another_thread"])
def test_an_interrupt_that_python_drops_or_leaves_waiting_still_ends_the_run(tmp_path, where):
    assert run(tmp_path, where, 0) == ["cleaned up", "interrupted"]
    assert list(tmp_path.iterdir()) == []


def test_one_interrupt_lets_the_run_finish_its_own_cleaning_up(tmp_path):
    assert run(tmp_path, "on_the_main_thread", 1.5) == ["cleaned up", "interrupted"]
