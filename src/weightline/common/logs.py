"""One JSON object a line, on stderr. Whatever is passed as `extra` becomes a field."""

import logging
import os
import select
import threading
import time
from collections import deque
from contextlib import suppress

from msgspec import json

MAX_WAITING_BYTES = 4 * 1024 * 1024
FLUSH_S = 2.0
"""How long a process that is ending waits for its last lines to be taken."""

_STDERR = 2
_STANDARD_FIELDS = vars(logging.makeLogRecord({})).keys() | {"message", "asctime"}
_encode = json.Encoder(enc_hook=str).encode


class _JsonFormatter(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        second = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(record.created))
        line = {
            "time": f"{second}.{int(record.msecs):03}Z",
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage().encode(errors="backslashreplace").decode(),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return _encode(line).decode()


class _Writer(logging.Handler):
    """Writes from a thread, since a slow disk or a collector that is down must not stop the process.

    While too much is waiting, it drops new lines, and later says how many.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines = deque[bytes]()
        self._waiting_bytes = self._dropped = 0
        self._changed = threading.Condition()
        threading.Thread(target=self._write, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = f"{self.format(record)}\n".encode()
        except Exception as error:  # `handleError` would write to stderr from this thread.
            line = self._own_line(f"cannot log {record.msg!r}: {error!r}")
        with self._changed:
            if self._waiting_bytes > MAX_WAITING_BYTES:
                self._dropped += 1
            else:
                self._add(line)

    def flush(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._lines, FLUSH_S)

    def _own_line(self, message: str) -> bytes:
        record = logging.LogRecord(__name__, logging.WARNING, "", 0, message, None, None)
        return f"{self.format(record)}\n".encode()

    def _add(self, line: bytes) -> None:
        self._lines.append(line)
        self._waiting_bytes += len(line)
        self._changed.notify_all()

    def _write(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
            # Not through `sys.stderr`, whose lock a blocked write would keep from the process's exit.
            rest = self._lines[0]
            with suppress(OSError):
                while rest:
                    select.select([], [self._descriptor], [])
                    rest = rest[os.write(self._descriptor, rest) :]
            with self._changed:
                self._waiting_bytes -= len(self._lines.popleft())
                if self._dropped and self._waiting_bytes <= MAX_WAITING_BYTES:
                    self._add(self._own_line(f"dropped {self._dropped} lines, since the log was not read"))
                    self._dropped = 0
                self._changed.notify_all()


def configure(node: str, level: int = logging.INFO) -> None:
    writers = (each for each in logging.root.handlers if isinstance(each, _Writer))
    handler = next(writers, None) or _Writer(_STDERR)
    handler.setFormatter(_JsonFormatter(node))
    logging.root.handlers = [handler]
    logging.root.setLevel(level)
    logging.captureWarnings(True)


def flush() -> None:
    """Call it before the process is replaced, or says its last word. An ordinary exit does it."""
    for handler in logging.root.handlers:
        handler.flush()
