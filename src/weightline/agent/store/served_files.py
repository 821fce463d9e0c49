"""Reads the files that a server's mounts show, where those are no longer the store's.

A server keeps the folder that it was launched on, even if the store or that folder has been replaced since.
"""

import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

from weightline.agent.store import files
from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest


class ServedFile(NamedTuple):
    version: str
    entry: FileEntry
    path: str
    identity: tuple[int, int]

    def is_wrong(self) -> bool:
        """One that its server has let go meanwhile is not."""
        with suppress(OSError), files.open_file(self.path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return not files.is_right(self.path, self.entry) and _identity(self.path) == self.identity


def outside_store(views: Iterable[str], copies: Mapping[str, Manifest]) -> list[ServedFile]:
    """`views` are the servers' folders of models, and `copies` are by their folders in the store."""
    found: dict[tuple[str, tuple[int, int]], ServedFile] = {}
    for view in views:
        for folder, manifest in copies.items():
            shown = f"{view}/{copy_folder(manifest.version)}"
            for entry in () if _identity(shown) in (None, _identity(folder)) else manifest.files:
                if identity := _identity(path := f"{shown}/{entry.path}"):
                    found[manifest.version, identity] = ServedFile(manifest.version, entry, path, identity)
    return list(found.values())


def _identity(path: str) -> tuple[int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_dev, status.st_ino
