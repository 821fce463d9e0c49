"""Sets of machines as the bits of an int. Intersecting two sets of 10,000 takes under a microsecond."""

from collections.abc import Iterable, Iterator
from random import Random

Mask = int


def lowest(mask: Mask) -> int:
    return (mask ^ (mask - 1)).bit_length() - 1


def any_member(mask: Mask, rng: Random) -> int:
    """Each member is as likely as any other. `mask` must not be empty."""
    rank, index = int(rng.random() * mask.bit_count()), 0
    while rank:
        half = mask.bit_length() // 2
        lower = mask & ((1 << half) - 1)
        if rank < (count := lower.bit_count()):
            mask = lower
        else:
            mask, rank, index = mask >> half, rank - count, index + half
    return index + lowest(mask)


def members(mask: Mask) -> Iterator[int]:
    while mask:
        index = mask.bit_length() - 1
        mask ^= 1 << index
        yield index


def without(mask: Mask, excluded: Mask) -> Mask:
    # Several times faster than `& ~`, for which CPython converts to two's complement and back.
    return mask ^ (mask & excluded)


def first_overlap(groups: Iterable[Mask], mask: Mask) -> Mask:
    """Its members in the first group that has any."""
    for group in groups:
        if found := group & mask:
            return found
    return 0


def prefer(mask: Mask, liked: Mask) -> Mask:
    return mask & liked or mask


def shun(mask: Mask, disliked: Mask) -> Mask:
    return without(mask, disliked) or mask
