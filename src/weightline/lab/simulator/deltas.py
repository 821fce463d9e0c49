"""How large a workload's deltas are, and which fetches they shorten."""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from weightline.common.chunks import MIN_CHUNK_BYTES, chunk_bytes_for
from weightline.lab.workloads.model import Model
from weightline.policy.state import CatalogState
from weightline.records.deltas import LARGEST_SHARE, Delta, delta_of
from weightline.records.manifests import Manifest

_STEP_BITS = 9
"""What the codec spends on a new low byte, beside the entropy of its place."""


def delta_share(changed: float) -> float:
    """Of a file's bytes, if that share of its 16-bit values has changed."""
    places_bits = -sum(share * math.log2(share) for share in (changed, 1 - changed) if share)
    return (places_bits + changed * _STEP_BITS) / 16


def modelled_delta(model: Model, manifest: Manifest, base_model: Model, base: Manifest) -> Delta | None:
    paths: dict[tuple[int | None, int], str] = {(f.content, f.bytes): f.path for f in base_model.files}
    entries, files, bases = {file.path: file for file in manifest.files}, [], {}
    for file in model.files:
        share, old = delta_share(file.changed or 1.0), paths.get((file.base, file.bytes))
        if old and file.bytes >= MIN_CHUNK_BYTES and share <= LARGEST_SHARE:
            entry, size = entries[file.path], math.ceil(share * file.bytes)
            files.append(
                replace(entry, bytes=size, chunk_bytes=chunk_bytes_for(size), digest=f"{entry.digest}d")
            )
            bases[file.path] = [old]
    return delta_of(manifest, base, files, bases) if files else None


class Route(NamedTuple):
    base: str | None
    """The machine's own copy that it rebuilds from."""
    trees: list[tuple[str, int]]
    """Those of the deltas that must come first, with their bytes."""


class SiteDeltas:
    """A machine with no base waits while the deltas come, and is then fed by a neighbour that has one."""

    def __init__(self, state: CatalogState, is_held: Callable[[str], bool]) -> None:
        self._state, self._is_held = state, is_held
        self._rebuilt: dict[str, str] = {}
        """By tree, the copy whose deltas have come."""

    def route(self, machine: str, copy: str) -> Route:
        if rebuild := self._state.rebuild_on(machine, copy):
            return Route(rebuild.base, self._trees_of(rebuild.deltas))
        way = next((way for way in self._state.lineage.ways(copy) if self._is_held(way.base)), None)
        return Route(None, self._trees_of(way.deltas) if way and not self._is_held(copy) else [])

    def note_arrival(self, tree: str, copy: Manifest, is_last: bool) -> None:
        trees = [tree, *(each.version for each in copy.by_tree() if is_last)]
        self._rebuilt |= dict.fromkeys(trees, copy.version)

    def can_feed(self, tree: str) -> bool:
        copy = self._rebuilt.get(tree)
        return copy is not None and any(self._is_held(way.base) for way in self._state.lineage.ways(copy))

    def _trees_of(self, deltas: tuple[str, ...]) -> list[tuple[str, int]]:
        records = filter(None, map(self._state.lineage.record, deltas))
        return [(tree.version, tree.bytes) for each in records for tree in each.manifest.by_tree()]
