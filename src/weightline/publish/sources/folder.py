"""A folder, or one file, on this machine."""

import asyncio
import os
import posixpath
import stat
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from weightline.common.chunks import Buffer
from weightline.common.files import full_path
from weightline.publish.formats import WEIGHTS
from weightline.publish.leftovers import FOLDER_OF_PARTS
from weightline.publish.selection import Selection
from weightline.publish.sources import hub_downloads
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed
from weightline.publish.sources.buffers import Buffers
from weightline.publish.sources.writers import Writers
from weightline.records.reasons import Code, WeightlineError

_BOOKKEEPING = ("/.git", "/.cache/huggingface")
"""Never part of a model. A clone's .git holds every weight again, and may hold a token."""
_STAMP_STEP_S = 2.0
"""A write that follows another within this long may leave the time stamps as they are."""
_FORK_S = 0.2
"""A child process has its parent's open files until it runs its own program."""
_SAMPLES = 4
_SAMPLE_BYTES = 4096


class Folder(Source):
    """A source on the local file system."""

    local = True

    def __init__(self, path: str, selection: Selection) -> None:
        given = Path(os.path.expanduser(path))
        if not path or not os.path.exists(given):
            raise bad_file(path, "is not a folder or file that exists; for a hub's model write hf://ORG/REPO")
        if _is_hub_cache(given.resolve()):
            raise bad_file(
                path, "is a Hugging Face cache, not one model; give one of the folders under snapshots/"
            )
        self.address = full_path(path)
        self._only = None if given.is_dir() else given.name
        self._root = str(given.parent if self._only else given)
        self._selection = selection
        self._listed: list[SourceFile] = []
        self._watched: set[str] = set()
        self._noted: set[str] = set()
        self._buffers = Buffers()

    async def files(self) -> list[SourceFile]:
        self.folders: list[str] = []
        self._listed = await asyncio.to_thread(lambda: list(self._visit(self._only or "", ())))
        return self._listed

    async def unfinished(self, files: Sequence[SourceFile]) -> list[tuple[str, str]]:
        return await asyncio.to_thread(lambda: [*self._downloads(), *self._open_for_writing(files)])

    def vouches_for(self, file: SourceFile) -> bool:
        return f"{self._root}/{file.path}" in self._watched

    def _downloads(self) -> Iterable[tuple[str, str]]:
        root, paths = Path(self._root).resolve(), [file.path for file in self._listed]
        wants = self._selection.wants
        found = () if self._only else hub_downloads.unfinished(root, paths, wants, self._noted)
        return ((os.path.relpath(path, root), problem) for path, problem in found)

    def local_path(self, file: SourceFile) -> str:
        return os.path.join(os.getcwd(), self._root, file.path)

    def _open_for_writing(self, files: Sequence[SourceFile]) -> Iterable[tuple[str, str]]:
        # rsync writes to a hidden name, such as .model.safetensors.Xy12Ab.
        hidden = (
            file
            for file in self._listed
            if self._selection.hidden_at(file.path) == file.path
            and posixpath.splitext(file.path)[0].endswith(WEIGHTS)
            and not self._selection.excludes(file.path)
        )
        paths = {f"{self._root}/{file.path}": file.path for file in (*files, *hidden)}
        writers, settled_before = Writers(), time.time() - _STAMP_STEP_S
        busy, watched = writers.survey(paths)
        with suppress(OSError):
            self._watched = {path for path in watched if os.stat(path).st_ctime < settled_before}
        if busy:
            time.sleep(_FORK_S)
            busy, _ = writers.survey(busy)
        return ((paths[path], "is open for writing, so it may not be finished") for path in sorted(busy))

    def _visit(self, path: str, ancestors: tuple[tuple[int, int], ...]) -> Iterator[SourceFile]:
        """Lists one entry of the folder. It follows links, since a Hugging Face snapshot holds only links."""
        full = f"{self._root}/{path}"
        try:
            status = os.stat(full)
            if stat.S_ISREG(status.st_mode):
                # A program can set the date of modification back, as `cp -a` does, but not that of change.
                yield SourceFile(path, status.st_size, _token_of(status), touched=status.st_ctime_ns)
            elif not stat.S_ISDIR(status.st_mode):
                yield SourceFile(path, 0, problem="is not a regular file; remove or exclude it")
            elif (identity := (status.st_dev, status.st_ino)) in ancestors:
                yield SourceFile(path, 0, problem="is a link to a folder that holds it; remove or exclude it")
            elif self._selection.hides_folder(path) and not (
                _holds_only_bookkeeping(full) or FOLDER_OF_PARTS.match(f"{path}/")
            ):
                # It stands for all that it holds, which may be unreadable, or a whole virtual environment.
                yield SourceFile(f"{path}/", 0)
            else:
                names = os.listdir(full)
                if path and not names:
                    self.folders.append(path)
                if ".cache" in names:
                    self._noted.add(path)
                for name in names:
                    inner = f"{path}/{name}" if path else name
                    if not f"/{inner}".endswith(_BOOKKEEPING):
                        yield from self._visit(inner, (*ancestors, identity))
        except OSError as error:
            if os.path.isdir(full) and not (path and self._selection.excludes(path)):
                # It may hold files that are wanted, whatever its own name.
                raise WeightlineError(Code.BAD_SOURCE, f"cannot list {full!r}: {error.strerror}") from None
            if os.path.islink(full):
                yield SourceFile(path, 0, problem=f"is a broken link to {os.readlink(full)!r}")
            else:
                yield SourceFile(path, 0, problem=f"cannot be read: {error.strerror}")

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        return await asyncio.to_thread(self._read, file, start, end)

    async def read_whole(self, files: Sequence[SourceFile], most_bytes: int = sys.maxsize) -> list[Buffer]:
        return await asyncio.to_thread(
            lambda: [self._read(file, 0, min(file.bytes, most_bytes)) for file in files]
        )

    async def fingerprint(self, file: SourceFile) -> str:
        """A hash of samples from all through the file.

        The head would not do, since fine-tunes of one model have the same size and the same header.
        """
        ends = [file.bytes * (n + 1) // _SAMPLES for n in range(_SAMPLES)]
        samples = await asyncio.to_thread(lambda: [self._read(file, e - _SAMPLE_BYTES, e) for e in ends])
        return f"samples {file.bytes} {blake3(b''.join(samples)).hexdigest()}"

    def _read(self, file: SourceFile, start: int, end: int) -> Buffer:
        data = self._buffers.take(end - start)
        try:
            with open(f"{self._root}/{file.path}", "rb", buffering=0) as opened:
                count = os.preadv(opened.fileno(), [data], start)
                require_same(file, os.fstat(opened.fileno()))
        except OSError as error:
            raise bad_file(file.path, f"cannot be read: {error.strerror}") from None
        if count != end - start:
            raise changed(file.path)
        return data


def require_same(listed: SourceFile, found: os.stat_result) -> None:
    """A link or a folder on its path may lead elsewhere for a while, which no later listing would show."""
    if _token_of(found) != listed.token:
        raise changed(listed.path)


def _token_of(status: os.stat_result) -> str:
    return f"{status.st_ino}-{status.st_mtime_ns}"


def _is_hub_cache(folder: Path) -> bool:
    """Whether this is a model's folder in Hugging Face's cache, or its blobs or snapshots.

    The cache's root does not count, since a server can use it as it is.
    """
    model = folder.parent if folder.name in ("blobs", "snapshots") else folder
    return model.name.startswith("models--") and os.path.isdir(model / "snapshots")


def _holds_only_bookkeeping(folder: str) -> bool:
    """Whether this is the `.cache` that `hf download --local-dir` leaves.

    It is not worth a warning, since no pattern could take it.
    """
    try:
        return folder.endswith("/.cache") and os.listdir(folder) == ["huggingface"]
    except OSError:
        return False
