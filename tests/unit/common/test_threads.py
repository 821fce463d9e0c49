"""Threads that last as long as their work, and work that outlasts a lack of them."""

import asyncio
import threading
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.threads import no_new_threads, thread_count
from tests.support.transfer.rig import until
from weightline.common import threads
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


async def test_a_thread_is_reused_but_only_when_idle_and_keeps_nothing_of_its_work(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(threads, "LINGER_S", 60.0)
    first, used = await in_thread("again", threading.current_thread), threading.Event()
    gone = weakref.ref(used)
    await until(lambda: threads._idle[asyncio.get_running_loop()]["again"])
    with no_new_threads():
        async with asyncio.timeout(30):
            assert await in_thread("again", lambda _: threading.current_thread(), used) is first
    del used
    await until(lambda: gone() is None)
    assert first.is_alive()
    all_at_once = threading.Barrier(5)
    await asyncio.gather(*(in_thread("again", all_at_once.wait, 30) for _ in range(5)))


async def test_no_work_is_lost_to_a_thread_that_is_just_ending(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(threads, "LINGER_S", 0.0001)

    async def ask() -> list[int]:
        return [await in_thread("brief", abs, -number) for number in range(300)]

    async with asyncio.timeout(60):
        assert await asyncio.gather(ask(), ask(), ask()) == [list(range(300))] * 3
    await until(lambda: thread_count("brief") == 0)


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
