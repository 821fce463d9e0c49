"""A saved model version."""

from weightline.records.base import Data
from weightline.records.manifests import Manifest

MAX_DAMAGE = 20
"""How many damaged files a version names. The origin itself knows of all."""


class Damage(Data):
    """A file of which the origin has no sound copy."""

    path: str
    sha256: str
    marked: bool = False
    """Its bad copies are marked at the origin. Until then, only reading a copy can show that it is sound."""


class Version(Data, tag="version"):
    name: str
    manifest: Manifest
    gpus: int
    published_at: float
    warm: int | None = None
    """Copies to make ahead of the first start. None leaves it to the scheduler; 0 makes none."""
    warm_requested_at: float = 0.0
    """When `warm` was last set; the request is met once and then lapses."""
    keep: int = 0
    """Copies to keep on disk even while idle."""
    retired: bool = False
    purged: bool = False
    origin_broken: bool = False
    """A file is gone or changed at the origin, so the copies on machines are the last."""
    damage: tuple[Damage, ...] = ()
    """Which files. It is empty if that is not known yet."""

    @property
    def model(self) -> str:
        return self.name.rpartition(":")[0]
