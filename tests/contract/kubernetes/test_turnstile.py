"""A volume's link leads to its copy only after a check that is no older than the reader's question."""

import asyncio
import errno
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from weightline.kubernetes.csi import checks
from weightline.kubernetes.csi.checks import Checks
from weightline.records.starts import Owner

POD = Owner("n", "p", "u")
KUBELET, RUNTIME, ONLOOKER, NO_KUBELET = 1, 2, 3, Path("/nonexistent")
SERVER = """
import asyncio, errno, sys
from pathlib import Path
from weightline.kubernetes.csi import turnstile

async def lead(name, reader):
    if name[0] == "a":
        return Path("/proc")
    if name[0] == "b":
        print("asked", flush=True)
        await asyncio.sleep(600)
    raise OSError(errno.EIO, "refused")

device = turnstile.mount(Path(sys.argv[1]))
print("mounted", flush=True)
asyncio.run(turnstile.serve(device, lead))
"""
READERS = """
start() { "$1" -c "$2" t > said & server=$!; exec 3< said; read line <&3; }
mkfifo said; start "$@"
realpath -e t/aaaaaaaaaaaaaaaa
stat -L t/cccccccccccccccc; stat t/other; ls t && stat -f -c listed t
stat -L t/bbbbbbbbbbbbbbbb & doomed=$!; read line <&3; kill -9 $doomed; wait $doomed
kill -STOP $server; test -L t/dddddddddddddddd & sleep 0.2
timeout -s KILL 0.2 test -L t/eeeeeeeeeeeeeeee; kill -CONT $server
stat -L t/bbbbbbbbbbbbbbbb & held=$!; read line <&3
realpath -e t/aaaaaaaaaaaaaaaa
kill -9 $server; wait $held; stat -L t/aaaaaaaaaaaaaaaa
start "$@"; realpath -e t/aaaaaaaaaaaaaaaa
umount t; wait $server || echo ended
"""


def test_readers_wait_for_their_own_answers_can_be_killed_and_fail_without_the_driver(tmp_path: Path) -> None:
    shell = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "env", "LC_ALL=C", "sh", "-c"]
    words = [*shell, READERS, "sh", sys.executable, SERVER]
    result = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert result.stdout.split() == ["/proc", "listed", "/proc", "/proc", "ended"], result.stderr
    errors = [line.rpartition(": ")[2] for line in result.stderr.splitlines() if line.startswith("stat")]
    assert errors == [
        "Input/output error",
        "No such file or directory",
        "Software caused connection abort",
        "Transport endpoint is not connected",
    ]


class Agent:
    """Each check ends with the next of `answers`."""

    def __init__(self) -> None:
        self.answers: asyncio.Queue[float | None] = asyncio.Queue()
        self.asked = 0

    async def check(self, pod: Owner, request: str) -> float | None:
        self.asked += 1
        return await self.answers.get()


async def test_one_check_serves_the_readers_that_wait_for_it_and_no_later_one() -> None:
    async with asyncio.TaskGroup() as tasks:
        checking = Checks((agent := Agent()).check, tasks, NO_KUBELET)
        readers = asyncio.gather(checking.admit(POD, RUNTIME), checking.admit(POD, RUNTIME))
        await asyncio.sleep(0)
        for answer in (time.monotonic(), None):
            agent.answers.put_nowait(answer)
        await readers
        assert agent.asked == 1
        with pytest.raises(OSError, match="cannot be used"):
            await checking.admit(POD, RUNTIME)


async def test_a_verdict_from_before_the_question_does_not_count() -> None:
    """As when the driver was paused with the agent's answer unread."""
    async with asyncio.TaskGroup() as tasks:
        checking = Checks((agent := Agent()).check, tasks, NO_KUBELET)
        for answer in (time.monotonic() - 1, None):
            agent.answers.put_nowait(answer)
        with pytest.raises(OSError, match="cannot be used"):
            await checking.admit(POD, RUNTIME)


async def test_a_check_that_outlasts_the_hold_goes_on_for_the_next_try(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async with asyncio.TaskGroup() as tasks:
        checking = Checks((agent := Agent()).check, tasks, NO_KUBELET)
        with monkeypatch.context() as patch, pytest.raises(OSError, match="not been checked") as refusal:
            patch.setattr(checks, "HOLD_S", 0.01)
            await checking.admit(POD, RUNTIME)
        retrying = tasks.create_task(checking.admit(POD, RUNTIME))
        await asyncio.sleep(0)
        agent.answers.put_nowait(time.monotonic())
        await retrying
    assert (refusal.value.errno, agent.asked) == (errno.EAGAIN, 1)


@pytest.mark.parametrize("between", ["the next attempt", "a gap"])
async def test_a_slow_check_counts_for_every_reading_for_one_container_and_for_no_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, between: str
) -> None:
    requests, clock = [], Mock()
    clock.monotonic.return_value = 1.0
    monkeypatch.setattr(checks, "time", clock)
    (attempts := tmp_path / "pods/u/containers/main").mkdir(parents=True)

    async def check(pod: Owner, request: str) -> float:
        clock.monotonic.return_value += 0.1 if request in requests else 20
        requests.append(request)
        return clock.monotonic()

    async with asyncio.TaskGroup() as tasks:
        checking = Checks(check, tasks, tmp_path)
        await checking.admit(POD, KUBELET)  # For a `subPath`.
        (attempts / "first").touch()
        for _ in range(2):
            await checking.admit(POD, RUNTIME)
        if between == "a gap":
            clock.monotonic.return_value += checks.LONGEST_GAP_S
        else:
            (attempts / "second").touch()
        await checking.admit(POD, RUNTIME)
    assert [requests.index(request) for request in requests] == [0, 1, 1, 3]


async def test_a_container_joins_no_check_that_an_onlooker_began_and_its_retries_begin_none(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    requests, is_over = [], asyncio.Event()
    monkeypatch.setattr(checks, "HOLD_S", 0.01)

    async def check(pod: Owner, request: str) -> None:
        requests.append(request)
        await is_over.wait()

    async def checks_after(reader: int, attempt: str = "") -> int:
        if attempt:
            (path := tmp_path / "pods/u/containers" / attempt).parent.mkdir(parents=True, exist_ok=True)
            path.touch()
        with pytest.raises(OSError, match="not been checked"):
            await checking.admit(POD, reader)
        return len(set(requests))

    async with asyncio.TaskGroup() as tasks:
        checking = Checks(check, tasks, tmp_path)
        assert await checks_after(ONLOOKER, "init/1") == 1
        assert await checks_after(RUNTIME, "main/1") == 2
        for retry in ("main/2", "main/3"):
            assert await checks_after(ONLOOKER) == await checks_after(KUBELET) == 2
            assert await checks_after(RUNTIME, retry) == 2
        assert await checks_after(RUNTIME, "sidecar/1") == 3
        is_over.set()
