"""Which copies of a version the fleet relies on, so that the others may go without a question."""

from math import inf

from weightline.records.base import Data

CUSTODIANS = 3


class Read(Data):
    """Asks a custodian to read its copy from its disk."""

    number: int
    """The agent's report repeats it once the copy has proved sound."""
    identity: str
    """Of the saved files. A disk from another cluster may have others under that name."""
    fresh: bool = False
    """Another custody ends on the strength of it, so no earlier read or fetch counts."""
    urgent: bool = False
    """A start or a drain waits for it."""


class Custodian(Data):
    """A machine with a lease of custody. The lease is in force before the copy has been read."""

    machine: str
    sound: bool = False
    """It has read its copy since it learnt of the lease, so it no longer acts on any earlier mark."""
    read: Read | None = None


class Custody(Data, tag="custody"):
    """The leases of custody on one version, whose name it has. A version with none has no record."""

    name: str
    generation: int
    """Of the catalog. What a backup says of soundness counts for nothing."""
    custodians: tuple[Custodian, ...]
    covered: bool = False
    """A sound custodian answers and stays, so no other copy needs a read before it goes."""
    proving: tuple[str, ...] = ()
    """Machines that need to give up their copies and that no holder can relieve."""
    sole: bool = False
    """There is one custodian, and no other holder could take over from it."""
    thin: bool = False
    """Fewer than three such custodians cover it, and none has just read its copy."""
    suspended: bool = False
    """It marks no others only until a custodian that is away, or drains, is back or has been replaced."""

    @property
    def marks_others(self) -> bool:
        """Whether the other copies may go with no check at all."""
        return self.covered and not self.thin

    @property
    def machines(self) -> list[str]:
        return [each.machine for each in self.custodians]

    def of(self, machine: str) -> Custodian | None:
        return next((each for each in self.custodians if each.machine == machine), None)


class CustodyOrders(Data):
    """What custody means for the versions of which one machine has files."""

    held: tuple[str, ...] = ()
    """Its leases of custody."""
    last: tuple[str, ...] = ()
    """Those of `held` that have no other custodian."""
    sole: tuple[str, ...] = ()
    """Those of `last` that no other holder could take over."""
    reads: dict[str, Read] = {}
    evictable: tuple[str, ...] = ()
    """These may go at once, while the orders are recent. Any other needs the origin's word."""
    guarded: tuple[str, ...] = ()
    """Others have custody, but their word does not count by itself just now."""
    prove: tuple[str, ...] = ()
    """No other holder can relieve it of these, so it needs the origin's proof."""
    retired: tuple[str, ...] = ()
    """No start can ask for these again, so they need not go last."""
    purged: tuple[str, ...] = ()
    """These are to go as soon as they may."""
    room_bytes: int = 0
    """The size of the largest version that this site knows."""
    thin: tuple[str, ...] = ()
    """Those of `guarded` that have a custodian who could read its copy for them."""
    broken: tuple[str, ...] = ()
    """The origin is known to have lost or damaged these, which a look might not show."""
    by_rule: tuple[str, ...] = ()
    """Those of `purged` that a rule has let go, and no operator."""
    has_other_sites: bool = False
    suspended: tuple[str, ...] = ()
    """Those of `guarded` whose marks are only suspended."""


class CustodyReport(Data):
    """An agent's side of custody."""

    hung: bool = False
    """Its disk does not answer, or cannot be listed."""
    read: dict[str, int] = {}
    """By version: the number of the read that found its copy sound."""
    doubted: tuple[str, ...] = ()
    """Copies that could not be read, or that look changed."""
    read_bytes: int = 0
    """It grows during an urgent read."""
    spare: tuple[str, ...] = ()
    """The copies that it is giving up, and of which it therefore wants no custody."""
    pressing: tuple[str, ...] = ()
    """Those of them that the origin has not confirmed in time, so that another holder should."""
    proved: tuple[str, ...] = ()
    """Those of them whose files the origin has shown to be right."""
    ready_bytes: int | None = None
    """The room that it can have with no last copy, if that is less than `CustodyOrders.room_bytes`."""
    shared_bytes: int | None = None
    """The room that it can have without the origin, if need be after reads by other holders."""
    reserve_bytes: int = 0
    """The part of its reserve that must be free space."""

    def can_begin(self, size: float = inf, is_awaited: bool = True) -> bool:
        """Whether a fetch of that size would begin at once. Most of the reserve will do if a start waits."""
        head_start_bytes = self.reserve_bytes / 2 * is_awaited
        return self.ready_bytes is None or self.ready_bytes >= min(size, head_start_bytes or size)
