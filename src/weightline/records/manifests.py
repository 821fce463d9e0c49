"""What a version's bytes are."""

from weightline.records.base import Data

MANIFEST_FORMAT = 1


class FileEntry(Data):
    path: str
    bytes: int
    sha256: str
    chunk_bytes: int
    digest: str
    """BLAKE3 of the file's chunk list. Agents verify against it, so it also names the file on their disks."""


class Manifest(Data):
    format: int
    version: str
    files: tuple[FileEntry, ...]
    """Sorted by path."""

    @property
    def bytes(self) -> int:
        return sum(file.bytes for file in self.files)

    def distinct_files(self) -> dict[str, FileEntry]:
        """By digest: two paths with the same content are stored and moved once."""
        return {file.digest: file for file in self.files}

    def same_bytes(self, other: "Manifest") -> bool:
        return [(f.path, f.bytes, f.sha256) for f in self.files] == [
            (f.path, f.bytes, f.sha256) for f in other.files
        ]
