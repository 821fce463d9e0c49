"""Servers' logs and exit markers, within a fixed share of the disk."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from weightline.agent.keeper import CANNOT_LAUNCH, EXIT, LOG, OLDER_LOG, READY
from weightline.records.reasons import Code, Reason

MAX_LOG_BYTES = 16 * 1024 * 1024
MAX_ENDED_LOGS = 256
_MARKER_BYTES = 4
_SUFFIXES = (OLDER_LOG, LOG, READY, EXIT)


class ServerLogs:
    """A live server is charged all that it may write. Ended ones keep what is left over, newest first."""

    def __init__(self, folder: Path, budget_bytes: int, live: dict[str, int]) -> None:
        self._folder = folder
        self._budget_bytes = budget_bytes
        self._live = {start_id: allowed + _MARKER_BYTES for start_id, allowed in live.items()}
        found = sorted({name.rpartition(".")[0] for name in os.listdir(folder)} - live.keys())
        self._ended = {start_id: self._size(start_id) for start_id in found}
        self._trim()

    def files(self, start_id: str) -> str:
        return f"{self._folder}/{start_id}"

    def admit(self, start_id: str) -> int:
        """How much a new server's log may hold. There is always some left for the next."""
        self._delete(start_id)
        unpromised = max(0, self._budget_bytes - sum(self._live.values()))
        self._live[start_id] = min(MAX_LOG_BYTES, unpromised // 16)
        self._trim()
        return max(0, self._live[start_id] - _MARKER_BYTES)

    def retire(self, start_id: str) -> None:
        self._live.pop(start_id, None)
        self._ended[start_id] = self._size(start_id)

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
        """None unless its keeper saw the last of its processes end."""
        try:
            status = int(Path(self.files(start_id) + EXIT).read_bytes())
        except (OSError, ValueError):
            return None
        if status < 0:
            ending = f"was ended by signal {-status} ({signal.strsignal(-status)})"
        else:
            ending = "could not be launched" if status == CANNOT_LAUNCH else f"exited with status {status}"
        last_line = self.tail(start_id, 300).strip().rpartition("\n")[2]
        printable = "".join(character if character.isprintable() else " " for character in last_line)
        return Reason(Code.SERVER_EXITED, f"the server {ending}" + (f": {printable}" if printable else ""))

    def exit_reasons(self) -> dict[str, Reason]:
        return {start_id: reason for start_id in self._ended if (reason := self.exit_reason(start_id))}

    def _size(self, start_id: str) -> int:
        size = 0
        for suffix in _SUFFIXES:
            with suppress(OSError):
                size += os.lstat(self.files(start_id) + suffix).st_size
        return size

    def _trim(self) -> None:
        room = self._budget_bytes - sum(self._live.values())
        while self._ended and (len(self._ended) > MAX_ENDED_LOGS or sum(self._ended.values()) > room):
            self._delete(next(iter(self._ended)))

    def _delete(self, start_id: str) -> None:
        if self._ended.pop(start_id, None) is not None:
            for suffix in _SUFFIXES:
                with suppress(OSError):
                    os.unlink(self.files(start_id) + suffix)
