"""A switch on a node's traffic with other nodes."""

import mmap

CUT_INBOUND = 1
CUT_OUTBOUND = 2
POLL_S = 0.05


class PartitionSwitch:
    """Reads one shared byte. Cut traffic is held, not refused, as on a network that drops packets."""

    def __init__(self, path: str) -> None:
        with open(path, "rb") as file:
            self.flags = memoryview(mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ))

    @property
    def can_receive(self) -> bool:
        return not self.flags[0] & CUT_INBOUND

    @property
    def can_send(self) -> bool:
        return not self.flags[0] & CUT_OUTBOUND
