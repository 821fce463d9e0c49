"""Which of two settings that sites share was made later. What each writer had seen decides, and no clock."""

from math import inf, nextafter
from typing import Protocol, TypeVar

Seen = tuple[tuple[str, float], ...]
"""For each generation of a cluster, the `set_at` of its latest setting that this one replaces, or is."""


class Ordered(Protocol):
    @property
    def set_at(self) -> float: ...

    @property
    def seen(self) -> Seen: ...


_Setting = TypeVar("_Setting", bound=Ordered)


def place_after(known: Ordered | None, cluster: str, generation: int, now: float) -> tuple[float, Seen]:
    """The `set_at` and `seen` of a setting that replaces the known one."""
    at = max(now, nextafter(known.set_at if known else 0.0, inf))
    return at, joined(known.seen if known else (), ((f"{cluster}/{generation}", at),))


def later_of(one: _Setting, other: _Setting) -> _Setting | None:
    """None if they are the same setting, or if each was made without knowledge of the other."""
    if not (one.seen and other.seen):
        # One of 0.7.0 shows nothing that it has seen. Whoever has seen it since has counted on from it.
        return next(
            (new for new, old in ((one, other), (other, one)) if new.seen and new.set_at > old.set_at), None
        )
    having_all = [each for each in (one, other) if each.seen == joined(one.seen, other.seen)]
    return having_all[0] if len(having_all) == 1 else None


def are_same(one: Ordered, other: Ordered) -> bool:
    return one.seen == other.seen if one.seen and other.seen else one.set_at == other.set_at


def joined(one: Seen, other: Seen) -> Seen:
    return tuple(dict(sorted((*one, *other))).items())
