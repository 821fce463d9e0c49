"""A connection between agents that holds its frames while the node's switch is off."""

import socket
import time

from OpenSSL.SSL import Context

from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND, POLL_S, PartitionSwitch
from weightline.transfer.stream import Stream


class SwitchedStream(Stream):
    def __init__(self, switch: PartitionSwitch, connection: socket.socket, timeout_s: float) -> None:
        super().__init__(connection, timeout_s)
        self._switch = switch
        self.inflow.hold_while(switch.flags, CUT_INBOUND)
        self.outflow.hold_while(switch.flags, CUT_OUTBOUND)

    def authenticate(self, context: Context, *, client: bool) -> None:
        waited_s = 0.0
        while not (self._switch.can_send and self._switch.can_receive):
            self._check_open()
            if waited_s > self.timeout_s:
                raise TimeoutError("timed out")
            time.sleep(POLL_S)
            waited_s += POLL_S
        super().authenticate(context, client=client)
