"""The shape that all shared records have."""

from enum import StrEnum
from typing import Self, dataclass_transform

from msgspec import Struct, field

Stamp = tuple[int, ...]
"""A decision's generation, revision and turn in that commit. It orders decisions across restores.

The empty one comes before all others, and is that of whatever a release before level 4 has written.
"""


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
class Data(Struct, frozen=True, gc=False, omit_defaults=True):
    """Immutable and acyclic, so the collector can skip it.

    Fields are encoded by name and unknown ones are ignored, so releases can be mixed during an upgrade.
    A field whose loss would change an answer needs a level too; see `levels`.
    """


class OpenEnum(StrEnum):
    """An enumeration that keeps a value from a later release, instead of failing on the whole message."""

    @classmethod
    def _missing_(cls, value: object) -> Self | None:
        if not isinstance(value, str):
            return None
        unknown = str.__new__(cls, value)
        unknown._name_, unknown._value_ = value.upper(), value
        return unknown
