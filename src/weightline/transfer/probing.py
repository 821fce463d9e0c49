"""Finding out in the background whether a peer that failed can be reached again."""

import threading
from collections import deque
from collections.abc import Callable

from weightline.common.threads import try_to_start
from weightline.records.plans import Peer
from weightline.transfer.descriptors import is_shortage
from weightline.transfer.routing import Fault
from weightline.transfer.stream import Streams, UnreachableError
from weightline.transfer.stripe_events import PeerFailed, Probed

MAX_THREADS = 16


def failure_of(error: OSError) -> PeerFailed:
    if isinstance(error, UnreachableError):
        return PeerFailed(Fault.UNREACHABLE, str(error))
    return PeerFailed(Fault.SILENT if isinstance(error, TimeoutError) else Fault.BROKEN, str(error))


class Prober:
    """Shakes hands with peers and hangs up. All stripes that ask about one peer share a probe."""

    def __init__(self, streams: Streams) -> None:
        self._streams = streams
        self._askers: dict[Peer, list[Callable[[Probed], None]]] = {}
        self._queue: deque[tuple[Peer, float]] = deque()
        self._threads = 0
        self._lock = threading.Lock()

    def probe(self, peer: Peer, timeout_s: float, tell: Callable[[Probed], None]) -> None:
        """`tell` is called once, from any thread."""
        with self._lock:
            if peer in self._askers:
                self._askers[peer].append(tell)
                return
            self._askers[peer] = [tell]
            self._queue.append((peer, timeout_s))
            if self._threads == MAX_THREADS:
                return
            self._threads += 1
        if not try_to_start("probe", self._work):
            self._work()

    def _work(self) -> None:
        while True:
            with self._lock:
                if not self._queue:
                    self._threads -= 1
                    return
                peer, timeout_s = self._queue.popleft()
            failure = None
            try:
                self._streams.connect(peer, timeout_s).close()
            except OSError as error:
                failure = PeerFailed(Fault.BROKEN, str(error)) if is_shortage(error) else failure_of(error)
            with self._lock:
                askers = self._askers.pop(peer)
            for tell in askers:
                tell(Probed(peer, failure))
