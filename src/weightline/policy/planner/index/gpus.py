"""Which of a machine's GPUs a start gets.

GPUs 0 and 1, or 4 to 7, usually share a fast link or a switch, while 1 and 2 do not. So groups are taken
from aligned blocks, and from the fullest block that will do, as a buddy allocator takes memory.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from functools import lru_cache

from weightline.policy.planner.index.entities import REMEMBERED, MachineEntry
from weightline.records.starts import Start

FreeGpus = tuple[tuple[int, int], ...]
"""For each: its index in a start's `gpus`, and its device number."""


def gpus_of(start: Start, closed: int = 0) -> int:
    """How many GPUs a start takes on its machine, less those that have a bit in `closed`.

    A Pod's has no indexes, since Kubernetes picks them.
    """
    return (start.spec.gpus or 0) if start.owner else sum(not closed >> gpu & 1 for gpu in start.booked_gpus)


def mask_of(starts: Iterable[Start]) -> int:
    """A bit for each GPU that they hold."""
    return sum({1 << gpu for start in starts for gpu in start.gpus})


def free_gpus(host: MachineEntry, busy: int) -> FreeGpus:
    """Those that are in service, and whose index has no bit in `busy`."""
    return _free_gpus(host.spec.gpus, host.spec.gpu_indexes, busy | host.closed_gpus)


@lru_cache(REMEMBERED)
def _free_gpus(count: int, devices: tuple[int, ...], busy: int) -> FreeGpus:
    numbered = enumerate(devices if len(devices) == count else range(count))
    return tuple([(index, device) for index, device in numbered if not busy >> index & 1])


@lru_cache(REMEMBERED)
def pick(free: FreeGpus, count: int) -> tuple[int, ...]:
    """The indexes for a start. There must be enough."""
    if count == 0:
        return ()
    orders = range(max(device for _, device in free).bit_length() + 1)
    free_in = [Counter(device >> order for _, device in free) for order in orders]
    order = next(order for order in orders if max(free_in[order].values()) >= count)
    block = min(
        (block for block, room in free_in[order].items() if room >= count),
        key=lambda block: [counts[block >> up] for up, counts in enumerate(free_in[order:])],
    )
    return tuple([index for index, device in free if device >> order == block][:count])


def pick_soundest(free: FreeGpus, count: int, failures: Mapping[int, int]) -> tuple[int, ...]:
    """As `pick`, but among the GPUs with the fewest failures, which are given by index."""
    ranked = sorted(free, key=lambda gpu: failures.get(gpu[0], 0))
    fewest = failures.get(ranked[0][0], 0)
    best = tuple([gpu for gpu in free if failures.get(gpu[0], 0) == fewest])
    return pick(best, count) if len(best) >= count else tuple(sorted(index for index, _ in ranked[:count]))


@lru_cache(REMEMBERED)
def largest_free_block(free: FreeGpus) -> int:
    """The size of the largest aligned block that is wholly free: a power of two, or 0."""
    size, blocks = 0, {device for _, device in free}
    while blocks:
        size, blocks = max(1, 2 * size), {block >> 1 for block in blocks if block ^ 1 in blocks}
    return size
