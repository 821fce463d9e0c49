"""Uploads in parts. Each part goes straight to its place in one file, so finishing copies nothing."""

import os
import threading
import time
from http import HTTPStatus

from weightline.origin.disk import Draft, ObjectFiles
from weightline.origin.http_server import Refusal

_ABANDONED_S, _FAILED_S = 3600.0, 30.0
"""A part that has failed is sent again within seconds, and an upload that fails may have filled the disk."""
_FIRST_PART_S = 60.0


class MultipartUpload:
    """One upload in parts. Every part but the last has the size of the first."""

    def __init__(self, key: str, draft: Draft) -> None:
        self.key = key
        self.draft = draft
        self._used_at = time.monotonic()
        self._unwritten: set[int] = set()
        """The offsets at which a write has failed, and none has succeeded since."""
        self.sizes: dict[int, int] = {}
        self._stride = 0
        self._begun = threading.Event()
        self.closed = False

    @property
    def ends_at(self) -> float:
        return self._used_at + (_FAILED_S if self._unwritten else _ABANDONED_S)

    def offset_of(self, number: int, size: int) -> int:
        self._used_at = time.monotonic()
        if number == 1 and not self._begun.is_set():
            self._stride = size
            self._begun.set()
        if not self._begun.wait(_FIRST_PART_S):
            raise Refusal(HTTPStatus.BAD_REQUEST, "send the first part first")
        if number < 1 or size > self._stride:
            raise Refusal(HTTPStatus.BAD_REQUEST, "every part but the last must have the size of the first")
        return (number - 1) * self._stride

    def write(self, offset: int, block: memoryview) -> None:
        """Writes a block, unless the upload has ended.

        A part that was given up and sent again may still be arriving then.
        """
        if self.closed:
            raise Refusal(HTTPStatus.NOT_FOUND, "the upload has ended")
        try:
            self.draft.write(offset, block)
        except OSError:
            self._unwritten.add(offset)
            raise
        finally:
            self._used_at = time.monotonic()
        self._unwritten -= {at for at in tuple(self._unwritten) if offset <= at < offset + len(block)}

    def close(self, parts: int) -> None:
        numbers = range(1, parts + 1)
        if self.sizes.keys() != set(numbers) or any(self.sizes[n] != self._stride for n in numbers[:-1]):
            raise Refusal(HTTPStatus.BAD_REQUEST, "a part is missing or short")
        self.closed = True


class MultipartUploads:
    """The uploads that are open, by id."""

    def __init__(self, disk: ObjectFiles) -> None:
        self._disk = disk
        self._open: dict[str, MultipartUpload] = {}

    def end_abandoned(self) -> None:
        for upload_id, upload in list(self._open.items()):
            if upload.ends_at < time.monotonic():
                self.end(upload_id)

    def begin(self, key: str) -> str:
        self.end_abandoned()
        upload_id = os.urandom(12).hex()
        self._open[upload_id] = MultipartUpload(key, self._disk.draft())
        return upload_id

    def get(self, upload_id: str, key: str) -> MultipartUpload:
        upload = self._open.get(upload_id)
        if upload is None or upload.key != key:
            raise Refusal(HTTPStatus.NOT_FOUND, "no such upload; it does not outlive a restart of the origin")
        if upload.draft.failure:
            self.end(upload_id)
            raise Refusal(
                HTTPStatus.NOT_FOUND, f"the upload was lost to a disk error: {upload.draft.failure}"
            )
        return upload

    def end(self, upload_id: str) -> None:
        if upload := self._open.pop(upload_id, None):
            upload.closed = True
            upload.draft.discard()
