"""A connection between agents that holds its frames while the node's switch is off."""

import socket
import time
from collections.abc import Callable

from OpenSSL.SSL import Context

from weightline.lab.cuts.switch import POLL_S, PartitionSwitch
from weightline.transfer.frames import Frame
from weightline.transfer.stream import Stream


class SwitchedStream(Stream):
    """It must override every method of `Stream` that moves bytes, or those would leak through a cut.

    A run of chunks that has begun is finished, as bytes that are already on a cable would arrive.
    """

    def __init__(self, switch: PartitionSwitch, connection: socket.socket, timeout_s: float) -> None:
        super().__init__(connection, timeout_s)
        self._switch = switch
        self._undelivered: Frame | None = None
        """A frame that arrived while the link was being cut."""

    def authenticate(self, context: Context, *, client: bool) -> None:
        self._wait_until(lambda: self._switch.can_send and self._switch.can_receive)
        super().authenticate(context, client=client)

    def receive(self, max_body_bytes: int, wait_s: float) -> Frame | None:
        self._check_open()
        if not self._switch.can_receive:
            time.sleep(min(wait_s, POLL_S))
            return None
        frame = self._undelivered or super().receive(max_body_bytes, wait_s)
        frame, self._undelivered = (frame, None) if self._switch.can_receive else (None, frame)
        return frame

    def flush(self) -> None:
        self._wait_until(lambda: self._switch.can_send)
        super().flush()

    def _wait_until(self, is_open: Callable[[], bool]) -> None:
        waited_s = 0.0
        while not is_open():
            self._check_open()
            if waited_s > self.timeout_s:
                raise TimeoutError("timed out")
            time.sleep(POLL_S)
            waited_s += POLL_S
