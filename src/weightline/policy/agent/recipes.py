"""Which files a machine can make from what its own disk holds. It needs no word from a controller."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from weightline.policy.agent.disk_usage import Copy, DiskUsage, HeldFile, Stage
from weightline.policy.agent.layout import is_backing
from weightline.records.manifests import FileEntry, Hop
from weightline.records.plans import Recipe


class Ingredients(NamedTuple):
    hops: dict[str, Hop]
    """By the digest that each makes. Those of releases in between are among them."""
    bases: list[HeldFile]
    deltas: list[Copy]

    @property
    def recipe(self) -> Recipe | None:
        cold = tuple(file.entry.digest for file in self.bases if file.mappable and not file.resident)
        return Recipe(tuple(self.hops.values()), cold) if self.hops else None


def ingredients(
    usage: DiskUsage, files: Iterable[FileEntry], usable: Callable[[HeldFile], bool] = lambda _: True
) -> Ingredients:
    """For as many of the files as can be made, each from the nearest bases that are whole and `usable`."""

    def held(digest: str) -> HeldFile | None:
        return next((file for file in usage.by_digest.get(digest, ()) if file.whole and usable(file)), None)

    choices: dict[str, list[tuple[Hop, Copy]]] = {}
    for copy in usage.deltas.values():
        for hop in copy.manifest.hops:
            choices.setdefault(hop.target.digest, []).append((hop, copy))
    chosen: dict[str, tuple[Hop, Copy] | None] = {}

    def can_make(digest: str) -> bool:
        if digest not in chosen:
            chosen[digest] = None
            able = (c for c in choices.get(digest, ()) if all(held(d) or can_make(d) for d in c[0].bases))
            chosen[digest] = next((choice for choice in able if held(choice[0].delta)), None)
        return chosen[digest] is not None

    hops, bases, deltas = dict[str, Hop](), dict[HeldFile, None](), dict[Copy, None]()
    due = [file.digest for file in files if choices and not held(file.digest) and can_make(file.digest)]
    for digest in due:
        if base := held(digest):
            bases[base] = None
        elif digest not in hops and (choice := chosen[digest]):
            hops[digest], deltas[choice[1]] = choice[0], None
            due += choice[0].bases
    return Ingredients(hops, list(bases), list(deltas))


def usable_deltas(usage: DiskUsage) -> dict[Copy, dict[Copy, None]]:
    """Each delta that the disk alone could apply, with all the listed copies that this would read."""
    listed = [c for c in usage.copies.values() if c.stage is Stage.LISTED and not c.in_memory]
    on_disk = {copy for copy in listed if not is_backing(copy.version)}
    made: dict[str, dict[Copy, None]] = {}

    def read_for(digest: str) -> dict[Copy, None] | None:
        holders = (copy for file in usage.by_digest.get(digest, ()) if file.whole for copy in file.holders)
        return next(({copy: None} for copy in holders if copy in on_disk), made.get(digest))

    def reads_for(hop: Hop) -> list[dict[Copy, None] | None]:
        """A hop needs no base if another version has its target."""
        bases = [*map(read_for, hop.bases)]
        return bases if all(bases) else [read_for(hop.target.digest)]

    usable: dict[Copy, dict[Copy, None]] = {}
    waiting = sorted((copy for copy in listed if copy.manifest.hops), key=lambda copy: copy.used_at)
    while True:
        for delta in waiting:
            reads = [read for hop in delta.manifest.hops for read in reads_for(hop)]
            if all(reads):
                usable[delta] = {delta: None} | {copy: None for each in reads for copy in each or ()}
                made |= {hop.target.digest: usable[delta] for hop in delta.manifest.hops}
        if usable.keys().isdisjoint(waiting):
            return usable
        waiting = [delta for delta in waiting if delta not in usable]
