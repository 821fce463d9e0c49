"""Files that were split into pieces, which `cat` joins. Only the first piece has a header."""

import re
import string
from collections.abc import Container, Iterator, Sequence

from weightline.publish.sources.base import Source, SourceFile

_FIRST_COUNTER = re.compile(r"(?<!\d)\d*[01](?!\d)|a+$|A+$")
"""As in model.gguf.part1of3, model.gguf.001 and model.gguf-split-a."""
_ALPHABETS = (string.digits + "abcdef", string.digits, string.ascii_lowercase, string.ascii_uppercase)


def series_from(first: str, paths: Container[str]) -> Iterator[list[str]]:
    """Each way in which `paths` go on from this one. A name may have several numbers."""
    for found in _FIRST_COUNTER.finditer(first, first.rfind("/") + 1):
        before, after, counters = first[: found.start()], first[found.end() :], [found[0]]
        while later := [each for each in _successors(counters[-1]) if before + each + after in paths]:
            counters.append(later[0])
        if len(counters) > 1:
            yield [before + counter + after for counter in counters]


def _successors(counter: str) -> Iterator[str]:
    for alphabet in _ALPHABETS:
        if set(counter) <= set(alphabet):
            stem = counter.rstrip(alphabet[-1])
            raised = stem[:-1] + alphabet[alphabet.index(stem[-1]) + 1 if stem else 1]
            yield (following := raised + alphabet[0] * (len(counter) - len(stem)))
            if following.startswith(alphabet[-1]):
                # GNU split goes from yz to zaaa, and from 89 to 9000.
                yield following + alphabet[0] * 2


async def read_joined(source: Source, pieces: Sequence[SourceFile], start: int, end: int) -> bytes:
    """That range of the file that the pieces make."""
    blocks = []
    for piece in pieces:
        if (low := max(0, start)) < (high := min(end, piece.bytes)):
            blocks.append(await source.read(piece, low, high))
        start, end = start - piece.bytes, end - piece.bytes
    return b"".join(blocks)
