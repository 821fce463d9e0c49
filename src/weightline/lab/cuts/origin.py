"""The own origin behind a switch, which holds its traffic with nodes but not with clients."""

import time
from collections.abc import Callable

from weightline.common.config import OriginConfig
from weightline.common.rate_limiter import RateLimiter
from weightline.lab.cuts.switch import POLL_S, PartitionSwitch
from weightline.origin.bucket import NODE_HEADER
from weightline.origin.http_server import Reply, Request
from weightline.origin.known_stores import FOLDER_NOTE
from weightline.origin.server import StandIn

_limiters: dict[str, RateLimiter] = {}


class SwitchedOrigin(StandIn):
    """Waits for the switch before it looks at a request, and before each part of the answer."""

    def __init__(self, config: OriginConfig, note: str = FOLDER_NOTE) -> None:
        super().__init__(config, note)
        # In a lab, each node has one disk, whose rate its folders share.
        self._device = str(config.gate_file)
        self._limiter = _limiters.setdefault(self._device, self._limiter)
        self._switch = PartitionSwitch(str(config.gate_file))

    def answer(self, request: Request) -> Reply | None:
        _hold(request, lambda: self._switch.can_receive)
        reply = super().answer(request)
        _hold(request, lambda: self._switch.can_send)
        return reply

    def _get(self, request: Request, key: str) -> Reply | None:
        _hold(request, lambda: self._switch.can_send)
        return super()._get(request, key)

    def _wait_for_turn(self, request: Request, count: int, not_before: float) -> None:
        _hold(request, lambda: self._switch.can_send and self._switch.can_receive)
        super()._wait_for_turn(request, count, not_before)


def _hold(request: Request, is_open: Callable[[], bool]) -> None:
    while not is_open() and request.headers.get(NODE_HEADER) == "1":
        if request.is_closed:
            raise ConnectionResetError
        time.sleep(POLL_S)
