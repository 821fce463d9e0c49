"""A folder of symbolic links that lead somewhere only when this process says so, each time that one is read.

CSI has no call for a container's start. But a runtime must follow a volume's path to create a container, and
that path leads through here. So the runtime waits for our answer, and fails if this process has gone. The
container gets the folder that the link names, so none of its own reads come here.

It is a FUSE file system. This process must never follow one of the links, since it would wait for itself.
"""

import asyncio
import errno
import os
import re
import stat
import struct
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

from weightline.agent.kernel import check, libc

Lead = Callable[[str, int], Awaitable[Path]]
"""Takes a link's name and its reader's process, and returns where it leads. An OSError goes to the reader."""

_NAME = re.compile(rb"[0-9a-f]{16}\0")
"""Each such name is a link, and is its own inode's number, so nothing needs to be remembered."""
_ROOT = 1
_LOOKUP, _GETATTR, _READLINK, _STATFS, _INIT, _READDIR = 1, 3, 5, 17, 26, 28
_FORGET, _INTERRUPT, _BATCH_FORGET = 2, 36, 42
_REQUEST, _REPLY = struct.Struct("=IIQQ8xI4x"), struct.Struct("=IiQ")
_PROTOCOL = 7, 25
_PARALLEL_LOOKUPS = 1 << 18
"""Otherwise readers queue for a lock, where they cannot be killed while this process hangs."""
_MOST_REQUEST_BYTES, _PAGE = 128 * 1024, 4096
_READ_ONLY_NOSUID_NODEV_NOEXEC = 1 | 2 | 4 | 8
_MNT_DETACH = 2


def mount(folder: Path) -> int:
    """Replaces an earlier process's mount, and returns the descriptor for `serve`. Raises OSError.

    The mount outlasts the descriptor, and then fails every look at it.
    """
    unmount(folder)
    folder.mkdir(parents=True, exist_ok=True)
    device = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
    options = f"fd={device},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()},allow_other"
    flags = _READ_ONLY_NOSUID_NODEV_NOEXEC
    check("mount", libc.mount(b"weightline", bytes(folder), b"fuse.weightline", flags, options.encode()))
    return device


def unmount(folder: Path) -> None:
    while libc.umount2(bytes(folder), _MNT_DETACH) == 0:
        pass


async def serve(device: int, lead: Lead) -> None:
    """Fails once somebody has unmounted it."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    answers: WeakValueDictionary[int, asyncio.Task[None]] = WeakValueDictionary()
    loop.add_reader(device, readable.set)
    try:
        async with asyncio.TaskGroup() as tasks:
            while await readable.wait():
                readable.clear()
                try:
                    request = os.read(device, _MOST_REQUEST_BYTES)
                except BlockingIOError:  # Its reader was killed.
                    continue
                _, operation, number, inode, thread = _REQUEST.unpack_from(request)
                argument = request[_REQUEST.size :]
                if operation == _INTERRUPT:
                    # Without an answer the reader could not even die.
                    (number,) = struct.unpack("=Q", argument)
                    if (answer := answers.get(number)) and answer.cancel():
                        _reply(device, number, errno.EINTR)
                elif operation not in (_FORGET, _BATCH_FORGET):
                    body = partial(_body, operation, inode, thread, argument, lead)
                    answers[number] = tasks.create_task(_answer(device, number, body))
    finally:
        loop.remove_reader(device)
        os.close(device)


async def _answer(device: int, number: int, make_body: Callable[[], Awaitable[bytes]]) -> None:
    try:
        error, body = 0, await make_body()
    except OSError as refusal:
        error, body = refusal.errno or errno.EIO, b""
    _reply(device, number, error, body)


def _reply(device: int, number: int, error: int, body: bytes = b"") -> None:
    with suppress(FileNotFoundError):
        os.write(device, _REPLY.pack(_REPLY.size + len(body), -error, number) + body)


async def _body(operation: int, inode: int, thread: int, argument: bytes, lead: Lead) -> bytes:
    """The layouts are those of <linux/fuse.h>. Every time of validity is zero, so nothing is cached."""
    if operation == _READLINK:
        return bytes(await lead(f"{inode:016x}", _process_of(thread)))
    if operation == _LOOKUP:
        if not _NAME.fullmatch(argument) or (link := int(argument[:-1], 16)) <= _ROOT:
            raise OSError(errno.ENOENT, "no such link")
        return struct.pack("=Q32x", link) + _attributes(link)
    if operation == _GETATTR:
        return bytes(16) + _attributes(inode)
    if operation == _INIT:
        return struct.pack("=II4xI4xI40x", *_PROTOCOL, _PARALLEL_LOOKUPS, _PAGE)
    if operation == _STATFS:
        return struct.pack("=40xIII28x", _PAGE, 255, _PAGE)
    if operation == _READDIR:
        return b""
    raise OSError(errno.ENOSYS, "not implemented")


def _process_of(thread: int) -> int:
    with suppress(OSError):
        return int(Path(f"/proc/{thread}/status").read_bytes().partition(b"\nTgid:")[2].split()[0])
    return 0


def _attributes(inode: int) -> bytes:
    mode = stat.S_IFDIR | 0o555 if inode == _ROOT else stat.S_IFLNK | 0o777
    return struct.pack("=Q52xIIII12x", inode, mode, 1, os.getuid(), os.getgid())
