"""What the lab's origin holds, read from its folder, so that no fault and no meter is in the way."""

import os
from pathlib import Path

from weightline.lab.disks import files_under
from weightline.origin import layout
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError


class OriginDisk:
    """The objects as they were when this was made."""

    def __init__(self, folder: Path) -> None:
        files = files_under(folder / "objects")
        self.paths = {os.path.basename(path).replace(",", "/"): path for path, _ in files}
        """By key."""

    def claim(self, version: str) -> layout.Claim | None:
        key = layout.version_key(version)
        return layout.Claim.read(key, Path(self.paths[key]).read_bytes()) if key in self.paths else None

    def manifest(self, version: str) -> Manifest:
        if claim := self.claim(version):
            return claim.manifest
        raise WeightlineError(Code.NOT_FOUND, f"the origin has no record of {version}")

    def copies(self) -> list[layout.StoredCopy]:
        listing = {key: 0 for key in self.paths if key.startswith(f"{layout.FILES}/")}
        return [copy for copies in layout.copies_in(listing).values() for copy in copies]

    def weights(self) -> list[str]:
        """The paths of the objects that hold files' bytes."""
        keys = (
            c.key if c.kind is layout.Kind.INLINE else layout.data_key(c.id) for c in self.copies() if c.bytes
        )
        return [self.paths[key] for key in keys if key in self.paths]
