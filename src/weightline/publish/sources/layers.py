"""The files of tar layers, laid over each other as a container would see them.

A compressed layer cannot be read in ranges, so its files go into one temporary file. No name or link in an
archive is ever used on this machine's disk.
"""

import os
import posixpath
import shutil
import tarfile
import zlib
from tempfile import TemporaryFile
from typing import IO

from weightline.publish.selection import way_to
from weightline.publish.sources.base import SourceFile, bad_file

_WHITEOUT, _OPAQUE = ".wh.", ".wh..wh..opq"
_MAX_LINKS = 40
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"


class _Folder:
    pass


_Entry = tuple[int, int] | str | _Folder | None
"""A file's offset and size, a link's target, a folder, or anything else."""


class Layers:
    """An image's layers, unpacked into a temporary folder."""

    def __init__(self) -> None:
        self._bytes = TemporaryFile()  # noqa: SIM115
        self._entries: dict[str, _Entry] = {}

    def add(self, name: str, archive: IO[bytes], inside: str) -> None:
        """Keeps only what is in the folder `inside`."""
        archive.seek(0)
        if archive.read(len(_ZSTD_MAGIC)) == _ZSTD_MAGIC:
            raise bad_file(name, "is compressed with zstd; push the layer with gzip, or uncompressed")
        archive.seek(0)
        added: dict[str, _Entry] = {}
        try:
            with tarfile.open(fileobj=archive) as members:
                for member in members:
                    path = _normal(member.name)
                    folder, _, base = path.rpartition("/")
                    if base == _OPAQUE:
                        self._remove_below(folder)
                    elif base.startswith(_WHITEOUT):
                        self._remove(posixpath.join(folder, base.removeprefix(_WHITEOUT)))
                    elif path.startswith(inside) and path:
                        if not member.isdir() and isinstance(self._entries.get(path), _Folder):
                            self._remove(path)
                        added[path] = self._keep(members, member, added)
        except (tarfile.TarError, EOFError, zlib.error) as error:
            raise bad_file(name, f"is not a whole tar archive ({str(error).splitlines()[0]})") from None
        self._bytes.flush()
        self._entries |= added

    def files(self, inside: str) -> list[SourceFile]:
        return [
            self._describe(path.removeprefix(inside), entry)
            for path, entry in self._entries.items()
            if not isinstance(entry, _Folder)
        ]

    def folders(self, inside: str) -> list[str]:
        filled = {above for path in self._entries for above in way_to(path)[:-1]}
        folders = (path for path, entry in self._entries.items() if isinstance(entry, _Folder))
        return [path.removeprefix(inside) for path in folders if path not in filled]

    def read(self, file: SourceFile, start: int, end: int) -> bytes:
        return os.pread(self._bytes.fileno(), end - start, int(file.token) + start)

    def close(self) -> None:
        self._bytes.close()

    def _keep(self, members: tarfile.TarFile, member: tarfile.TarInfo, added: dict[str, _Entry]) -> _Entry:
        if member.isdir():
            return _Folder()
        if member.issym():
            return _normal(posixpath.join(posixpath.dirname(member.name), member.linkname))
        if member.islnk():
            return added.get(target := _normal(member.linkname)) or self._entries.get(target)
        if not member.isfile() or not (content := members.extractfile(member)):
            return None
        offset = self._bytes.tell()
        shutil.copyfileobj(content, self._bytes, 1024 * 1024)
        return offset, member.size

    def _describe(self, path: str, entry: _Entry) -> SourceFile:
        for _ in range(_MAX_LINKS):
            entry = self._entries.get(entry) if isinstance(entry, str) else entry
        if isinstance(entry, tuple):
            return SourceFile(path, entry[1], str(entry[0]))
        return SourceFile(path, 0, problem="is not a file, or a link to one in the same folder; exclude it")

    def _remove(self, path: str) -> None:
        if not isinstance(self._entries.pop(path, None), tuple):
            self._remove_below(path)

    def _remove_below(self, folder: str) -> None:
        below = f"{folder}/" if folder else ""
        self._entries = {path: entry for path, entry in self._entries.items() if not path.startswith(below)}


def _normal(name: str) -> str:
    return posixpath.normpath(f"/{name}").lstrip("/")
