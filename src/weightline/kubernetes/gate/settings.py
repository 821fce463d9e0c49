"""The gate controller's settings, which the Helm chart writes from its values."""

from pathlib import Path
from typing import Annotated

import msgspec

from weightline.records.reasons import Code, WeightlineError


class Settings(msgspec.Struct, frozen=True, rename="camel", forbid_unknown_fields=True):
    allowed_versions: dict[str, tuple[str, ...]] = {}
    """Patterns of versions, by namespace."""
    lift_after_seconds: Annotated[float, msgspec.Meta(gt=0)] = 30.0
    """A gate is lifted once the catalog has not answered for this long."""
    strict: bool = False
    """Makes the affinity for a copy's holders required. The Pod then waits for good if they all fill."""
    node_account: str = ""
    """The user name of the service account whose Pods may enrol their nodes. It is read only at the start."""


def load(path: Path) -> Settings:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=Settings)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read {path}: {error.strerror}") from None
    except ValueError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"{path}: {error}") from None
