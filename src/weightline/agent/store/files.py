"""Single operations on the store's files. They block, and none follows a symbolic link."""

import errno
import mmap
import os
import re
import stat
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import takewhile
from typing import BinaryIO

from weightline.agent import kernel
from weightline.agent.trees import open_up, remove, walk
from weightline.common.chunks import digest_of, hash_chunks
from weightline.common.files import sync, unless_moved
from weightline.policy.agent.events import Stamp
from weightline.records.manifests import FileEntry

FOLDER_MODE = 0o755
_PROGRAM_MARKS = (b"#!", b"\x7fELF")
_COPY_BYTES = 16 * 1024 * 1024


def open_file(path: str, flags: int = os.O_RDONLY) -> BinaryIO:
    """Opens a file without waiting for a pipe or a lease, and without following a link."""
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o644)
    try:
        return open(descriptor, "rb" if flags == os.O_RDONLY else "r+b", buffering=0)
    except OSError:
        os.close(descriptor)
        raise


def open_first(paths: Iterable[str]) -> BinaryIO:
    *earlier, last = paths
    for path in earlier:
        with unless_moved():
            return open_file(path)
    return open_file(last)


def status_of(path: str) -> os.stat_result | None:
    try:
        return os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None


def stamp_of(status: os.stat_result) -> Stamp:
    return Stamp(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_nlink)


def rename(existing: str, path: str) -> None:
    """Renames a path. Unlike os.rename, it lets a folder replace a symbolic link.

    A link to that folder then leads to itself for an instant, so the old path gives ELOOP and not ENOENT.
    """
    try:
        os.rename(existing, path)
    except NotADirectoryError:
        if not os.path.islink(path):
            raise
        if kernel.exchange(existing, path):
            os.unlink(existing)
        else:
            os.unlink(path)
            os.rename(existing, path)


def move_files(existing: str, folder: str) -> None:
    """An overlay renames the files of its lower layer, by copying them, but not the folders."""
    there = status_of(existing)
    if there and stat.S_ISDIR(there.st_mode):
        made = [folder]
        make_folder(folder)
        for path, status in list(walk(existing)):
            if stat.S_ISDIR(status.st_mode):
                made.append(f"{folder}/{path}")
                make_folder(made[-1])
            elif stat.S_ISREG(status.st_mode):
                open_up(os.path.dirname(f"{existing}/{path}"))
                remove(f"{folder}/{path}")
                os.rename(f"{existing}/{path}", f"{folder}/{path}")
        for each in (*made, os.path.dirname(folder)):
            sync(each)
    remove(existing)


def make_folder(path: str) -> None:
    status = status_of(path)
    if status is None or not stat.S_ISDIR(status.st_mode):
        remove(path)
        os.mkdir(path)
    os.chmod(path, FOLDER_MODE)


def prune(folder: str, files: frozenset[str], folders: frozenset[str]) -> None:
    there = status_of(folder)
    if there is None or not stat.S_ISDIR(there.st_mode):
        remove(folder)
        return
    parents = set()
    for path, status in list(walk(folder)):
        mode = status.st_mode
        if not ((stat.S_ISREG(mode) and path in files) or (stat.S_ISDIR(mode) and path in folders)):
            remove(f"{folder}/{path}")
            parents.add(os.path.dirname(f"{folder}/{path}"))
    for parent in filter(status_of, parents):
        sync(parent)


def remove_spare(path: str, twin: str, entry: FileEntry) -> None:
    own, other = status_of(path), status_of(twin)
    if not own:
        return
    if not (own.st_size < entry.bytes or (other and os.path.samestat(own, other)) or is_right(twin, entry)):
        raise FileExistsError(errno.EEXIST, "the file that was to replace it is damaged", path)
    os.unlink(path)
    sync(os.path.dirname(path))


