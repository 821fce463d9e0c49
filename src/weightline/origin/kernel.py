"""The system calls of the own origin that Python lacks."""

import ctypes
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_READ_BYTES = 256 * 1024
_LENGTH_AT, _NAME_AT = 16, 19
"""In a `struct dirent64`."""
_libc = ctypes.CDLL(None, use_errno=True)


def names_in(folder: str, prefix: str = "") -> Iterator[str]:
    """`os.listdir` takes a turn at the interpreter lock for each name, which is slow under load."""
    entries, wanted, position = bytearray(_READ_BYTES), os.fsencode(prefix), ctypes.c_int64()
    into, lengths = (ctypes.c_char * _READ_BYTES).from_buffer(entries), memoryview(entries).cast("H")
    encoding = sys.getfilesystemencoding(), sys.getfilesystemencodeerrors()
    with _opened(folder) as descriptor:
        while end := _checked(_libc.getdirentries64(descriptor, into, _READ_BYTES, ctypes.byref(position))):
            at = 0 if entries.find(wanted, 0, end) >= 0 else end
            while at < end:
                if entries.startswith(wanted, start := at + _NAME_AT):
                    name = entries[start : entries.index(0, start)].decode(*encoding)
                    if name not in (".", ".."):
                        yield name
                at += lengths[(at + _LENGTH_AT) // 2]


def sync_file_system(folder: Path) -> None:
    with _opened(folder) as descriptor:
        _checked(_libc.syncfs(descriptor))


@contextmanager
def _opened(folder: Path | str) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result
