"""The files of tar layers, laid over each other as a container would see them.

A compressed layer cannot be read in ranges, so its files go into one temporary file. No name or link in an
archive is ever used on this machine's disk.
"""

import os
import posixpath
import shutil
import tarfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from gzip import BadGzipFile
from lzma import LZMAError
from tempfile import TemporaryFile
from typing import IO, NamedTuple, Self, cast

from weightline.publish.selection import way_to
from weightline.publish.sources.base import SourceFile, bad_file
from weightline.publish.sources.hub_downloads import NOTE
from weightline.records.reasons import WeightlineError

_WHITEOUT, _OPAQUE = ".wh.", ".wh..wh..opq"
_MAX_LINKS = 40
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
_BLOCK_BYTES = 1024 * 1024


class _HardLink(NamedTuple):
    target: str


class _Passed(NamedTuple):
    """A file outside the model's folder. Its bytes are unpacked only if a link turns out to lead to it."""

    layer: int
    offset: int


_Entry = range | _Passed | str | dict[str, "_Entry"] | None
"""Where a file's bytes are, a link's target, a folder's entries, or anything else."""


class _Member(tarfile.TarInfo):
    @classmethod
    def fromtarfile(cls, archive: tarfile.TarFile) -> Self:
        """After the first member, tarfile takes any header that it cannot read for the archive's end."""
        source = archive.fileobj
        start = source.tell()
        try:
            return super().fromtarfile(archive)
        except tarfile.HeaderError:
            source.seek(start)
            # Reading to the end also checks a compressed layer's checksum.
            while rest := source.read(_BLOCK_BYTES):
                if rest.strip(b"\0"):
                    raise tarfile.ReadError(f"the header at byte {start} is damaged") from None
            raise


def _members_of(archive: tarfile.TarFile) -> Iterator[tarfile.TarInfo]:
    """As for container runtimes, the last file needs no padding. `umoci insert` writes none."""
    end = None
    try:
        for member in archive:
            end = member.offset_data + member.size
            yield member
    except tarfile.ReadError:
        length = cast(IO[bytes], archive.fileobj).seek(0, os.SEEK_END)
        if end is None or not end <= length < end + -end % tarfile.BLOCKSIZE:
            raise


