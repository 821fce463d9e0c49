"""Declares calls. A handler's signature gives both its validation and its part of the OpenAPI document."""

import inspect
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import Any, TypeVar, get_type_hints

from weightline.records.teams import Role

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])
ACCEPTED_TOKENS: dict[Role, tuple[Role, ...]] = {
    "metrics": ("metrics", "read", "start", "admin"),
    "read": ("read", "start", "admin"),
    "start": ("start", "admin"),
    "gate": ("gate", "admin"),
    "admin": ("admin",),
}
"""For a call of each role. The token of the Kubernetes gate controller opens its own calls and no others."""
_WORDS_OF_CALLS = "releases|rollback|promote|endpoints|attachments|cache"
_DEPLOYMENT = f"/v1/deployments/{{name:[^/]+(?:/(?!(?:{_WORDS_OF_CALLS})(?:/|$))[^/]+)?}}"
"""A proxy may have decoded the slash in TEAM/NAME. Only the word of a call cannot be such a NAME."""


class Lane(StrEnum):
    """A kind of call.

    Each has its own limit on calls in progress, so that a flood of one kind cannot shut out the others.
    """

    READ = "read"
    LIST = "list"
    WRITE = "write"
    LONG = "long"
    STREAM = "stream"
    METRICS = "metrics"


@dataclass(frozen=True)
class Route:
    """After the Api, a handler may take its path's parameters, `query`, `body`, `key` and `request`.

    One that honours If-Match takes `if_match`, and one whose body is not JSON takes that as `upload`.
    `backlog` is the number of calls of this lane that the same caller has in progress. `viewer` is given
    only for a team's token, so it needs a default.
    """

    method: str
    pattern: str
    role: Role
    lane: Lane
    handler: Callable[..., Awaitable[Any]]
    takes: dict[str, Any]
    gives: Any
    content_type: str
    accepted: tuple[Role, ...]
    """The roles that may call it."""

    @property
    def path(self) -> str:
        return re.sub(r"\{(\w+):[^}]*\}", r"{\1}", self.pattern)

    @property
    def description(self) -> str:
        return inspect.getdoc(self.handler) or ""


class Routes(list[Route]):
    """A module's calls. Used as a decorator, it declares a handler and adds it to the list."""

    def __call__(
        self,
        line: str,
        role: Role,
        lane: Lane,
        content_type: str = "application/json",
        *,
        also: tuple[Role, ...] = (),
    ) -> Callable[[Handler], Handler]:
        def declare(handler: Handler) -> Handler:
            method, pattern = line.replace("/v1/deployments/{name}", _DEPLOYMENT).split()
            takes = get_type_hints(handler, include_extras=True)
            gives = takes.pop("return")
            del takes["api"]
            accepted = (*also, *ACCEPTED_TOKENS[role])
            self.append(Route(method, pattern, role, lane, handler, takes, gives, content_type, accepted))
            return handler

        return declare
