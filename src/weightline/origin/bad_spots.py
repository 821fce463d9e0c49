"""Objects that the own origin's disk has failed to read."""

import errno
import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager

from weightline.origin import layout

DISK_ERRORS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA)
_MENDED_BY_AN_UPLOAD = (f"{layout.DATA}/", f"{layout.FILES}/")

log = logging.getLogger(__name__)


class BadSpots:
    """A read fails after the reply's head has gone out, which looks like an outage to the reader.

    So the spot is remembered, and the object counts as lost for as long as it cannot be read.
    """

    def __init__(self) -> None:
        self._spots: dict[str, tuple[int, int]] = {}
        """By key: an offset and a length."""

    @contextmanager
    def watching(self, key: str, offset: int, length: int) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno in DISK_ERRORS:
                log.error("the disk cannot read %s near byte %d: %s", key, offset, error.strerror)
                if key.startswith(_MENDED_BY_AN_UPLOAD):
                    self._spots[key] = offset, length
            raise

    def is_unreadable(self, key: str, descriptor: int) -> bool:
        if (spot := self._spots.get(key)) is None:
            return False
        offset, end = spot[0], sum(spot)
        try:
            while offset < end and (read := len(os.pread(descriptor, end - offset, offset))):
                offset += read
        except OSError:
            return True
        self._spots.pop(key, None)
        return False
