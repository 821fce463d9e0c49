"""Threads that last as long as their work, and work that outlasts a lack of them."""

import asyncio
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.threads import no_new_threads, thread_count
from tests.support.transfer import until
from weightline.common.threads import WorkerPool, in_thread


async def test_work_waits_for_a_thread_and_leaves_none_behind(caplog: pytest.LogCaptureFixture) -> None:
    with no_new_threads():
        waiting = asyncio.create_task(in_thread("sum", sum, [1, 2]))
        await until(lambda: "pid_max" in caplog.text)
        assert not waiting.done()
    assert await waiting == 3
    with pytest.raises(ZeroDivisionError):
        await in_thread("sum", divmod, 1, 0)
    await until(lambda: thread_count("sum") == 0)


def test_a_job_needs_no_helper_and_takes_one_on_later() -> None:
    crew, done = WorkerPool("late", 1), []
    with no_new_threads():
        crew.share(done.extend, range(100), 4)
    assert done == list(range(100))
    both = threading.Barrier(2)

    def work(items: Iterator[int]) -> None:
        if threading.current_thread().name != "late":
            with no_new_threads():
                next(items)
            next(items)
        both.wait(30)

    crew.share(work, range(100), 4)


def test_all_jobs_together_have_no_more_helpers_than_the_crew() -> None:
    crew, done, helpers, most = WorkerPool("few", 3), [], set(), []

    def work(items: Iterator[int]) -> None:
        if threading.current_thread().name == "few":
            helpers.add(threading.get_ident())
        for item in items:
            most.append(len(helpers))
            done.append(item)
            threading.Event().wait(0.001)
        helpers.discard(threading.get_ident())

    with ThreadPoolExecutor(5) as pool:
        list(pool.map(lambda job: crew.share(work, range(50 * job, 50 * job + 50), 8), range(5)))
    assert sorted(done) == list(range(250))
    assert 0 < max(most) <= 3


def test_a_helpers_failure_is_the_jobs() -> None:
    def work(items: Iterator[int]) -> None:
        if threading.current_thread().name == "failing":
            raise OSError("no disk")
        list(items)

    with pytest.raises(OSError, match="no disk"):
        WorkerPool("failing", 1).share(work, range(3), 2)
