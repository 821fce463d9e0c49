"""Keeping transfers going when the process is short of file descriptors."""

import errno
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

RETRY_S = 0.1


def is_shortage(error: OSError) -> bool:
    """Whether this machine has run out of something that comes back. No file or peer is at fault."""
    return error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN)


class SpareDescriptor:
    """One descriptor held back for files, so that connections cannot take them all."""

    def __init__(self) -> None:
        self._descriptor: int | None = None
        self._lock = threading.Lock()

    def reserve(self) -> None:
        if self._descriptor is None:
            with suppress(OSError):
                self._descriptor = os.open(os.devnull, os.O_RDONLY)

    def run(self, work: Callable[[], T]) -> T:
        """`work` opens one file and closes it. It is repeated with the spare if it finds no descriptor."""
        try:
            return work()
        except OSError as error:
            if not is_shortage(error):
                raise
        with self._lock:
            if self._descriptor is not None:
                os.close(self._descriptor)
                self._descriptor = None
            try:
                return work()
            finally:
                self.reserve()


SPARE = SpareDescriptor()
"""The limit on descriptors is the process's, so it has one spare."""
