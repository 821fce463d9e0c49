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
from weightline.common.threads import WorkerPool, in_thread, on_files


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


async def test_work_on_small_files_runs_in_a_row_and_each_gets_its_own_outcome(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(threads, "PATIENCE_S", 60.0)
    count, done = 3 * threads.BATCH_JOBS, []

    def work(number: int) -> int:
        done.append((number, threading.current_thread().name))
        return 1 // (number % 2) * number

    jobs = (on_files([1000], "own", work, number) for number in range(count))
    outcomes = await asyncio.gather(*jobs, return_exceptions=True)
    assert done == [(number, "batch") for number in range(count)]
    assert outcomes[1::2] == list(range(1, count, 2))
    assert all(isinstance(each, ZeroDivisionError) for each in outcomes[::2])


@pytest.mark.parametrize("sizes", [[threads.BRIEF_BYTES + 1], [1] * (threads.BRIEF_FILES + 1)])
async def test_work_on_large_or_many_files_joins_no_batch(sizes: list[int]) -> None:
    assert (await on_files(sizes, "own", threading.current_thread)).name == "own"


async def test_a_job_that_hangs_keeps_no_other_of_its_batch_or_the_next_from_running_once() -> None:
    count, done, released = 2 * threads.BATCH_JOBS, [], threading.Event()
    hanging = asyncio.create_task(on_files([1], "own", released.wait, 60))
    async with asyncio.timeout(30):
        await asyncio.gather(*(on_files([1], "own", done.append, number) for number in range(count)))
    assert not hanging.done()
    released.set()
    assert await hanging
    await until(lambda: thread_count("batch") == 0)
    assert sorted(done) == list(range(count))


async def test_a_job_that_is_cancelled_before_its_turn_never_runs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(threads, "PATIENCE_S", 60.0)
    done, released = [], threading.Event()
    first = asyncio.create_task(on_files([1], "own", released.wait, 60))
    needless, last = (asyncio.create_task(on_files([1], "own", done.append, name)) for name in "ab")
    await asyncio.sleep(0)
    needless.cancel()
    await asyncio.wait([needless])
    released.set()
    await asyncio.gather(first, last)
    assert done == ["b"]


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
