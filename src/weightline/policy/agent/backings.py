"""A copy in memory is written to the disk too if it is kept, has lost its base, or only awaits its room.

Servers may be reading the copy in memory, so that stays as it is. Its *backing* is a second copy, under a
name that only the agent knows. When the first is lost, the backing becomes its leftover, and is repaired.
One that only awaited its room gives way to its backing as soon as no start has it.
"""

from collections.abc import Collection, Iterator

from msgspec.structs import replace

from weightline.policy.agent.disk_usage import Eviction, Stage
from weightline.policy.agent.eviction import Evictor
from weightline.policy.agent.layout import backed_by, backing_of, move_of
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.stages import Stages
from weightline.policy.footprint import footprint
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest


class Backings:
    def __init__(self, evictor: Evictor) -> None:
        self._evictor = evictor
        self._unkept: set[str] = set()
        """The releases that were sound and not kept when last seen. Their backings go when they do."""

    def review(
        self, stages: Stages, needs: Needs, baseless: Collection[str], now: float
    ) -> Iterator[Manifest]:
        """Yields the copies to make from what the machine has: backings, and the releases that they back."""
        usage, was_unkept, self._unkept = stages.usage, self._unkept, set()
        for version, each in list(usage.in_memory.items()):
            if each.stage is Stage.LISTED and each.awaits_disk:
                is_stuck = move_of(version) in self._evictor.stuck
                may_move = not (version in needs.pinned or version in needs.awaited or is_stuck)
                if not (written := usage.copies.get(backing_of(version))):
                    yield replace(each.manifest, version=backing_of(version))
                elif may_move and written.stage is Stage.LISTED:
                    stages.move_to_disk(each, written, now)
            elif each.stage is Stage.LISTED and not self._evictor.is_kept(version, needs):
                self._unkept.add(version)
                # Only into room that nobody wants, or it and other copies would evict each other in turn.
                is_due = version in baseless and backing_of(version) not in usage.copies
                is_due = is_due and all(wanted in usage.copies for wanted in (*needs.awaited, *needs.ahead))
                free_bytes = usage.capacity_bytes - usage.used_bytes
                if is_due and footprint(each.manifest, usage.unit_bytes).total.bytes <= free_bytes:
                    yield replace(each.manifest, version=backing_of(version))
            elif each.stage is Stage.LISTED and backing_of(version) not in usage.copies:
                yield replace(each.manifest, version=backing_of(version))
        for backing in usage.backings():
            copy = usage.copies.get(version := backed_by(backing.version))
            manifest = replace(backing.manifest, version=version)
            if copy_folder(backing.version) in self._evictor.stuck:
                # As on a file system with no hard links. The repair then copies its files.
                yield from () if copy else [manifest]
            elif backing.stage is not Stage.LISTED:
                self._unkept |= set() if copy else was_unkept & {version}
            elif (copy.stage is Stage.LISTED and not copy.in_memory) if copy else version in was_unkept:
                stages.evict(Eviction([], [backing]))
            elif not copy:
                stages.bequeath(backing, manifest)
                yield manifest
