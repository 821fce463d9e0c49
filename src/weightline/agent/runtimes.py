"""The server commands that a machine offers."""

import logging
import os
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, field

from weightline.protocol.config import Config, FilePath, Size, load
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

CHECKSUM = "checksum"
PIN_ONLY = "pin"
PLACEHOLDERS = ("model_dir", "scratch_dir", "port", "host", "gpus", "start_id", "version", "machine")
MIN_GRACE_S = 10.0
_PLACEHOLDER = re.compile(r"(?<!\$)\{([A-Za-z_]\w*)\}")

Text = Annotated[str, Meta(min_length=1)]


class Readiness(Config, kw_only=True):
    http: Text | None = None
    stdout: Text | None = None

    def __post_init__(self) -> None:
        if self.http and self.stdout:
            raise ValueError("`ready` takes `http` or `stdout`, not both")
        if self.http and not re.fullmatch(r"/[!-~]*", self.http):
            raise ValueError(f'`ready.http` is {self.http!r}; write a path, like "/health"')


class Runtime(Config, kw_only=True):
    command: Annotated[tuple[str | int | float, ...], Meta(min_length=1)] | str
    params: dict[str, str | int | float] = {}
    env: dict[str, str | int | float] = {}
    ready: Readiness = field(default_factory=Readiness)
    """With neither key, a server is ready once its port takes connections, or at once if it has none."""
    ready_timeout: float | str = 900.0
    stop_grace: float | str = MIN_GRACE_S
    scratch_bytes: Size = 8 * 1024**3
    hide: tuple[FilePath, ...] = ()

    def __post_init__(self) -> None:
        if isinstance(self.command, str):
            raise ValueError('no shell is involved, so write `command` as a list, like ["vllm", "serve"]')
        if self.ready_timeout_s <= 0 or self.stop_grace_s < MIN_GRACE_S:
            raise ValueError(f"`ready_timeout` must be above 0, and `stop_grace` at least {MIN_GRACE_S:g} s")
        if taken := self.params.keys() & PLACEHOLDERS:
            raise ValueError(f"the agent itself sets {{{min(taken)}}}, so it cannot be a param")
        if self.params.keys() & _PLACEHOLDER.findall(str(self.command[0])):
            raise ValueError("the program cannot be a param, or any client could choose what runs")
        if self.ready.http and not self.uses_port:
            raise ValueError("`ready.http` needs {port} in `command` or `env`")

    @property
    def ready_timeout_s(self) -> float:
        return _seconds("ready_timeout", self.ready_timeout)

    @property
    def stop_grace_s(self) -> float:
        return _seconds("stop_grace", self.stop_grace)

    @property
    def uses_port(self) -> bool:
        return any("port" in _PLACEHOLDER.findall(str(word)) for word in (*self.command, *self.env.values()))


def _seconds(key: str, value: float | str) -> float:
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(ms|s|m|min|h)?", str(value))
    if match is None:
        raise ValueError(f'`{key}` is {value!r}; give seconds, or write it like "90s", "15m" or "1h"')
    return float(match[1]) * {"ms": 0.001, "m": 60, "min": 60, "h": 3600}.get(match[2], 1)


class _RuntimesFile(Config, kw_only=True):
    runtimes: dict[str, Runtime] = {}


BUILT_IN = {
    CHECKSUM: Runtime(command=(CHECKSUM,), ready=Readiness(stdout="ready")),
    PIN_ONLY: Runtime(command=(PIN_ONLY,)),
}


def fill(template: object, values: Mapping[str, object]) -> str:
    """One pass, so a value is never searched for placeholders. Other braces, as in JSON or code, stay."""
    return _PLACEHOLDER.sub(lambda match: str(values.get(match[1], match[0])), str(template))


def load_runtimes(path: Path | str | None) -> dict[str, Runtime]:
    """The built-in runtimes and those of the file."""
    defined = load(path, _RuntimesFile).runtimes if path else {}
    if taken := defined.keys() & BUILT_IN:
        raise WeightlineError(
            Code.BAD_CONFIG, f"{path}: the runtime {min(taken)} is built in; use another name"
        )
    for name, runtime in defined.items():
        for word in map(str, runtime.command):
            # Within a word braces may be JSON or code, but a whole argument in braces is a slip.
            match = _PLACEHOLDER.fullmatch(word.partition("=")[2] if word.startswith("-") else word)
            if match and match[1] not in (*PLACEHOLDERS, *runtime.params):
                raise WeightlineError(
                    Code.BAD_CONFIG,
                    f"{path}: the runtime {name} uses {match[0]}; give it a default in `params`, "
                    f"or use one of {', '.join(PLACEHOLDERS)}",
                )
    return BUILT_IN | defined


class RuntimesWatcher:
    def __init__(self, path: str | None) -> None:
        self._path = path
        self._seen = self._look()
        self.runtimes = load_runtimes(path)

    def refresh(self) -> bool:
        """Whether new runtimes were loaded. A bad file leaves the last good ones in force."""
        seen, self._seen = self._seen, self._look()
        if seen == self._seen:
            return False
        try:
            self.runtimes = load_runtimes(self._path)
        except WeightlineError as error:
            log.error("keeping the earlier runtimes: %s", error)
            return False
        log.info("reloaded the runtimes: %s", ", ".join(self.runtimes))
        return True

    def _look(self) -> tuple[int, int, int] | None:
        try:
            status = os.stat(self._path or "")
        except OSError:
            return None
        return status.st_ino, status.st_size, status.st_ctime_ns
