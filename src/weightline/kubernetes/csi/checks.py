"""Says whether a Pod's container may be created now, for as long as the runtime can be kept waiting.

A volume's link is read several times for one container, and a whole read of the disk for each would never let
a large copy pass. So readings are gathered into *requests*. Anybody on the node can read a link, and so begin
one. It therefore serves only the containers that the kubelet had asked for when it began, each of them once.
"""

import asyncio
import errno
import os
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

from weightline.records.starts import Owner

HOLD_S = 30.0
"""Well within the kubelet's two minutes for a call to the runtime. It tries again about every 10 s."""
LONGEST_RETRY_S = 300.0
"""A result that nobody was left to take waits as long again as it took, up to the kubelet's longest pause."""
LONGEST_GAP_S = 2.0
"""The same between two readings for one container."""


@dataclass
class _Request:
    name: str = field(default_factory=secrets.token_hex)
    took_s: float = 0.0
    lapses_at: float = inf
    checking: asyncio.Task[float | None] | None = None


@dataclass
class _Readings:
    """Of one Pod's links."""

    request: _Request = field(default_factory=_Request)
    attempts: frozenset[Path] = frozenset()
    """As at the last reading."""
    owed: set[tuple[int, Path]] = field(default_factory=set)
    """Each process that has yet to be let through for a container, whose retries are thus nothing new."""


class Checks:
    """`check` waits until a Pod's copies are verified for a request, and returns when, or None for never."""

    def __init__(
        self,
        check: Callable[[Owner, str], Awaitable[float | None]],
        tasks: asyncio.TaskGroup,
        kubelet_dir: Path,
    ) -> None:
        self._check = check
        self._tasks = tasks
        self._pods = kubelet_dir / "pods"
        self._readings: dict[Owner, _Readings] = {}

    async def admit(self, pod: Owner, reader: int) -> None:
        """Raises OSError. A slow check goes on, so that the kubelet's next try can join it or rely on it."""
        now, verified_at, attempts = time.monotonic(), -inf, self._attempts(pod)
        known = self._readings_of(pod)
        asked = {(reader, attempt.parent) for attempt in attempts - known.attempts}
        if now >= known.request.lapses_at or not asked <= known.owed:
            known.request = _Request()
        request, known.attempts = known.request, attempts
        known.owed |= asked
        # A write to the copy may have come since any earlier verdict.
        while verified_at < now:
            if not request.checking:
                request.checking, request.lapses_at = self._tasks.create_task(self._run(pod, request)), inf
            await asyncio.wait([checking := request.checking], timeout=now + HOLD_S - time.monotonic())
            if not checking.done():
                raise OSError(errno.EAGAIN, "the copies have not been checked yet")
            if (result := checking.result()) is None:
                raise OSError(errno.EIO, "the copies cannot be used")
            verified_at = result
        known.owed -= asked
        request.lapses_at = min(request.lapses_at, time.monotonic() + LONGEST_GAP_S)

    def _readings_of(self, pod: Owner) -> _Readings:
        if pod not in self._readings:
            for gone in [each for each in self._readings if not (self._pods / each.uid).exists()]:
                del self._readings[gone]
            self._readings[pod] = _Readings()
        return self._readings[pod]

    def _attempts(self, pod: Owner) -> frozenset[Path]:
        """The kubelet makes a file for the termination message at each attempt to create a container."""
        containers = os.walk(self._pods / pod.uid / "containers")
        return frozenset(Path(container, name) for container, _, names in containers for name in names)

    async def _run(self, pod: Owner, request: _Request) -> float | None:
        began = time.monotonic()
        verified_at = await self._check(pod, request.name)
        request.checking, request.took_s = None, max(request.took_s, time.monotonic() - began)
        request.lapses_at = (verified_at or -inf) + min(request.took_s, LONGEST_RETRY_S)
        return verified_at
