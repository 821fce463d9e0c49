"""Which holder of each version treats its copy as the last.

That machine asks the origin before it evicts the copy, and the others need not. If each machine asked only
when it saw no other holder, two could evict the last two copies at once. The choice depends on names alone
(rendezvous hashing), so a new leader makes the same one.
"""

from zlib import crc32

from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import members


def review_last_holder(fleet: Fleet, version: VersionState, changed: MachineEntry) -> list[MachineEntry]:
    """Call it when `changed` has gained or lost the version, or holds it and has a new record.

    Returns the machines whose guidance is affected.
    """

    def rank(host: MachineEntry) -> tuple[bool, bool, int, str]:
        score = crc32(f"{host.name} {version.name}".encode()) * 0x9E3779B1 & 0xFFFFFFFF
        return bool(fleet.staying & host.bit), bool(fleet.alive & host.bit), score, host.name

    before = version.last_holder
    if before is None or before is changed:
        after = max((fleet.hosts[index] for index in members(version.holders)), key=rank, default=None)
    else:
        after = max(before, changed, key=rank) if version in changed.held else before
    version.last_holder = after
    return [] if after is before else [host for host in (before, after) if host]
