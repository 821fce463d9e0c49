"""Stretches of time, each as its beginning and its end."""

from collections.abc import Iterable

Span = tuple[float, float]


def merged(spans: Iterable[Span]) -> list[Span]:
    """In order, with those that overlap joined."""
    joined: list[Span] = []
    for begin, end in sorted(spans):
        if joined and begin <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(end, joined[-1][1])
        else:
            joined.append((begin, end))
    return joined


def gaps(begin: float, end: float, spans: Iterable[Span]) -> list[float]:
    """The lengths of the pieces from `begin` to `end` that no span covers."""
    lengths = []
    for since, until in merged(span for span in spans if span[0] < end and begin < span[1]):
        lengths.append(max(0, since - begin))
        begin = until
    return [*lengths, max(0, end - begin)]
