"""The traces of an unfinished download in a folder that was copied to a remote source."""

import posixpath
import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path, PurePosixPath
from types import SimpleNamespace
from typing import cast

from weightline.origin.tasks import in_parallel
from weightline.publish.selection import Selection
from weightline.publish.sources import hub_downloads
from weightline.publish.sources.base import Source, SourceFile
from weightline.records.reasons import Code, WeightlineError

_OF_THE_HUB = re.compile(r"\.cache/huggingface/|models--")
_UNREAD_NOTE = b"unknown unknown 0"
"""Says that a download has finished, but not of which commit or bytes."""
_MAX_NOTE_BYTES = 16 * 1024 * 1024


async def unfinished(
    source: Source, listed: Sequence[SourceFile], selection: Selection
) -> list[tuple[str, str]]:
    """Paths and what they show, by the rules for a local folder."""
    files = [file for file in listed if not file.problem]
    notes = [file for file in files if hub_downloads.NOTE.search(file.path) and file.bytes <= _MAX_NOTE_BYTES]
    try:
        contents = zip(notes, await source.read_whole(notes), strict=True)
    except WeightlineError as error:
        if error.reason.code is not Code.BAD_SOURCE:
            raise
        return [(notes[0].path, f"and the downloader's other notes could not all be read ({error})")]
    paths = [file.path for file in files]
    above = [*chain(*await in_parallel(source.list_outside, await _traces_above(source)))]
    outer = [path for path in above if hub_downloads.NOTE.search(path)]
    read = zip(outer, await in_parallel(source.read_outside, outer), strict=True)
    texts = {path: _UNREAD_NOTE if text is None else text for path, text in read}
    texts |= {source.within + note.path: bytes(text) for note, text in contents}
    if not above and not any(map(_OF_THE_HUB.search, paths)):
        return []
    root = _root_of([*above, *(source.within + path for path in paths)], texts) / source.within
    found = hub_downloads.unfinished(root, paths, selection.wants)
    return [(posixpath.relpath(path, root), problem) for path, problem in found]


async def _traces_above(source: Source) -> list[str]:
    """The folders outside this one in which a download into it has left its traces."""
    within, folders = PurePosixPath(source.within), list[PurePosixPath]()
    for parent in within.parents:
        notes = parent / ".cache/huggingface"
        if await source.list_outside(str(notes / "download" / within.relative_to(parent))):
            folders += notes / "download", notes / "trees"
        if parent.name == "snapshots" and (model := parent.parent).name.startswith("models--"):
            folders += model / "blobs", model / "trees", model.parent / ".locks" / model.name
    return [*map(str, folders)]


def _root_of(paths: Collection[str], texts: Mapping[str, bytes]) -> Path:
    """A listing as a folder, for `hub_downloads` to look around in. Nothing is on this machine's disk."""

    class Listed(PurePosixPath):
        def exists(self) -> bool:
            return self in files or self.is_dir()

        def is_dir(self) -> bool:
            return self in folders

        def rglob(self, pattern: str) -> Iterator["Listed"]:
            return (file for file in files if file.match(pattern) and file.is_relative_to(self))

        def glob(self, pattern: str) -> Iterator["Listed"]:
            return (file for file in self.rglob(pattern) if file.parent == (self / pattern).parent)

        def read_bytes(self) -> bytes:
            return texts.get(str(self).removeprefix("/"), b"")

        def read_text(self) -> str:
            return self.read_bytes().decode()

        def stat(self) -> SimpleNamespace:
            """A copy's dates say nothing."""
            return SimpleNamespace(st_mtime=0.0)

    files = {Listed("/", path) for path in paths}
    folders = {folder for file in files for folder in file.parents}
    return cast(Path, Listed("/"))
