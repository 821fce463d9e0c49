"""What all of one agent's transfers share."""

import asyncio
import threading
from collections.abc import Callable

from weightline.common.config import AgentConfig
from weightline.common.rate_limiter import RateLimiter
from weightline.net.network import Network
from weightline.net.pki.identity import Credentials
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.transfer.codec import FloatCodec
from weightline.transfer.cores import CoreBudget
from weightline.transfer.frames import PLAIN
from weightline.transfer.link import Direction, Inbound
from weightline.transfer.native import fastest
from weightline.transfer.origin_reader import OriginReader
from weightline.transfer.pool import FetchPool
from weightline.transfer.probing import Prober
from weightline.transfer.served import ServedFiles
from weightline.transfer.stream import Stream, Streams

WRITE_BACK_THREADS = 4
FURTHER_CONNECTIONS = 56
"""The most that all stripes open beyond their first. With those, they leave a source room for other peers."""


class TransferContext:
    """The agent's connections, caps, budgets of threads and memory, and the files that it serves."""

    loop: asyncio.AbstractEventLoop

    def __init__(self, config: AgentConfig, network: Network, codec: FloatCodec | None = None) -> None:
        self.config = config
        self.codec = codec
        self.instructions = fastest()
        self.encodings = (PLAIN, codec.name) if codec else (PLAIN,)
        self.streams = Streams(Credentials(config.credentials), network, config.encrypt_transfers)
        self.prober = Prober(self.streams)
        self.stores = Stores(Origin(config.origin, network))
        self.cores = CoreBudget(config.transfer_cores)
        self.inbound = Inbound(config)
        self.origin_reader = OriginReader(self.stores, config.link_bytes_per_s, self.cores, self.inbound)
        self.pool = FetchPool()
        self.further_connections = threading.BoundedSemaphore(FURTHER_CONNECTIONS)
        self.write_back_threads = asyncio.Semaphore(WRITE_BACK_THREADS)
        self.outbound = Direction(config, inbound=False)
        self.take_blocks: Callable[[int], None] = lambda count: None
        """Called before so many bytes may be written, and may wait. What was not written is given back."""
        self.has_leader: Callable[[], bool] = lambda: False
        """Whether the controllers are at work, so that a fetch which lacks a plan will get one."""
        self.disk_reads = RateLimiter(config.disk_bytes_per_s)
        self.rebuilt_bytes = 0
        self.unrebuilt_bytes = 0
        """Those that a delta should have given, and did not."""
        self.served = ServedFiles()
        self.source_streams: set[Stream] = set()
        """The open connections on which this machine reads from peers."""
        self.revoked: frozenset[str] = frozenset()
        self.knows_revoked = True
        """If not, any peer may be a machine that was forgotten, and none is served."""
