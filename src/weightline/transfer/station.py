"""What all of one agent's transfers share."""

import asyncio

from weightline.origin.store import Origin
from weightline.protocol.config import AgentConfig
from weightline.protocol.gate import Gate
from weightline.protocol.identity import Credentials
from weightline.transfer.link import Direction
from weightline.transfer.read_ahead import ReadAhead
from weightline.transfer.shelf import Shelf
from weightline.transfer.stream import Streams
from weightline.transfer.turns import Turns


class Station:
    loop: asyncio.AbstractEventLoop

    def __init__(self, config: AgentConfig, gate: Gate) -> None:
        self.config = config
        self.streams = Streams(Credentials(config.credentials), gate)
        self.origin = Origin(config.origin, gate)
        self.read_ahead = ReadAhead()
        self.turns = Turns()
        self.inbound = Direction(config, inbound=True)
        self.outbound = Direction(config, inbound=False)
        self.shelf = Shelf()
        self.revoked: frozenset[str] = frozenset()
