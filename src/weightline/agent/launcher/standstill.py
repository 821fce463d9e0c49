"""Tells a hung server from a busy one, where the probe is only a connection.

The kernel completes that whatever the server does, so each probe of a hung server lengthens its queue.
"""

import time
from math import inf

from weightline.agent.launcher import processes, sockets
from weightline.agent.launcher.probes import Failure

STILL_AFTER_S = 3.5
_WORKING_SHARE = 0.01
"""Of one core. Timers and heartbeats take less."""


class Standstill:
    def __init__(self, port: int, keeper: int, request_s: float, was_unhealthy: bool) -> None:
        """While a client waits, the server may do nothing for `request_s`, as when it waits for another."""
        self._port, self._keeper, self._request_s = port, keeper, request_s
        self._looked_at = time.monotonic()
        self._moved_at = -inf if was_unhealthy else self._looked_at
        self._queued = int(was_unhealthy)
        self._used_s: float | None = None
        self._clients: set[str] | None = None

    def check(self) -> Failure | None:
        """Call it after each connection of the probe. It blocks."""
        try:
            return self._judge(time.monotonic())
        except OSError:
            return None  # The agent's own shortage is no fault of the server.

    def _judge(self, now: float) -> Failure | None:
        before, self._queued = (
            self._queued,
            sum(each.queued for each in sockets.listeners(self._port).values()),
        )
        # The first descendant is the keeper's own.
        family = [*processes.descendants(self._keeper)][1:] if self._queued else []
        # The workers of a paused process may spin.
        is_paused = any(map(processes.is_paused, family))
        has_worked = self._has_worked(family, now) and not is_paused
        if has_worked or not 0 < before < self._queued:
            self._moved_at, self._clients = now, None
            return None
        known, self._clients = self._clients, sockets.clients(self._port)
        if known is not None and self._clients - known:
            self._moved_at = now
        if now - self._moved_at < (self._request_s if self._clients and not is_paused else STILL_AFTER_S):
            return None
        state = "one of its processes is paused" if is_paused else "its processes do nothing"
        return Failure(f"it accepts no connection on port {self._port}, and {state}", False, not is_paused)

    def _has_worked(self, family: list[int], now: float) -> bool:
        used_s, self._used_s = self._used_s, sum(map(processes.processor_seconds, family))
        since, self._looked_at = self._looked_at, now
        return used_s is not None and abs(self._used_s - used_s) > _WORKING_SHARE * (now - since)
