"""Prometheus metrics of the fleet's sites, as this controller sees them."""

from collections.abc import Iterator
from dataclasses import dataclass

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from weightline.sites import Sites
from weightline.sites.flows import FLOWS, Flows


@dataclass
class SiteMetrics:
    """The other site's label is `peer`, since `site` is what a shared Prometheus calls this one."""

    sites: Sites

    def collect(self) -> Iterator[Metric]:
        sites = self.sites
        round_trips_s = {name: sites.round_trip_s(name) for name in sites.others()}
        away = sum(each is None for each in round_trips_s.values())
        counts = GaugeMetricFamily(
            "weightline_sites", "Other sites that are reachable or unreachable.", labels=["state"]
        )
        counts.add_metric(["reachable"], len(round_trips_s) - away)
        counts.add_metric(["unreachable"], away)
        yield counts
        if sites.me is None:
            return
        reachable = GaugeMetricFamily("weightline_site_reachable", "1 if the peer is heard.", labels=["peer"])
        trips = GaugeMetricFamily(
            "weightline_site_round_trip_seconds", "The round trip to the peer site's leader.", labels=["peer"]
        )
        for name, seconds in round_trips_s.items():
            reachable.add_metric([name], seconds is not None)
            if seconds is not None:
                trips.add_metric([name], seconds)
        yield from (reachable, trips)
        flows = sites.summary(sites.me.name, FLOWS) or Flows()
        for way, amounts in (("received", flows.received), ("sent", flows.sent)):
            family = CounterMetricFamily(
                f"weightline_site_{way}_bytes",
                f"Weights {way}. The peer is another site, or origin.",
                labels=["peer"],
            )
            for name, amount in amounts.items():
                family.add_metric([name], amount)
            yield family
        yield CounterMetricFamily(
            "weightline_site_summary_bytes",
            "What this controller has sent to tell other sites of its own.",
            sites.summaries.sent_bytes,
        )
