"""Sets of machines as the bits of an int. Intersecting two sets of 10,000 takes under a microsecond."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import chain, islice
from random import Random

Mask = int


def members(mask: Mask) -> Iterator[int]:
    while mask:
        index = mask.bit_length() - 1
        mask ^= 1 << index
        yield index


def sample(mask: Mask, count: int, rng: Random) -> list[int]:
    """All members in rising order, if there are at most `count`. Otherwise a run of them, from anywhere."""
    if (size := mask.bit_count()) <= count:
        return sorted(members(mask))
    # The run begins at a random rank, not a random bit, which would favour the member next to a gap.
    rank = int(rng.random() * size)
    cut = bisect_left(range(mask.bit_length()), -rank, key=lambda bit: -(mask >> bit).bit_count())
    return list(islice(chain(members(mask & (1 << cut) - 1), members(mask)), count))


def assign(mask: Mask, machines: Mask, included: bool) -> Mask:
    return mask | machines if included else without(mask, machines)


def without(mask: Mask, excluded: Mask) -> Mask:
    # Several times faster than `& ~`, for which CPython converts to two's complement and back.
    return mask ^ (mask & excluded) if excluded else mask


def prefer(mask: Mask, liked: Mask) -> Mask:
    return mask & liked or mask


def shun(mask: Mask, disliked: Mask) -> Mask:
    return without(mask, disliked) or mask
