"""A saved model version."""

from weightline.records.base import Data
from weightline.records.manifests import Manifest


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
    """An agent found its files gone or changed at the origin, so the copies on machines are the last."""

    @property
    def model(self) -> str:
        return self.name.rpartition(":")[0]
