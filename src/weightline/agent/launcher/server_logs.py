"""Servers' logs and exit markers, within a fixed share of the disk."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, json

from weightline.agent.launcher.exit_reasons import OUTPUT_BYTES, exit_reason
from weightline.agent.launcher.keeper_record import EXIT, LOG, OLDER_LOG, REASON
from weightline.agent.trees import allocation_unit
from weightline.common.threads import in_thread
from weightline.policy.footprint import BLOCK_BYTES, in_blocks
from weightline.records.reasons import Reason

MAX_LOG_BYTES = 16 * 1024 * 1024
MAX_ENDED_LOGS = 256


class _Remains(NamedTuple):
    paths: list[str]
    cost: int


class ServerLogs:
    """A live server is charged all that it may write. Ended ones keep what is left over, newest first.

    Once it is made, only its coroutines touch the disk, and they do so in threads.
    """

    def __init__(self, folder: Path, budget_bytes: int, live: dict[str, int]) -> None:
        self._folder = folder
        self._budget_bytes = budget_bytes
        self._live = live
        self._unit = allocation_unit(str(folder))
        self.silent: set[str] = set()
        """The running starts that have no server, and so no log."""
        self.stale_files: list[str] = []
        """Given up, and perhaps not yet deleted. A new keeper deletes them before it writes."""
        found = self._paths_by_start()
        self._ended = {start_id: self._weigh(found[start_id]) for start_id in sorted(found.keys() - live)}
        self._trim()
        _delete(self.stale_files)
        self.stale_files = []
        self.earlier_exits = {
            start_id: reason
            for start_id, remains in self._ended.items()
            if (reason := self._marked_exit(start_id, remains.paths))
        }
        """How servers ended before this agent began."""

    def files(self, start_id: str) -> str:
        return f"{self._folder}/{start_id}"

    def knows(self, start_id: str) -> bool:
        return start_id in self._live or start_id in self._ended or start_id in self.silent

    def admit(self, start_id: str) -> int:
        """How much a new server's log may hold. Most of the free log space is left for later servers."""
        earlier_runs = self._ended.pop(start_id, None)  # Before a restart, or of a prestarted process.
        self._live[start_id] = earlier_runs.cost if earlier_runs else 0
        unpromised = max(0, self._budget_bytes - sum(self._live.values()))
        smallest = 2 * self._unit  # It has two files.
        share = min(max(min(unpromised // 16, MAX_LOG_BYTES), smallest), unpromised)
        share -= share % smallest
        self._live[start_id] += share
        self._trim()
        return share

    async def keep_reason(self, start_id: str, reason: bytes) -> None:
        """Leaves later agents the reason for a live server's stop, unless the budget or the disk is full."""
        cost = in_blocks(len(reason), self._unit)
        if sum(self._live.values()) + cost > self._budget_bytes:
            return
        self._live[start_id] += cost
        self._trim()
        stale = self.stale_files.copy()

        def write() -> None:
            _delete(stale)
            with suppress(OSError):
                Path(self.files(start_id) + REASON).write_bytes(reason)

        await in_thread("logs", write)

    async def retire(self, start_id: str) -> None:
        """Counts the log of a server whose keeper has exited among the ended ones."""
        stale = self.stale_files.copy()

        def tidy() -> _Remains:
            _delete(stale)
            return self._weigh(self._paths_by_start()[start_id])

        self._ended[start_id] = await in_thread("logs", tidy)
        self._live.pop(start_id, None)
        self.stale_files = [path for path in self.stale_files if path not in stale]

    async def read(self, start_id: str, max_bytes: int) -> str:
        return await in_thread("logs", self._tail, start_id, max_bytes)

    def _marked_exit(self, start_id: str, paths: list[str]) -> Reason | None:
        with suppress(OSError, DecodeError, UnicodeDecodeError):
            return json.decode(Path(self.files(start_id) + REASON).read_bytes(), type=Reason)
        for path in paths:
            if path.startswith(prefix := self.files(start_id) + EXIT):
                return exit_reason(int(path.removeprefix(prefix)), self._tail(start_id, OUTPUT_BYTES))
        return None

    def _tail(self, start_id: str, max_bytes: int) -> str:
        text = b""
        for suffix in (LOG, OLDER_LOG):
            with suppress(OSError), open(self.files(start_id) + suffix, "rb") as file:
                file.seek(max(0, os.fstat(file.fileno()).st_size - (max_bytes - len(text))))
                text = file.read(max(0, max_bytes - len(text))) + text
        return text.decode(errors="replace")

    def _paths_by_start(self) -> defaultdict[str, list[str]]:
        found = defaultdict(list)
        with suppress(OSError):
            for name in os.listdir(self._folder):
                found[name.rpartition(".")[0]].append(f"{self._folder}/{name}")
        return found

    def _trim(self) -> None:
        room = self._budget_bytes - sum(self._live.values())
        while self._ended and (
            len(self._ended) > MAX_ENDED_LOGS or sum(remains.cost for remains in self._ended.values()) > room
        ):
            self.stale_files += self._ended.pop(next(iter(self._ended))).paths

    def _weigh(self, paths: list[str]) -> _Remains:
        cost = 0
        for path in paths:
            with suppress(OSError):
                cost += in_blocks(os.lstat(path).st_size, self._unit)
        # Even with no output, its marker takes room in the folder.
        return _Remains(paths, max(cost, BLOCK_BYTES))


def _delete(paths: list[str]) -> None:
    for path in paths:
        with suppress(OSError):
            os.unlink(path)
