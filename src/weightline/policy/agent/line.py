"""The line of small pins. A few dozen are worked on at a time, however many have been asked for.

All at once they would only queue for the interpreter and the disk, ahead of every other start.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from math import inf

from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.pins import Hold
from weightline.records.manifests import Manifest
from weightline.records.starts import Start

SMALL_BYTES = 4 * 1024 * 1024
AT_ONCE, MOST_AT_ONCE = 64, 128
"""Another start waits for those at work. But many pins make each step costly, so more then share one."""
LINE_FOR_EACH, PINS_FOR_EACH = 32, 8
"""The second counts only as pins are granted, so that few threads gather while no source answers."""
GIVE_WAY_S = 1.0
"""A long line all but stops for this long after another start has come, unless that is pinned sooner."""
TURN_S = 5.0
"""One that takes longer, as for want of a source, goes on but no longer keeps others waiting."""


def stands_in_line(start: Start, manifests: Iterable[Manifest]) -> bool:
    return not (start.gpus or start.owner) and sum(each.bytes for each in manifests) <= SMALL_BYTES


def places_ahead(ahead: Iterable[Copy], has_line: bool, now: float) -> int:
    """How many more small versions may be fetched ahead, beside these copies that no start waits for.

    Guidance often names a version before the orders name its start, which would pass the line that way.
    """
    at_work = (copy for copy in ahead if not copy.committed and now < copy.advanced_at + TURN_S)
    return (1 if has_line else AT_ONCE) - sum(copy.manifest.bytes <= SMALL_BYTES for copy in at_work)


def admit(
    waiting: Collection[Hold], pins: int, manifest_of: Callable[[str], Manifest | None], now: float
) -> None:
    """Lets in from both ends, so that the oldest are served, and a later one need not wait for all."""
    line, busy, gives_way = deque[Hold](), 0, False
    for hold in waiting:
        if hold.is_in_line:
            line.append(hold)
        elif hold.admitted_at < inf:
            busy += now < hold.admitted_at + TURN_S
            gives_way |= hold.admitted_at == -inf and now < hold.began_at + GIVE_WAY_S
        elif all(manifests := [manifest_of(version) for version in hold.pin.versions]):
            if stands_in_line(hold.start, filter(None, manifests)):
                hold.is_in_line = True
                line.append(hold)
            else:
                hold.admitted_at = -inf
    earned = min(pins - len(waiting), pins // PINS_FOR_EACH)
    at_once = min(max(AT_ONCE, len(line) // LINE_FOR_EACH, earned), MOST_AT_ONCE)
    at_once = 1 if gives_way and len(line) > AT_ONCE else at_once
    for place in range(busy, min(at_once, busy + len(line))):
        hold = line.popleft() if place % 2 else line.pop()
        hold.is_in_line, hold.admitted_at = False, now
