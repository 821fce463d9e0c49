"""The sites as the API, the console and the metrics show them."""

from weightline.records.site_views import SiteState, SiteView
from weightline.records.sites import Site
from weightline.sites.capacity import CAPACITY, Capacity
from weightline.sites.fleet import Sites
from weightline.sites.flows import FLOWS, Flows


def site_views(sites: Sites, own: Capacity) -> list[SiteView]:
    listed = sites.others() | ({sites.me.name: sites.me} if sites.me else {})
    return [site_view(sites, site, own if site.own else None) for _, site in sorted(listed.items())]


def site_view(sites: Sites, site: Site, capacity: Capacity | None = None) -> SiteView:
    capacity = capacity or sites.summary(site.name, CAPACITY) or Capacity()
    flows, round_trip_s = sites.summary(site.name, FLOWS) or Flows(), sites.round_trip_s(site.name)
    return SiteView(
        name=site.name,
        region=site.region or None,
        state=SiteState.UNREACHABLE if round_trip_s is None else SiteState.REACHABLE,
        machines=capacity.machines,
        free_gpus=capacity.free_gpus,
        received_bytes=sum(flows.received.values()),
        sent_bytes=sum(flows.sent.values()),
        own=site.own,
        guest=site.guest,
        ready_machines=capacity.ready_machines,
        gpus=capacity.gpus,
        fetches=capacity.fetches,
        round_trip_s=round_trip_s and round(round_trip_s, 4),
        received_from=flows.received,
        sent_to=flows.sent,
        addresses=site.controllers,
        removed=site.removed,
        in_step=site.own or sites.is_in_step(site.name),
    )
