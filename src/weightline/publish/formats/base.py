"""What the readers of all formats share."""

import io
import re
from collections.abc import Callable
from typing import NamedTuple

from weightline.common.chunks import Buffer
from weightline.records.base import Data

_FIRST_BLOCK_BYTES = 64 * 1024
_LARGEST_BLOCK_BYTES = 4 * 1024 * 1024
ERROR_PAGE = re.compile(
    rb'(\xef\xbb\xbf)?\s*(<!doctype html|<html|(<\?xml[^>]*>\s*)?<error>|\{\s*"errors?"\s*:'
    rb"|(404:? |entry |repository )?not found|invalid (username|credentials)|access to model )",
    re.IGNORECASE,
)
"""What a failed download leaves under the file's name."""
FAILURE = re.compile(
    rb"\b([45]\d\d|error|forbidden|unauthori[sz]ed|denied|upstream|gateway|unavailable|expired"
    rb"|time(d )?out|too many|limit|invalid|failed|not (found|allowed)|redirect\w*|moved|try again)\b",
    re.IGNORECASE,
)
"""Words of a server's refusal."""
SHORT_TEXT = "is a short text, such as a server's error, and not weights"
NO_VALUES = "holds no values, as when sharded weights were saved without being gathered"

Consumer = Callable[[Buffer], bool]
"""Takes a block, and says whether it wants more."""


class BrokenFile(Exception):
    """The message completes a sentence that begins with the file's path."""


class Tensor(NamedTuple):
    """Where one lies in its file."""

    name: str
    start: int
    end: int


class Contents(Data):
    """What a file's header says about the rest of the model."""

    tensors: frozenset[str] | None = None
    """The tensors' names, if the format lists them."""
    needs: dict[str, int] = {}
    """Other files, relative to this one's folder, and the least size of each."""
    part: tuple[int, int] | None = None
    """Its number, from 0, and the number of parts, if the model is split."""
    doubt: str | None = None
    """What is wrong with it, if that could be meant, or if its name does not say that it is weights."""
    is_checked: bool = True
    """False if it is in no known format."""
    is_text: bool = False
    """True if it is a short text, under a name that calls for a header."""
    has_values: bool = True
    """False if its header shows that it has no values, or that most of its weights are empty."""


class Reader(io.RawIOBase):
    """A seekable file on top of ranged reads, which grow while it is read in order."""

    def __init__(
        self,
        size: int,
        head: bytes,
        fetch: Callable[[int, int], Buffer],
        stream: Callable[[int, int, Consumer], bool] = lambda *_: False,
    ) -> None:
        """`stream` does the work of `scan` if it can do better, and says whether it did."""
        self.size = size
        self._fetch, self._stream = fetch, stream
        self._at = 0
        self._block, self._block_at = head, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._at = max(0, offset + (0, self._at, self.size)[whence])
        return self._at

    def read(self, size: int = -1) -> bytes:
        end = self.size if size < 0 else min(self.size, self._at + size)
        if end <= self._at:
            return b""
        block_end = self._block_at + len(self._block)
        if self._at < self._block_at or end > block_end:
            in_order = self._block_at <= self._at <= block_end
            ahead = min(_LARGEST_BLOCK_BYTES, 2 * len(self._block)) if in_order else 0
            stop = min(self.size, max(end, self._at + max(ahead, _FIRST_BLOCK_BYTES)))
            self._block, self._block_at = bytes(self._fetch(self._at, stop)), self._at
        data = self._block[self._at - self._block_at : end - self._block_at]
        self._at = end
        return data

    def take(self, size: int) -> bytes:
        """Exactly that many bytes of a header."""
        self._expect(size)
        return self.read(size)

    def skip(self, size: int) -> None:
        self._expect(size)
        self._at += size

    def check_reaches(self, end: int) -> None:
        if self.size < end:
            raise BrokenFile(f"is cut short: it has {self.size} bytes, and its header says {end}")

    def scan(self, start: int, end: int, consume: Consumer) -> None:
        """Gives a range to a consumer, in order."""
        if self._stream(start, end, consume):
            return
        for at in range(start, end, _LARGEST_BLOCK_BYTES):
            if not consume(self._fetch(at, min(end, at + _LARGEST_BLOCK_BYTES))):
                return

    def _expect(self, size: int) -> None:
        if self._at + size > self.size:
            raise BrokenFile("is cut short inside its header")
