"""The disk is blamed only for time that work was seen to wait for it."""

import os
import threading
import time
from collections.abc import Callable

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.agent.store.delays import Delays
from weightline.policy.agent import events


def watch(operation: Callable[[threading.Event], object], end: Callable[[], object]) -> tuple[float, bool]:
    """The share of its time for which the operation was said to wait for the disk, and `disk_is_idle`."""
    delays, over = Delays(), threading.Event()

    def work() -> None:
        with delays.timing():
            operation(over)

    (thread := threading.Thread(target=work)).start()
    began = time.monotonic()
    for _ in range(12):
        time.sleep(0.05)
        blocked_s, is_idle = delays.look(), delays.disk_is_idle
    share = blocked_s / (time.monotonic() - began)
    over.set()
    end()
    thread.join()
    return share, is_idle


def compute(over: threading.Event) -> None:
    while not over.is_set():
        sum(range(100))


def test_work_that_lacks_the_processor_or_the_interpreter_is_not_the_disks_fault():
    def crowded(over: threading.Event) -> None:
        for _ in range(3):
            threading.Thread(target=compute, args=(over,)).start()
        while not over.is_set():
            os.stat("/")

    for operation in (compute, crowded):
        share, is_idle = watch(operation, lambda: None)
        assert share < 0.35 and is_idle


@pytest.mark.parametrize("is_busy_too", [False, True])
def test_work_that_sleeps_in_the_file_system_is(tmp_path, is_busy_too):
    os.mkfifo(path := tmp_path / "fifo")

    def hang(over: threading.Event) -> None:
        if is_busy_too:
            threading.Thread(target=compute, args=(over,)).start()
        path.read_bytes()

    share, is_idle = watch(hang, lambda: path.write_bytes(b""))
    assert share > 0.5 and not is_idle


def test_a_start_that_waits_for_its_agent_says_so():
    scene = Scene()
    scene.queue(manifest_of("m:1", a=MB))
    scene.now += 5
    scene.agent.tell(events.Tick(disk_is_idle=True))
    reason = scene.report.work[0].reason
    assert reason.cause == "busy_agent" and "disk" not in reason.message
