"""A runtime's `on_attach`, `on_detach` and `on_load`, as they are written and as a keeper gets them."""

import re
from collections.abc import Iterator, Mapping
from typing import Annotated, Any
from urllib.parse import quote

from msgspec import Meta, json
from msgspec.structs import replace

from weightline.agent.launcher.keeper_record import Call
from weightline.agent.launcher.placeholders import fill, seconds
from weightline.agent.launcher.ports import endpoint
from weightline.common.config import Config
from weightline.records.base import Data

ON_ATTACH, ON_DETACH, ON_LOAD = "on_attach", "on_detach", "on_load"
HOOK_PLACEHOLDERS = ("name", "dir")
"""Besides the runtime's own, of which `{version}` is that of the copy."""
HOOK_TOKEN = "hook_token"
"""The placeholder of a secret that only a server and its hooks know."""
OF_PLACED_STARTS = {"start_id", "rank", "head_host", "head_port", "hosts"}
"""The placeholders that a prestarted process does not get. Its hooks do."""
_VARIABLES = OF_PLACED_STARTS | {"version", "model_dir"}


class Hook(Config, kw_only=True):
    http: str | None = None
    json: Any = None
    command: Annotated[tuple[str | int | float, ...], Meta(min_length=1)] | str | None = None
    timeout: float | str | None = None

    def __post_init__(self) -> None:
        if (self.http is None) == (self.command is None):
            raise ValueError("a hook takes either `http` or `command`")
        if isinstance(self.command, str):
            raise ValueError("no shell is involved, so write a hook's `command` as a list")
        if self.http is not None and not re.fullmatch(r"/[!-~]*", self.http):
            raise ValueError(f'a hook\'s `http` is {self.http!r}; write a path, like "/load"')
        if self.json is not None and self.command:
            raise ValueError("a hook's `json` goes with `http`")
        if self.timeout is not None and seconds("timeout", self.timeout) <= 0:
            raise ValueError("a hook's `timeout` must be above 0")

    def words(self) -> Iterator[str]:
        return _texts([self.http, self.json, self.command])

    def as_text(self) -> "Hook":
        """JSON cannot hold every number that TOML can, such as `inf`."""
        return replace(self, command=tuple(map(str, self.command))) if self.command else self


class ServerHooks(Data):
    """What it takes to call one server's hooks. They stay as they were at its launch."""

    hooks: dict[str, Hook]
    """By key. Each has its `timeout`, in seconds."""
    values: dict[str, str]
    params: tuple[str, ...]
    host: str
    address: str
    """Where the keeper reaches that host."""
    port: int
    must_listen: bool

    def call(self, key: str, values: Mapping[str, str], stdin: bytes) -> Call | None:
        if (hook := self.hooks.get(key)) is None:
            return None
        values = {**self.values, **values}
        call: Call = {"title": key, "timeout_s": hook.timeout}
        if hook.command:
            environment = {f"WEIGHTLINE_{key.upper()}": values[key] for key in _VARIABLES - {*self.params}}
            command = [fill(word, values) for word in hook.command]
            return call | {"command": command, "environment": environment, "stdin": stdin}
        headers = {"Host": endpoint(self.host, self.port), "Content-Type": "application/json"}
        if HOOK_TOKEN not in self.params and (token := values.get(HOOK_TOKEN)):
            headers["Authorization"] = f"Bearer {token}"
        return call | {
            "address": (self.address, self.port),
            "must_listen": self.must_listen,
            "path": fill(hook.http, {name: quote(value) for name, value in values.items()}),
            "body": json.encode({} if hook.json is None else _filled(hook.json, values)),
            "headers": headers,
        }


def _texts(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list | tuple):
        for each in value.items() if isinstance(value, dict) else value:
            yield from _texts(each)


def _filled(value: object, values: Mapping[str, str]) -> object:
    if isinstance(value, dict):
        return {fill(key, values): _filled(each, values) for key, each in value.items()}
    if isinstance(value, list):
        return [_filled(each, values) for each in value]
    return fill(value, values) if isinstance(value, str) else value
