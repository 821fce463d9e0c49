"""Finds versions that share weight files."""

from collections import defaultdict
from heapq import nsmallest
from itertools import islice

from weightline.policy.planner.entities import Stock

_SAMPLED_FILES = 6
_RELATIVES = 8
_REMEMBERED_PAIRS = 10_000


def _sample(stock: Stock) -> list[str]:
    """The lowest digests among its large files: versions that share much almost surely share one of these."""
    files = stock.files()
    large = stock.bytes / (4 * len(files)) if files else 0
    return nsmallest(_SAMPLED_FILES, (digest for digest, size in files.items() if size > large))


class Kinship:
    def __init__(self) -> None:
        self._having: defaultdict[str, list[Stock]] = defaultdict(list)
        self._groups: dict[Stock, list[list[Stock]]] = {}
        self._shared: dict[tuple[Stock, Stock], int] = {}

    def add(self, stock: Stock) -> None:
        for digest in _sample(stock):
            group = self._having[digest]
            group.append(stock)
            if len(group) > 1:
                for member in group if len(group) == 2 else (stock,):
                    self._groups.setdefault(member, []).append(group)

    def relatives(self, stock: Stock) -> list[tuple[Stock, int]]:
        """The newest few that have copies, each with the bytes that it shares."""
        found: dict[Stock, None] = {}
        for group in self._groups.get(stock, ()):
            present = (other for other in reversed(group) if other.holders and other is not stock)
            found |= dict.fromkeys(islice(present, _RELATIVES))
        return [(other, self._shared_bytes(stock, other)) for other in islice(found, _RELATIVES)]

    def _shared_bytes(self, stock: Stock, other: Stock) -> int:
        if (stock, other) not in self._shared:
            if len(self._shared) > _REMEMBERED_PAIRS:
                self._shared.clear()
            theirs = other.files()
            self._shared[stock, other] = sum(n for digest, n in stock.files().items() if digest in theirs)
        return self._shared[stock, other]
