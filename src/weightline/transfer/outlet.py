"""The native loop that sends a request's chunks. outlet.h describes the fields."""

import time
from functools import partial

from weightline.common.chunks import HASH_BYTES
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import SPARE, is_shortage
from weightline.transfer.files import StoredFile
from weightline.transfer.frames import ENCODINGS, PLAIN
from weightline.transfer.native import Room, Shared, check, fastest, fields, library
from weightline.transfer.pump import Flow
from weightline.transfer.wire import KEEPALIVE_S, Hello


class Outlet(Shared):
    """The sending end of one connection, for one thread. It must be closed."""

    _fields_ = [
        *fields("exchange link cores flow other_end instructions accepted names_encodings scratch sent_at"),
        *fields("index", "quiet_s quiet_until starved_s paid_s"),
    ]
    whole = "Outlet"
    index: int
    sent_at: int
    quiet_until: float
    starved_s: float

    def __init__(self, context: TransferContext, flow: Flow) -> None:
        shared = context.served.exchange.address, context.outbound.address, context.cores.cap.address
        super().__init__(*shared, flow.address)
        self.instructions, self.quiet_s, self.paid_s = fastest(), KEEPALIVE_S, time.thread_time()
        self._context, self._flow, self._scratch = context, flow, Room()
        self.greet(Hello(""))
        library(keep_gil=True).outlet_open(self.address)

    def greet(self, hello: Hello) -> None:
        both = {PLAIN, *hello.encodings} & {*self._context.encodings}
        self.accepted = sum(1 << number for number, name in enumerate(ENCODINGS) if name in both)
        self.names_encodings = bool(hello.encodings)
        self.other_end = self._context.outbound.other_end(hello.rack)

    def follow(self, digest: bytes) -> None:
        library(keep_gil=True).outlet_follow(self.address, digest)

    def wait(self) -> None:
        library().outlet_wait(self.address)

    def send(self, file: StoredFile, end: int) -> bool:
        """Returns whether a cap has kept it quiet for too long. Raises OSError for the file."""
        self._flow.make_room(file.entry.chunk_bytes)
        self._scratch.reserve(file.entry.chunk_bytes)
        self.scratch = self._scratch.address
        try:
            return self._send(file, end)
        except OSError as error:
            if not is_shortage(error):
                raise
        return SPARE.run(lambda: self._send(file, self.index + 1))

    def shrink(self) -> None:
        """Keeps only the unsent bytes, so that a peer which has stopped reading holds little."""
        self.follow(bytes(HASH_BYTES))
        self._scratch.forget(len(self._scratch.view))
        self._flow.forget_sent()

    def close(self) -> None:
        library().outlet_close(self.address)

    def _send(self, file: StoredFile, end: int) -> bool:
        send = partial(library().outlet_send, self.address, file.native.address)
        return bool(file.read_with(lambda place: check(send(place.address, end))))
