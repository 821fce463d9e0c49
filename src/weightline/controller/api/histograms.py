"""A histogram of waits with one label. The library's own takes several times as long for each value."""

from bisect import bisect_left
from collections.abc import Iterable
from functools import partial
from itertools import accumulate

from prometheus_client.core import HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

_BUCKETS = (0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 7.5, 10, 15, 20, 30, 45, 60, 90, 120, 180, 300, 600, 1200)


class Waits(Collector):
    def __init__(self, name: str, meaning: str, label: str, kinds: Iterable[str]) -> None:
        self._family = partial(HistogramMetricFamily, name, meaning, labels=[label])
        self._counts: dict[str, list[int]] = {}
        self._sums: dict[str, float] = {}
        for kind in kinds:
            self.add(kind)

    def add(self, kind: str) -> None:
        self._counts[kind], self._sums[kind] = [0] * (len(_BUCKETS) + 1), 0.0

    def remove(self, kind: str) -> None:
        del self._counts[kind], self._sums[kind]

    def observe(self, kind: str, seconds: float) -> None:
        """It ignores a kind that it has not been given."""
        if counts := self._counts.get(kind):
            counts[bisect_left(_BUCKETS, seconds)] += 1
            self._sums[kind] += seconds

    def collect(self) -> list[HistogramMetricFamily]:
        family, bounds = self._family(), [*map(floatToGoString, _BUCKETS), "+Inf"]
        for kind, counts in self._counts.items():
            family.add_metric([kind], list(zip(bounds, accumulate(counts), strict=True)), self._sums[kind])
        return [family]
