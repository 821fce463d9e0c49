"""A delta is a way to get a version from an earlier one. It is no part of the version's identity."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from weightline.records.base import Data
from weightline.records.manifests import FileEntry, Manifest

DELTA_FORMAT = 1
"""Of `transfer/delta_files.py` and `transfer/delta.c`."""
LARGEST_SHARE = 0.4
"""Of its file. A larger delta saves too little beside packed chunks to be worth making and applying."""


class Patch(Data):
    """What gives a holder of the base one file that the base lacks."""

    target: str
    """That file's digest."""
    file: FileEntry
    """Its delta file, under its path, which the origin stores like any other. Or else that file itself."""
    bases: tuple[str, ...] = ()
    """The digests of the base's files that the delta file reads. A rank's own are in that rank's part."""

    @property
    def is_whole(self) -> bool:
        return self.file.digest == self.target


class Delta(Data):
    base: str
    patches: tuple[Patch, ...]
    """One for each distinct file that the base lacks, sorted by path."""
    format: int = 1
    """A machine that does not know it fetches the version whole."""

    @property
    def bytes(self) -> int:
        """What a holder of the base has to fetch."""
        return sum(patch.file.bytes for patch in self.patches)


def delta_of(
    manifest: Manifest, base: Manifest, delta_files: Iterable[FileEntry], bases: Mapping[str, Sequence[str]]
) -> Delta:
    """`bases` has, for each delta file's path, the paths that it reads."""
    old, new = ({file.path: file.digest for file in each.files} for each in (base, manifest))
    patches = {file.digest: Patch(file.digest, file) for file in manifest.files}
    for file in delta_files:
        read = tuple(sorted({old[path] for path in bases[file.path]}))
        patches[new[file.path]] = Patch(new[file.path], file, read)
    lacking = (patches[digest] for digest in patches.keys() - old.values())
    return Delta(base.version, tuple(sorted(lacking, key=lambda patch: patch.file.path)), DELTA_FORMAT)


def all_stored(manifest: Manifest, delta: Delta | None) -> Manifest:
    """With every file that the origin keeps for the version, so its paths may repeat."""
    if delta is None:
        return manifest
    return replace(manifest, files=(*manifest.files, *(p.file for p in delta.patches if not p.is_whole)))