class Layers:
    """An image's layers, unpacked into a temporary file."""

    def __init__(self) -> None:
        self._bytes = TemporaryFile()  # noqa: SIM115
        self._root: dict[str, _Entry] = {}
        self._added = 0
        self._linked: dict[_Passed, _Entry | _HardLink] = {}
        self._is_outside_clear = True
        """Whether all runtimes would agree on the files outside the model's folder."""

    def add(self, name: str, archive: IO[bytes], inside: str) -> None:
        """Keeps the bytes only of what is in the folder `inside`, and of the hub's notes on downloads."""
        archive.seek(0)
        if archive.read(len(_ZSTD_MAGIC)) == _ZSTD_MAGIC:
            raise bad_file(name, "is compressed with zstd; push the layer with gzip, or uncompressed")
        archive.seek(0)
        added: list[tuple[str, _Entry | _HardLink]] = []
        through_links: list[str] = []
        try:
            with tarfile.open(fileobj=archive, tarinfo=_Member) as members:
                for member in _members_of(members):
                    path = _normal(member.name)
                    if path.rpartition("/")[2].startswith(_WHITEOUT):
                        self._white_out(path)
                        if any(isinstance(self._find(above), str) for above in way_to(path)):
                            through_links.append(path)
                    elif member.isfile() and not (path.startswith(inside) or NOTE.search(path)):
                        added.append((path, _Passed(self._added, member.offset)))
                    elif path:
                        added.append((path, self._keep(members, member)))
        except (tarfile.TarError, EOFError, zlib.error, BadGzipFile, LZMAError) as error:
            raise bad_file(name, f"is not a whole tar archive ({str(error).splitlines()[0]})") from None
        self._bytes.flush()
        self._added += 1
        # Only now, since a whiteout hides what the lower layers have, wherever it stands in its own.
        for path, entry in added:
            with self._doubting(path, inside):
                self._put(path, self._at(entry.target) if isinstance(entry, _HardLink) else entry)
        for path in through_links:
            with self._doubting(path, inside):
                self._folder_of(path)

    @contextmanager
    def _doubting(self, path: str, inside: str) -> Iterator[None]:
        """What is unclear outside the model's folder matters only if a link leads there."""
        try:
            yield
        except WeightlineError:
            for place in (path, self._touched_by(path)):
                if place.startswith(inside) or f"/{inside}".startswith(f"/{place}/") or not place:
                    raise
            self._is_outside_clear = False

    def _touched_by(self, path: str) -> str:
        """What an entry replaces or deletes, for a runtime that follows the links on its way."""
        above, base = posixpath.split(path)
        names, way, links = above.split("/")[::-1], list[str](), 0
        while names and links <= _MAX_LINKS:
            name = names.pop()
            if name == "..":
                way = way[:-1]
            elif name in ("", "."):
                continue
            elif isinstance(entry := self._find("/".join((*way, name))), str):
                links += 1
                names += entry.split("/")[::-1]
                way = [] if entry.startswith("/") else way
            else:
                way.append(name)
        return "/".join(way if base == _OPAQUE else (*way, base.removeprefix(_WHITEOUT)))

    def linked_layers(self, inside: str) -> list[int]:
        """The numbers of the layers to give to `add_linked`, since links lead to files that were passed."""
        ends = (self._follow(inside + path) for path, _ in _walk(self._folder(inside)))
        self._linked = {end: None for end in ends if isinstance(end, _Passed) and self._is_outside_clear}
        return sorted({passed.layer for passed in self._linked})

    def add_linked(self, layer: int, archive: IO[bytes]) -> None:
        archive.seek(0)
        with tarfile.open(fileobj=archive, tarinfo=_Member) as members:
            for member in _members_of(members):
                if (passed := _Passed(layer, member.offset)) in self._linked:
                    self._linked[passed] = self._keep(members, member)
        self._bytes.flush()

    def files(self, inside: str) -> list[SourceFile]:
        return [
            self._describe(path, inside)
            for path, entry in _walk(self._folder(inside))
            if not isinstance(entry, dict)
        ]

    def files_outside(self, inside: str) -> list[SourceFile]:
        """With their whole paths. Most have a problem, since their bytes were not kept."""
        paths = (path for path, entry in _walk(self._root) if not isinstance(entry, dict))
        return [self._describe(path, "") for path in paths if not path.startswith(inside)]

    def folders(self, inside: str) -> list[str]:
        return [path for path, entry in _walk(self._folder(inside)) if entry == {}]

    def read(self, file: SourceFile, start: int, end: int) -> bytes:
        return os.pread(self._bytes.fileno(), end - start, int(file.token) + start)

    def close(self) -> None:
        self._bytes.close()

    def _keep(self, members: tarfile.TarFile, member: tarfile.TarInfo) -> _Entry | _HardLink:
        if member.isdir():
            return {}
        if member.issym():
            return member.linkname
        if member.islnk():
            return _HardLink(_normal(member.linkname))
        if not member.isfile() or not (content := members.extractfile(member)):
            return None
        offset = self._bytes.tell()
        shutil.copyfileobj(content, self._bytes, _BLOCK_BYTES)
        return range(offset, offset + member.size)

    def _white_out(self, path: str) -> None:
        above, _, base = path.rpartition("/")
        if isinstance(folder := self._find(above), dict):
            if base == _OPAQUE:
                folder.clear()
            folder.pop(base.removeprefix(_WHITEOUT), None)

    def _put(self, path: str, entry: _Entry) -> None:
        """A folder is merged with a folder. Anything else replaces all that had its name."""
        folder, base = self._folder_of(path), posixpath.basename(path)
        if not (isinstance(entry, dict) and isinstance(folder.get(base), dict)):
            folder[base] = entry

    def _folder_of(self, path: str) -> dict[str, _Entry]:
        """Makes the folders on the way."""
        folder = self._root
        for name in path.split("/")[:-1]:
            if not isinstance(inner := folder.setdefault(name, {}), dict):
                raise bad_file(
                    f"/{path}", f"lies under {name!r}, which is no folder; runtimes differ on that"
                )
            folder = inner
        return folder

    def _find(self, path: str) -> _Entry:
        """Follows no links."""
        entry: _Entry = self._root
        for name in filter(None, path.split("/")):
            entry = entry.get(name) if isinstance(entry, dict) else None
        return entry

    def _at(self, path: str) -> _Entry:
        """What a hard link to that path is."""
        return None if isinstance(entry := self._find(path), dict) else entry

    def _folder(self, inside: str) -> dict[str, _Entry]:
        for above in way_to(inside.rstrip("/")):
            if isinstance(link := self._find(above), str):
                meant = _normal(posixpath.join(posixpath.dirname(above), link) + inside.removeprefix(above))
                raise bad_file(f"/{above}", f"is a link in the image; name its target, as in :TAG/{meant}")
        return folder if isinstance(folder := self._find(inside), dict) else {}

    def _describe(self, path: str, inside: str) -> SourceFile:
        end = self._follow(inside + path)
        if isinstance(entry := self._linked.get(end) if isinstance(end, _Passed) else end, range):
            return SourceFile(path, len(entry), str(entry.start))
        return SourceFile(path, 0, problem="is not a file, or a link to one in the image; exclude it")

    def _follow(self, path: str) -> _Entry:
        """As the kernel does, name by name, since `..` after a link leaves the link's target."""
        names, way, links = path.split("/")[::-1], [self._root], 0
        while names and links <= _MAX_LINKS:
            name = names.pop()
            if name == "..":
                way = way[:-1] or way
            elif isinstance(entry := way[-1].get(name), dict):
                way.append(entry)
            elif isinstance(entry, str):
                links += 1
                names += entry.split("/")[::-1]
                way = way[:1] if entry.startswith("/") else way
            elif name not in ("", "."):
                return None if names else entry
        return None


def _walk(top: dict[str, _Entry]) -> Iterator[tuple[str, _Entry]]:
    waiting = [("", top)]
    while waiting:
        above, folder = waiting.pop()
        for name, entry in folder.items():
            yield above + name, entry
            if isinstance(entry, dict):
                waiting.append((f"{above}{name}/", entry))


def _normal(name: str) -> str:
    return posixpath.normpath(f"/{name}").lstrip("/")
