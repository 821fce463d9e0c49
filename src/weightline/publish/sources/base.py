"""What every source of files offers."""

import asyncio
import sys
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import AsyncGenerator, Sequence

from weightline.common.chunks import Buffer
from weightline.origin.layout import ObjectLink
from weightline.origin.tasks import in_parallel
from weightline.records.base import Data
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

_COMPRESSIONS = {
    "gzip",
    "x-gzip",
    "deflate",
    "br",
    "zstd",
    "compress",
    "x-compress",
    "bzip2",
    "xz",
    "lz4",
    "snappy",
}
_LARGEST_BATCH = 32
_COMPRESSED_SUFFIXES = (".gz", ".tgz", ".br", ".zst", ".z", ".bz2", ".xz", ".lz4", ".snappy")


class SourceFile(Data):
    path: str
    bytes: int
    token: str = ""
    """Changes when the file does. It says nothing of the bytes."""
    sha256: str | None = None
    """As the source states it. Bytes that are read must match."""
    problem: str | None = None
    """Why it cannot be published, which matters only if it is selected."""
    touched: int = 0
    """Moves with any write, even one that hides from `token`, but also with a new link or owner."""


class Source(ABC):
    """A set of files to publish. Each kind of source lists and reads them in its own way."""

    local = False
    """Reading a file twice costs less than uploading it needlessly."""
    folders: Sequence[str] = ()
    """The empty folders that the last call of `files` found."""
    within = ""
    """The folder of an image or a bucket that holds the files, with its last slash."""
    address = ""
    """Once it has been listed, a more lasting one than it was given by, if it has one."""

    @abstractmethod
    async def files(self) -> list[SourceFile]:
        """The files that the source has now."""

    @abstractmethod
    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        """Exactly that range, which is not empty, of the file as it was listed."""

    def stream(self, file: SourceFile, start: int, end: int) -> AsyncGenerator[Buffer] | None:
        """That range in one go, if reading it in several may cost more. None otherwise."""
        return None

    def local_path(self, file: SourceFile) -> str | None:
        """Where another program on this machine can open it."""
        return None

    async def list_outside(self, folder: str) -> list[str]:
        """The whole paths of the files in another folder of that image or bucket, if it may be listed."""
        return []

    async def read_outside(self, path: str) -> bytes | None:
        """One of those files, or None if only its name can be had."""
        return None

    async def read_whole(self, files: Sequence[SourceFile], most_bytes: int = sys.maxsize) -> list[Buffer]:
        """Of a larger file than `most_bytes`, the beginning."""

        async def whole(file: SourceFile) -> Buffer:
            return await self.read(file, 0, min(file.bytes, most_bytes)) if file.bytes else b""

        return await in_parallel(whole, files)

    def batches(self, files: Sequence[SourceFile]) -> list[Sequence[SourceFile]]:
        """For short reads. On a local disk, handing each to a thread would cost more than the read."""
        size = min(_LARGEST_BATCH, len(files) // _LARGEST_BATCH + 1) if self.local else 1
        return [files[start : start + size] for start in range(0, len(files), size)]

    async def parts(self, file: SourceFile, part_bytes: int, ahead: int) -> AsyncGenerator[Buffer]:
        """The file in order, every part but the last of `part_bytes`, with `ahead` reads under way."""
        reads: deque[asyncio.Task[Buffer]] = deque()
        try:
            for start in range(0, file.bytes, part_bytes):
                reads.append(asyncio.create_task(self.read(file, start, min(start + part_bytes, file.bytes))))
                if len(reads) >= ahead:
                    yield await reads.popleft()
            while reads:
                yield await reads.popleft()
        finally:
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)

    async def unfinished(self, files: Sequence[SourceFile]) -> list[tuple[str, str]]:
        """Paths, and how each shows that the source is still being written. Call it before any read."""
        return []

    def vouches_for(self, file: SourceFile) -> bool:
        """Whether a stated digest or the next listing will show any change. If not, it is read twice."""
        return True

    async def fingerprint(self, file: SourceFile) -> str | None:
        """Recognises a file that was published before: probably if the source is local, else surely."""
        return None

    async def link(self, file: SourceFile) -> ObjectLink:
        """Where agents can read these very bytes for as long as their owner keeps them."""
        raise WeightlineError(Code.BAD_SOURCE, "--in-place needs an s3://, gs:// or az:// source")

    async def close(self) -> None:  # noqa: B027
        pass


def bad_file(path: str, problem: str) -> WeightlineError:
    return WeightlineError(Code.BAD_SOURCE, f"{shown(path)} {problem}")


def check_encoding(path: str, encoding: str | None) -> None:
    """Tools disagree on whether to decode such a file, unless its name says that it is compressed."""
    codings = {coding.strip() for coding in (encoding or "").lower().split(",")}
    if codings & _COMPRESSIONS and not path.lower().endswith(_COMPRESSED_SUFFIXES):
        raise bad_file(
            path,
            f"comes compressed (Content-Encoding: {encoding}), which no model server would undo; "
            "store it uncompressed, or download it and publish the file",
        )


def changed(path: str) -> WeightlineError:
    return bad_file(path, "changed while it was being published; publish again once it is complete")
