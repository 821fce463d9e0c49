"""The shape that all shared records have."""

from typing import dataclass_transform

from msgspec import Struct, field


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
class Data(Struct, frozen=True, gc=False, omit_defaults=True):
    """Immutable and acyclic, so the collector can skip it.

    Fields are encoded by name and unknown ones are ignored, so releases can be mixed during an upgrade.
    """