def is_right(path: str, entry: FileEntry, go_on: Callable[[int], bool] = bool) -> bool:
    """A file that cannot be read is not. `go_on` is told of each piece, and can stop it."""
    with suppress(OSError), open_file(path) as file:
        chunks = takewhile(lambda chunk: go_on(len(chunk)), iter(lambda: file.read(entry.chunk_bytes), b""))
        is_whole = os.fstat(file.fileno()).st_size == entry.bytes
        return (
            is_whole
            and digest_of(b"".join(hash_chunks(c, entry.chunk_bytes) for c in chunks)) == entry.digest
        )
    return False


def own_file(path: str, most_bytes: int, before_copying: Callable[[], None]) -> None:
    """Leaves a file with one link. One that had more is copied, since a server may be reading it."""
    status = status_of(path)
    if status and status.st_nlink > 1:
        before_copying()
        _replace_with_copy(path, most_bytes)
    elif status is None:
        open_file(path, os.O_RDWR | os.O_CREAT).close()
    else:
        os.chmod(path, stat.S_IMODE(status.st_mode) | stat.S_IRUSR | stat.S_IWUSR)
        if status.st_size > most_bytes:
            os.truncate(path, most_bytes)


def _replace_with_copy(path: str, most_bytes: int) -> None:
    """The link stays until the copy is on the disk, since the other links may be evicted at any time.

    What a kill leaves of the copy is pruned by the next try.
    """
    folder = os.path.dirname(path)
    unfinished = f"{folder}/.{os.urandom(8).hex()}"
    try:
        with open_file(path) as shared, open_file(unfinished, os.O_RDWR | os.O_CREAT | os.O_EXCL) as own:
            copy_bytes(shared, own, most_bytes)
            os.fsync(own.fileno())
        os.rename(unfinished, path)
    except OSError:
        with suppress(OSError):
            os.unlink(unfinished)
        raise
    # Or a loss of power could bring the link back after the file's space has been reused.
    sync(folder)


def copy_bytes(source: BinaryIO, target: BinaryIO, size: int, go_on: Callable[[int], bool] = bool) -> None:
    """Copies up to `size` bytes. `go_on` is told of each piece, and can stop it."""
    while size > 0:
        sent = os.sendfile(target.fileno(), source.fileno(), None, min(size, _COPY_BYTES))
        if not sent or not go_on(sent):
            return
        size -= sent


def settle_mode(descriptor: int) -> None:
    """Sets a file's mode from its bytes: all may read it, and run it if it is a script or a program."""
    mode = 0o755 if os.pread(descriptor, 4, 0).startswith(_PROGRAM_MARKS) else 0o644
    if stat.S_IMODE(os.fstat(descriptor).st_mode) != mode:
        # Some file systems have no modes, and a read-only one can still serve its copies.
        with suppress(OSError):
            os.fchmod(descriptor, mode)


def save_record(path: str, content: bytes) -> None:
    """A right one is left alone, since peers may be reading it, and a crash could leave it empty."""
    with suppress(OSError), open(path, "rb") as file:
        if file.read() == content:
            return
    with open(path, "wb") as file:
        file.write(content)


def uncache(path: str) -> None:
    """Sound pages in the cache would hide from a repair what has rotted beneath them.

    It opens the file as a writer, and so waits until an earlier agent's mapper has unlocked its pages.
    Pages that another program maps cannot be dropped, so those are written again. Raises OSError.
    """
    try:
        descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW)
    except FileNotFoundError:
        return  # It has no pages.
    with open(descriptor, "r+b", buffering=0) as file:
        # A write that failed earlier must not fail the repair too. Its pages go now.
        with suppress(OSError):
            kernel.check_write_back(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        size = 0 if kernel.is_on_tmpfs(file.fileno()) else os.fstat(file.fileno()).st_size
        for start in range(0, size, _COPY_BYTES):
            pages = kernel.cached_pages(file.fileno(), start, min(_COPY_BYTES, size - start))
            for run in re.finditer(b"\1+", pages):
                at = file.seek(start + run.start() * mmap.PAGESIZE)
                content = os.pread(file.fileno(), len(run[0]) * mmap.PAGESIZE, at)
                while content:
                    content = content[file.write(content) :]
