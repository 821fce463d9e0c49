"""Finding the rulings and facts that another site lacks, without listing those that both have."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from hashlib import blake2b
from zlib import crc32

from msgspec import msgpack
from msgspec.structs import astuple

from weightline.policy.state import CatalogState, Transition
from weightline.records.rulings import Fact, Ruling, Taken

SHELVES = 64
TRUSTED = ""
"""Stands for all the sites that may hear every ruling. A guest goes by its name."""


class RulingIndex:
    """Sorts a catalog's rulings onto shelves, each with a checksum."""

    def __init__(self) -> None:
        self.contested: set[str] = set()
        """The names that have two contents."""
        self._shelves: list[dict[str, Ruling]] = [{} for _ in range(SHELVES)]
        self._facts: list[dict[tuple[type, str], Fact]] = [{} for _ in range(SHELVES)]
        self._sums = defaultdict[str, list[int]](lambda: [0] * SHELVES)

    def follow(self, state: CatalogState, transitions: Iterable[Transition]) -> None:
        for old, new in transitions:
            if isinstance(record := new or old, Ruling):
                name, number = record.name, _shelf_of(record.name)
                ruling = state.rulings.get(name)
                for each in filter(None, (self._shelves[number].pop(name, None), ruling)):
                    for hearer in (TRUSTED, *each.guests):
                        self._sums[hearer][number] ^= _checksum(each)
                if ruling:
                    self._shelves[number][name] = ruling
            elif isinstance(record, Fact):
                number, fact = _shelf_of(record.name), state.tables[type(record)].get(record.name)
                for one in filter(None, (self._facts[number].pop((type(record), record.name), None), fact)):
                    self._sums[TRUSTED][number] ^= _checksum(one)
                if fact:
                    self._facts[number][type(fact), fact.name] = fact
                if isinstance(fact, Taken) and fact.is_contested:
                    self.contested.add(fact.name)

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

    def facts_unlike(self, theirs: Sequence[int]) -> list[Fact]:
        """The same for the facts, which only a trusted site may hear."""
        shelves = zip(self._facts, self._sums[TRUSTED], theirs, strict=False)
        return [fact for shelf, own, other in shelves if own != other for fact in shelf.values()]


def _shelf_of(name: str) -> int:
    return crc32(name.encode()) % SHELVES


def _checksum(record: Ruling | Fact) -> int:
    # Sites of 0.9.0 must get the same sums, or they would be sent every record again and again.
    is_shorter = type(record) is Ruling or (type(record) is Taken and not record.tentative)
    fields = astuple(record)[:-1] if is_shorter else astuple(record)
    return int.from_bytes(blake2b(msgpack.encode(fields), digest_size=8).digest())
