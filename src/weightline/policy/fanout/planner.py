"""All the fan-outs under way."""

from collections.abc import Mapping
from random import Random

from weightline.policy.fanout.burst import Burst
from weightline.policy.fanout.members import Receiver
from weightline.records.plans import FetchPlan, Peer
from weightline.records.versions import Version

UPLINK_LINKS = 2.0
"""How many links' worth one version may send out of a rack whose uplink is not known."""


class Fanout:
    def __init__(
        self,
        rng: Random,
        link_bytes_per_s: int | None = None,
        rack_bytes_per_s: int | None = None,
        origin_bytes_per_s: int | None = None,
    ) -> None:
        """The rates are hints. The origin sends one copy of a version, however fast it is."""
        self._rng = rng
        self._link_bytes_per_s = link_bytes_per_s
        self._uplink_links = UPLINK_LINKS
        if link_bytes_per_s and rack_bytes_per_s:
            self._uplink_links = max(1.0, rack_bytes_per_s / link_bytes_per_s / 2)
        self._bursts: dict[str, Burst] = {}
        self._urgent: dict[str, set[str]] = {}

    def plan(
        self, version: Version, receivers: Mapping[str, Receiver], holders: Mapping[str, Peer], now: float
    ) -> dict[str, FetchPlan]:
        """The plans that are new or changed. Call it when either map changes, and four times a second."""
        burst = self._bursts.get(version.name)
        if burst is None:
            burst = self._bursts[version.name] = Burst(version.manifest, self._rng)
        burst.observe(receivers, holders, now)
        self._urgent[version.name] = urgent = {name for name, each in receivers.items() if each.urgent}
        spares = receivers.keys() - urgent
        paused = {name for others in self._urgent.values() for name in spares & others}

        def load_elsewhere(name: str) -> int:
            others = (other for other in self._bursts.values() if other is not burst)
            return sum(len(member.children) for other in others if (member := other.members.get(name)))

        burst.arrange(paused, load_elsewhere, self._link_bytes_per_s or 0, self._uplink_links, now)
        return burst.new_plans()

    def end(self, version_name: str) -> None:
        self._bursts.pop(version_name, None)
        self._urgent.pop(version_name, None)

    def slow(self, version_name: str) -> set[str]:
        """The receivers that are slow themselves, not merely fed slowly."""
        burst = self._bursts.get(version_name)
        return set(burst.pace.receivers.guilty) if burst else set()
