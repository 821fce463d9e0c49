"""All the fan-outs under way."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from statistics import mode

from weightline.policy.fanout.burst import Burst
from weightline.policy.fanout.members import Effort, Receiver
from weightline.records.plans import MAX_STRIPES, FetchPlan, Peer, stripe_count
from weightline.records.versions import Version

FEEDS_A_STEP = 2_000
"""How many feeds are planned in one step, which takes some tens of milliseconds.

A feed is one stripe of one receiver.
"""
LARGE_BYTES = 4 * 1024**3
WIDE_STRIPES = 24
"""The stripes of a large version. They fill a link that caps each connection at a twentieth, as EC2 does."""
FAST_LINK_BYTES_PER_S = 2e9
FAST_LINK_STRIPES = 8
STRIPE_BYTES_PER_S = 0.8e9
"""On such a link the processor is the limit, so it gets the first, or a stripe for each of the second.

Stripes that the link does not need cost time: 24 take a quarter longer than 8 (journal/native-runs.md).
Where each connection is capped, the stripes open further ones.
"""
MAX_FEEDS = 12_000
"""The most feeds that a burst aims for.

Reports and plans grow with them, so a very large one has fewer stripes.
"""


def choose_stripes(version_bytes: int, receivers: int, link_bytes_per_s: float) -> int:
    """How many stripes a version is cut into for a burst.

    Each stripe is one connection and one thread, so more of them can fill a faster link. But a hop takes one
    chunk's time for every stripe, which is negligible only for a large version.
    """
    least = stripe_count(version_bytes)
    needed = max(FAST_LINK_STRIPES, round(min(link_bytes_per_s / STRIPE_BYTES_PER_S, MAX_STRIPES)))
    most = needed if link_bytes_per_s >= FAST_LINK_BYTES_PER_S else WIDE_STRIPES
    return max(min(most, MAX_FEEDS // max(receivers, 1)), least) if version_bytes >= LARGE_BYTES else least


class Fanout:
    """Plans who feeds whom, with one `Burst` for each version that is being fetched."""

    def __init__(
        self,
        link_bytes_per_s: float | None = None,
        rack_bytes_per_s: float | None = None,
        stripes_for: Callable[[int, int, float], int] = choose_stripes,
    ) -> None:
        """The rates are only hints, since real ones are measured from the reports."""
        self.is_in_a_site = False
        self.lag_s = 0.0
        """How much older than usual a report may be."""
        self._stripes_for = stripes_for
        self._link_bytes_per_s = link_bytes_per_s
        self._best_seen_bytes_per_s = 0.0
        self._uplink_links = (
            rack_bytes_per_s / link_bytes_per_s if rack_bytes_per_s and link_bytes_per_s else None
        )
        self._bursts: dict[str, Burst] = {}
        self._urgent: dict[str, set[str]] = {}
        self._load: dict[str, dict[str, int]] = {}
        """By version and machine: the slots that its last plan takes."""
        self._total_load = Counter[str]()

    def plan(
        self, version: Version, receivers: Mapping[str, Receiver], holders: Mapping[str, Peer], now: float
    ) -> dict[str, FetchPlan]:
        """The plans that are new or changed. Call it when either map changes, and four times a second."""
        *_, plans = self.plan_in_steps(version, receivers, holders, now)
        return plans or {}

    def plan_in_steps(
        self,
        version: Version,
        receivers: Mapping[str, Receiver],
        holders: Mapping[str, Peer],
        now: float,
        from_afar: int | None = None,
        feeds_afar: bool = False,
    ) -> Iterator[dict[str, FetchPlan] | None]:
        """Does the work of `plan` in steps.

        It yields None after each part of a large fan-out, and then the plans. A version that comes from
        other sites has its number of stripes in `from_afar`.
        """
        burst = self._bursts.get(version.name)
        stripes = from_afar or self._stripes_of(version, burst, receivers)
        if burst is None:
            load_elsewhere = partial(self._load_apart_from, version.name)
            burst = self._bursts[version.name] = Burst(
                version.manifest, stripes, self._uplink_links, load_elsewhere
            )
        self._urgent[version.name] = urgent = {name for name, each in receivers.items() if each.urgent}
        spares = receivers.keys() - urgent
        paused = {name for others in (self._urgent.values() if spares else ()) for name in spares & others}
        burst.is_fed_from_afar, burst.is_in_a_site = from_afar is not None, self.is_in_a_site
        spent, burst.lag_s, burst.feeds_afar = 0, self.lag_s, feeds_afar
        for effort in self._work_on(burst, receivers, holders, paused, now):
            if (spent := spent + effort) >= FEEDS_A_STEP:
                spent = 0
                yield None
        self._note_load(version.name, {n: len(m.children) for n, m in burst.members.items() if m.children})
        yield burst.new_plans()

    def _work_on(
        self,
        burst: Burst,
        receivers: Mapping[str, Receiver],
        holders: Mapping[str, Peer],
        paused: set[str],
        now: float,
    ) -> Effort:
        yield from burst.observe(receivers, holders, paused, now)
        yield from burst.arrange(self._link_bytes_per_s or 0, now)
        self._best_seen_bytes_per_s = max(self._best_seen_bytes_per_s, burst.stragglers.link_bytes_per_s)
        unrouted, burst.unrouted = dict.fromkeys(burst.unrouted), []
        yield from burst.route(unrouted, now)

    def burst(self, version_name: str) -> Burst:
        return self._bursts[version_name]

    def end(self, version_name: str) -> None:
        self._bursts.pop(version_name, None)
        self._urgent.pop(version_name, None)
        self._note_load(version_name, {})

    def stripes(self, version: Version) -> int:
        burst = self._bursts.get(version.name)
        return burst.stripes if burst else stripe_count(version.manifest.bytes)

    def slow(self, version_name: str) -> set[str]:
        """The receivers that are slow themselves, not merely fed slowly."""
        burst = self._bursts.get(version_name)
        return set(burst.stragglers.receivers.guilty) if burst else set()

    def _stripes_of(self, version: Version, burst: Burst | None, receivers: Mapping[str, Receiver]) -> int:
        """The number of stripes. It stays fixed for a burst, also across leaders."""
        if burst:
            return burst.stripes
        reported = (each.work.detail.stripes for each in receivers.values() if each.work and each.work.detail)
        in_use = [len(stripes) for stripes in reported if any(stripe.measured_s for stripe in stripes)]
        if in_use:
            return mode(in_use)
        link_bytes_per_s = self._link_bytes_per_s or self._best_seen_bytes_per_s
        return self._stripes_for(version.manifest.bytes, len(receivers), link_bytes_per_s)

    def _load_apart_from(self, version_name: str, machine: str) -> int:
        return self._total_load[machine] - self._load.get(version_name, {}).get(machine, 0)

    def _note_load(self, version_name: str, load: dict[str, int]) -> None:
        if load != (before := self._load.pop(version_name, {})):
            self._total_load.update(load)
            self._total_load.subtract(before)
            for machine in [machine for machine in before if not self._total_load[machine]]:
                del self._total_load[machine]
        if load:
            self._load[version_name] = load
