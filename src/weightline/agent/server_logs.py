"""Servers' logs and exit markers, within a fixed share of the disk."""

import os
import signal
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from weightline.agent.keeper import CANNOT_LAUNCH, EXIT, LOG, OLDER_LOG, READY
from weightline.policy.agent.layout import BLOCK_BYTES, in_blocks
from weightline.records.reasons import Code, Reason

MAX_LOG_BYTES = 16 * 1024 * 1024
MAX_ENDED_LOGS = 256
_SMALLEST_LOG_BYTES = 2 * BLOCK_BYTES
"""A block for each of its two files."""


class _Remains(NamedTuple):
    names: list[str]
    cost: int


class ServerLogs:
    """A live server is charged all that it may write. Ended ones keep what is left over, newest first."""

    def __init__(self, folder: Path, budget_bytes: int, live: dict[str, int]) -> None:
        self._folder = folder
        self._budget_bytes = budget_bytes
        self._live = live
        found = self._names_by_start()
        self._ended = {start_id: self._weigh(found[start_id]) for start_id in sorted(found.keys() - live)}
        self._trim()

    def files(self, start_id: str) -> str:
        return f"{self._folder}/{start_id}"

    def admit(self, start_id: str) -> int:
        """How much a new server's log may hold. Most is left for the next."""
        self._delete(start_id)
        unpromised = max(0, self._budget_bytes - sum(self._live.values()))
        share = min(max(unpromised // 16, _SMALLEST_LOG_BYTES), unpromised, MAX_LOG_BYTES)
        self._live[start_id] = share - share % _SMALLEST_LOG_BYTES
        self._trim()
        return self._live[start_id]

    def retire(self, start_id: str) -> None:
        self._live.pop(start_id, None)
        self._ended[start_id] = self._weigh(self._names_by_start()[start_id])

    def is_ready(self, start_id: str) -> bool:
        return os.path.exists(self.files(start_id) + READY)

    def knows(self, start_id: str) -> bool:
        return start_id in self._live or start_id in self._ended

    def tail(self, start_id: str, max_bytes: int) -> str:
        text = b""
        for suffix in (LOG, OLDER_LOG):
            with suppress(OSError), open(self.files(start_id) + suffix, "rb") as file:
                file.seek(max(0, os.fstat(file.fileno()).st_size - (max_bytes - len(text))))
                text = file.read(max(0, max_bytes - len(text))) + text
        return text.decode(errors="replace")

    def exit_reason(self, start_id: str) -> Reason | None:
        """For an ended server. None unless its keeper saw the last of its processes end."""
        markers = [name for name in self._ended[start_id].names if EXIT in name]
        if not markers:
            return None
        status = int(markers[0].rpartition(EXIT)[2])
        if status < 0:
            ending = f"was ended by signal {-status} ({signal.strsignal(-status)})"
        else:
            ending = "could not be launched" if status == CANNOT_LAUNCH else f"exited with status {status}"
        last_line = self.tail(start_id, 300).strip().rpartition("\n")[2]
        printable = "".join(character if character.isprintable() else " " for character in last_line)
        return Reason(Code.SERVER_EXITED, f"the server {ending}" + (f": {printable}" if printable else ""))

    def exit_reasons(self) -> dict[str, Reason]:
        return {start_id: reason for start_id in self._ended if (reason := self.exit_reason(start_id))}

    def _names_by_start(self) -> defaultdict[str, list[str]]:
        found = defaultdict(list)
        with suppress(OSError):
            for name in os.listdir(self._folder):
                found[name.rpartition(".")[0]].append(name)
        return found

    def _weigh(self, names: list[str]) -> _Remains:
        cost = 0
        for name in names:
            with suppress(OSError):
                cost += in_blocks(os.lstat(self._folder / name).st_size)
        # Even with no output, its markers take room in the folder.
        return _Remains(names, max(cost, BLOCK_BYTES))

    def _trim(self) -> None:
        room = self._budget_bytes - sum(self._live.values())
        while self._ended and (
            len(self._ended) > MAX_ENDED_LOGS or sum(remains.cost for remains in self._ended.values()) > room
        ):
            self._delete(next(iter(self._ended)))

    def _delete(self, start_id: str) -> None:
        for name in self._ended.pop(start_id).names if start_id in self._ended else ():
            with suppress(OSError):
                os.unlink(self._folder / name)
