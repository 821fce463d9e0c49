"""One JSON object a line, on stderr. Whatever is passed as `extra` becomes a field."""

import logging
import time

from msgspec import json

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


def configure(node: str, level: int = logging.INFO) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter(node))
    logging.basicConfig(level=level, handlers=[handler], force=True)
    logging.captureWarnings(True)
