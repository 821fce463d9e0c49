"""Checking the pieces that a gateway passes on without storing them."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass

from blake3 import blake3
from msgspec.structs import replace

from weightline.common.chunks import HASH_BYTES, Buffer, digest_of
from weightline.records.manifests import FileEntry
from weightline.transfer.codec import FloatCodec
from weightline.transfer.frames import Frame, Kind, ProtocolError
from weightline.transfer.native import Room
from weightline.transfer.wire import CHUNK_LIST, ChunkRequest


@dataclass
class _Asked:
    request: ChunkRequest
    is_own: bool
    """The gateway asked for itself, so the visitor expects no answer."""
    answered: int = 0


class WrongChunk(Exception):
    """Its arguments are the file and the chunk."""


class Checkpoint:
    """Sees one visit's requests and answers, in order. Raises ProtocolError."""

    def __init__(self, files: Mapping[str, FileEntry]) -> None:
        self.most_bytes = 0
        """No answer so far asked for is longer."""
        self._files = files
        self._asked: deque[_Asked] = deque()
        self._chunk_lists: dict[str, bytes] = {}
        self._lists_promised: set[str] = set()
        """The files whose lists were asked for in a way that cannot be refused."""
        self._codec, self._room = FloatCodec(), Room()

    @property
    def awaits_answers(self) -> bool:
        return bool(self._asked)

    def requests_for(self, request: ChunkRequest) -> list[ChunkRequest]:
        """What to ask the source: the visitor's request, after one for the hashes if they are not known."""
        file = self._files[request.digest]
        chunks = -(-file.bytes // file.chunk_bytes)
        if request.first < CHUNK_LIST or request.first + request.count > chunks:
            raise ProtocolError("there is no such piece")
        if request.count <= 0:
            return [replace(request, count=0)] if request.awaited and self._asked else []
        self.most_bytes = max(self.most_bytes, file.chunk_bytes, chunks * HASH_BYTES)
        asked = [_Asked(request, is_own=False)]
        will_have_list = file.digest in self._chunk_lists or file.digest in self._lists_promised
        if not will_have_list and request.first != CHUNK_LIST:
            asked.insert(0, _Asked(replace(request, first=CHUNK_LIST, count=1), is_own=True))
        if request.blocking:
            self._lists_promised.add(file.digest)
        self._asked += asked
        return [each.request for each in asked]

    def cleared(self, frame: Frame, can_ask_again: bool = False) -> Frame | None:
        """What the visitor gets for the source's next frame.

        A wrong piece goes without its bytes. That fails the visitor's check too, so the visitor leaves this
        source and complains to it, as it would with no gateway between them. If the gateway can ask
        again, a wrong chunk raises WrongChunk instead, and is still awaited.
        """
        if frame.kind == Kind.MESSAGE:
            return frame
        if not self._asked:
            raise ProtocolError("it answered more than was asked")
        asked = self._asked[0]
        file, index = self._files[asked.request.digest], asked.request.first + asked.answered
        lacks_hashes = index != CHUNK_LIST and file.digest not in self._chunk_lists
        if frame.kind == Kind.NOT_AVAILABLE or (lacks_hashes and not asked.request.blocking):
            frame = Frame(Kind.NOT_AVAILABLE, b"", frame.starved_s)
        elif lacks_hashes or not self._matches(file, index, frame.body):
            if can_ask_again and not (lacks_hashes or index == CHUNK_LIST):
                raise WrongChunk(file, index)
            frame = Frame(Kind.PIECE, b"", frame.starved_s)
        elif index == CHUNK_LIST:
            self._chunk_lists[file.digest] = bytes(frame.body)
        asked.answered += 1
        if asked.answered == asked.request.count:
            self._asked.popleft()
        return None if asked.is_own else frame

    def _matches(self, file: FileEntry, index: int, body: Buffer) -> bool:
        if index == CHUNK_LIST:
            return digest_of(body) == file.digest
        if len(body) < (size := min(file.chunk_bytes, file.bytes - index * file.chunk_bytes)):
            try:
                self._codec.unpack(body, plain := self._room.reserve(size))
            except ValueError:
                return False
            body = plain
        return self._chunk_lists[file.digest].startswith(blake3(body).digest(), index * HASH_BYTES)
