"""The port at which the members of a replica meet."""

from contextlib import ExitStack

from weightline.agent.launcher import ports
from weightline.records.reports import Meeting
from weightline.records.starts import Start

REMEMBERED = 2_000


class HeadPorts:
    def __init__(self, host: str) -> None:
        self._host = host
        self._ports: dict[str, ports.Port] = {}
        """Set aside from a pin of rank 0 until its launch."""
        self._met_at: dict[int, None] = {}
        """A member of an earlier group may still call these, from a machine that was cut off."""

    def meeting(self, start: Start) -> Meeting:
        """The port is chosen at the pin, since every member must know it at its launch."""
        if start.rank:
            return Meeting(self._host)
        self.release(start.name)
        port = self._ports[start.name] = ports.Port.choose(self._met_at)
        return Meeting(self._host, port.number)

    def release(self, start_id: str) -> None:
        if port := self._ports.pop(start_id, None):
            port.release()

    def hold(self, start: Start, held: ExitStack) -> int:
        port = self._ports.pop(start.name, None)
        if start.member is None:
            port = ports.Port.choose(self._met_at)
        elif start.rank:
            return start.member.head_port
        elif port is None:  # An earlier agent chose it.
            port = ports.Port(start.member.head_port)
        held.callback(port.release)
        if start.member:
            self._met_at[port.number] = None
            if len(self._met_at) > REMEMBERED:
                del self._met_at[next(iter(self._met_at))]
        return port.number
