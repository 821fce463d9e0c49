"""Finding the rulings and taken names that another site lacks, without listing those that both have."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from hashlib import blake2b
from zlib import crc32

from msgspec import msgpack
from msgspec.structs import astuple

from weightline.policy.state import CatalogState, Transition
from weightline.records.rulings import Ruling, Taken
from weightline.records.versions import Version

SHELVES = 64
TRUSTED = ""
"""Stands for all the sites that may hear every ruling. A guest goes by its name."""


class RulingIndex:
    """Sorts a catalog's rulings onto shelves, each with a checksum. A retired version counts as a ruling."""

    def __init__(self) -> None:
        self._shelves: list[dict[str, Ruling]] = [{} for _ in range(SHELVES)]
        self._taken: list[dict[str, Taken]] = [{} for _ in range(SHELVES)]
        self._sums = defaultdict[str, list[int]](lambda: [0] * SHELVES)

    def follow(self, state: CatalogState, transitions: Iterable[Transition]) -> None:
        for old, new in transitions:
            if isinstance(record := new or old, Version | Ruling):
                name, number = record.name, _shelf_of(record.name)
                ruling, version = state.rulings.get(name), state.versions.get(name)
                if version and version.retired:
                    ruling = Ruling(name, guests=version.terms.guests).merged(ruling)
                for each in filter(None, (self._shelves[number].pop(name, None), ruling)):
                    for hearer in (TRUSTED, *each.guests):
                        self._sums[hearer][number] ^= _checksum(each)
                if ruling:
                    self._shelves[number][name] = ruling
            elif isinstance(record, Taken):
                number, taken = _shelf_of(record.name), state.taken.get(record.name)
                for one in filter(None, (self._taken[number].pop(record.name, None), taken)):
                    self._sums[TRUSTED][number] ^= _checksum(one)
                if taken:
                    self._taken[number][taken.name] = taken

    def sums(self, hearer: str = TRUSTED) -> tuple[int, ...]:
        return tuple(self._sums[hearer])

    def unlike(self, theirs: Sequence[int], hearer: str) -> list[Ruling]:
        """Those that it may hear, of each shelf whose checksum is not the hearer's."""
        return [
            ruling
            for shelf, own, other in zip(self._shelves, self._sums[hearer], theirs, strict=False)
            if own != other
            for ruling in shelf.values()
            if hearer == TRUSTED or hearer in ruling.guests
        ]

    def taken_unlike(self, theirs: Sequence[int]) -> list[Taken]:
        """The same for a trusted site and the names that are taken."""
        shelves = zip(self._taken, self._sums[TRUSTED], theirs, strict=False)
        return [taken for shelf, own, other in shelves if own != other for taken in shelf.values()]


def _shelf_of(name: str) -> int:
    return crc32(name.encode()) % SHELVES


def _checksum(record: Ruling | Taken) -> int:
    return int.from_bytes(blake2b(msgpack.encode(astuple(record)), digest_size=8).digest())
