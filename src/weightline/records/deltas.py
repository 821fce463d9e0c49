"""A delta is a way to get a version from an earlier one. It is no part of the version's identity."""

from weightline.records.base import Data
from weightline.records.manifests import FileEntry

DELTA_FORMAT = 1
"""Of `transfer/delta_files.py` and `transfer/delta.c`."""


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
