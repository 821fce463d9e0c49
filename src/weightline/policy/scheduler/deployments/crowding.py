"""Which replicas to stop first, so that about half survive any one machine or rack."""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial

from weightline.records.machines import Machine
from weightline.records.starts import Start


def crowding(
    candidates: Sequence[Start], serving: Sequence[Start], count: int, machines: Mapping[str, Machine]
) -> list[Start]:
    """The first candidates whose machine, and then those whose rack, has over half of `count` replicas."""
    places = partial(_places, machines)
    held = Counter(place for start in serving for place in places(start))
    chosen: dict[str, Start] = {}
    for level in range(2):
        for start in candidates:
            if start.name not in chosen and held[places(start)[level]] > -(-count // 2):
                chosen[start.name] = start
                held.subtract(places(start))
    return list(chosen.values())


def _places(machines: Mapping[str, Machine], start: Start) -> tuple[str, str]:
    machine = machines.get(start.machine or "")
    return f"machine {start.machine}", f"rack {machine.spec.rack if machine else ''}"
