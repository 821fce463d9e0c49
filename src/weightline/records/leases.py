"""Why a copy must stay on a machine. A copy with a lease never goes."""

from weightline.records.base import Data, OpenEnum


class Purpose(OpenEnum):
    KEEP = "keep"
    """An operator asked for it with `warm --keep`, or it is among the last of what the origin has lost."""


class Lease(Data, tag="lease"):
    """One owner's hold on one copy. A `Start` and a `Binding` are leases themselves, which saves a write."""

    name: str
    """As `lease_name` gives it."""
    machine: str
    version: str
    """Or a part of one, as `copy_name` gives it."""
    purpose: Purpose
    owner: str = ""
    """The start or the version that needs it, if the purpose has several owners."""


def lease_name(machine: str, version: str, purpose: Purpose, owner: str = "") -> str:
    # No name has a space.
    return f"{machine} {version} {purpose} {owner}"
