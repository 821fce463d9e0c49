"""Reading a stripe from another agent."""

import threading
from collections.abc import Callable, Sequence
from functools import partial

from weightline.common.threads import try_to_start
from weightline.records.plans import Peer
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.mover import RUN_S, Mover
from weightline.transfer.peer_connection import PeerConnection
from weightline.transfer.requests import WINDOW_CHUNK_BYTES
from weightline.transfer.source import runs
from weightline.transfer.stripe_events import Received
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import ChunkRequest, Complaint, frame_of

WINDOW_S = 0.05
MAX_WINDOW_BYTES = 128 * 1024 * 1024
RUNS_IN_WINDOW = 4
SLOW_RUN_S = 0.2
"""A slow stripe gathers small chunks for so long, up to the size of a large one, before Python counts them.

Peers get each chunk at once all the same. See journal/fewer-wake-ups.md.
"""
LONGEST_RUN_S, RUNS_IN_FETCH = 0.4, 100
"""The disk may end one run late, so only a long fetch has longer ones.

It also needs a cap, since windows that share an uncapped link are set after each run.
"""
FAR_CHUNKS = 10
"""For the queues at sites' links. It is the same for all stripes, so they share those evenly."""
ROUND_TRIPS_IN_WINDOW = 3
"""On a long path. With more than one, a rate that the window limits soon rises."""


class PeerSource:
    """The connections to one peer: one, or more after `widen`. Raises OSError."""

    def __init__(
        self,
        context: TransferContext,
        peer: Peer,
        copy: ArrivingCopy,
        stripe: int,
        timeout_s: float,
        cancelled: Callable[[], bool],
    ) -> None:
        self.mover = Mover(context, copy, peer.rack)
        self._copy = copy
        self._stripe = stripe
        self._context = context
        self._run_bytes = self._chunk_bytes = 0
        least_s = context.inbound.least_s(sum(copy.stripes.lacking_bytes))
        self._slow_run_s = min(max(least_s / RUNS_IN_FETCH, SLOW_RUN_S), LONGEST_RUN_S)
        self._connect = partial(PeerConnection, context, peer, copy.version, timeout_s, cancelled)
        self._width = 1
        self._connections: list[PeerConnection] = []
        """Other threads add to it. All but the first hold one of the agent's `further_connections`."""
        self._adding = threading.Lock()
        self._add(self._connect())

    def window_bytes(self, bytes_per_s: float) -> float:
        """How far ahead to ask at that rate. It also sets the size of the next runs."""
        self._run_bytes = self._context.inbound.run_bytes(bytes_per_s)
        # Runs shorten towards the end, since other stripes can help only with what has not been asked for.
        last_bytes = self._copy.stripes.lacking_bytes[self._stripe] // (2 * RUNS_IN_WINDOW)
        slow_bytes = min(int(bytes_per_s * self._slow_run_s), WINDOW_CHUNK_BYTES, last_bytes)
        # Between sites the window also bounds the queues, so it must not grow.
        round_trip_s = self._connections[0].stream.round_trip_s
        is_slow = slow_bytes > self._run_bytes and not round_trip_s
        self.mover.run = (slow_bytes, self._slow_run_s) if is_slow else (self._run_bytes, RUN_S)
        least_run_bytes = max(self.mover.run[0], (self._width - 1) * self._chunk_bytes)
        near_bytes = min(max(bytes_per_s * WINDOW_S, RUNS_IN_WINDOW * least_run_bytes), MAX_WINDOW_BYTES)
        if round_trip_s:
            return (
                near_bytes
                + bytes_per_s * ROUND_TRIPS_IN_WINDOW * round_trip_s
                + FAR_CHUNKS * self._chunk_bytes
            )
        return near_bytes

    def expect(self, bytes_per_s: float) -> None:
        if bytes_per_s:
            for connection in (in_use := self._connections[: self._width]):
                connection.stream.limit_in_flight(bytes_per_s / len(in_use))

    def widen(self, width: int) -> None:
        """Opens further connections in the background, as far as it can, or lets some run dry."""
        self._width = width
        for _ in range(width - len(self._connections)):
            try_to_start("connect", self._open_further)

    def ask(self, pieces: Sequence[Piece], window_bytes: float, awaited: bool) -> None:
        in_use = self._connections[: self._width]
        # Several connections take short runs in turn, since peers below want the chunks in order.
        for run in runs(pieces, window_bytes / (1 if len(in_use) == 1 else 2 * RUNS_IN_WINDOW * len(in_use))):
            file = run[0].file.entry
            # This peer was chosen for one stripe. For others it may be waiting on us, so they must not block.
            blocking = run[0].stripe == self._stripe
            longest = self._run_bytes if self._run_bytes >= 2 * file.chunk_bytes else 0
            self._chunk_bytes = file.chunk_bytes
            for part in [run] if blocking else [[piece] for piece in run]:
                request = ChunkRequest(file.digest, part[0].chunk, len(part), awaited, blocking, longest)
                connection = min(in_use, key=PeerConnection.unanswered_pieces)
                connection.queue(request, self.mover.new_job(part, may_lack=not blocking))
        for connection in self._connections[:]:
            if awaited:
                connection.hurry()
            connection.stream.flush()

    def attend(self, tally: Received) -> None:
        for connection in (connections := self._connections[:]):
            connection.attend(tally)
        tally.starved_s /= len(connections)
        tally.busy_s /= len(connections)
        if (stream := connections[0].stream).round_trip_s:
            stream.bond.starved_s += tally.starved_s
        for connection in connections[self._width :]:
            if not connection.unanswered_pieces():
                self._drop(connection)

    def complain(self, piece: Piece) -> None:
        self._connections[0].stream.send([frame_of(Complaint(piece.file.entry.digest, piece.chunk))])

    def abort(self) -> None:
        for connection in self._connections[:]:
            connection.stream.abort()
        self.mover.wake()

    def close(self) -> None:
        with self._adding:
            self._width = 0
        for connection in self._connections[::-1]:
            self._drop(connection)
        self.mover.close()

    def _open_further(self) -> None:
        if self._context.further_connections.acquire(blocking=False):
            try:
                self._add(self._connect())
            except OSError:
                self._context.further_connections.release()

    def _add(self, connection: PeerConnection) -> None:
        try:
            with self._adding:
                if len(self._connections) >= self._width:
                    raise ConnectionAbortedError("it is no longer wanted")
                connection.intake = self.mover.start_intake(connection.stream.inflow)
                self._connections.append(connection)
        except OSError:
            connection.close()
            raise

    def _drop(self, connection: PeerConnection) -> None:
        connection.stream.abort()
        self.mover.stop_intake(connection.intake)
        connection.close()
        self._connections.remove(connection)
        if self._connections:
            self._context.further_connections.release()
