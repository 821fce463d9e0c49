"""Whatever plans and other sites say, each end lets weights pass only as its own records allow."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.policy.fanout import version_of
from weightline.policy.sites.desk import GONE_AFTER_S, Desk
from weightline.policy.sites.entrances import Entrances
from weightline.policy.sites.passage import passage
from weightline.policy.sites.trees import SiteTrees
from weightline.policy.state import CatalogState
from weightline.records.crossings import Feed, Need, Offer, Outlet, Visit
from weightline.records.plans import FetchPlan, Peer, Route, StripeState
from weightline.records.sites import Site
from weightline.records.versions import Terms
from weightline.transfer.routing import Fault, Router

SIZE = 64_000_000
VERSION = replace(version_of(SIZE), terms=Terms(only_in=("eu",), guests=("rented",)))
SITES = {
    site.name: site
    for site in (
        Site("paris", "eu"),
        Site("oslo", "eu"),
        Site("rome", "eu", removed=True),
        Site("ohio", "us"),
        Site("rented", "us", guest=True),
        Site("other-guest", "eu", guest=True),
    )
}


def records_of(own: str) -> dict[str, Site]:
    return SITES | {own: replace(SITES[own], own=True)}


class Neighbours:
    def __init__(self, own: str) -> None:
        self.record_of = records_of(own).get
        self.own = lambda: self.record_of(own)
        self.offers = self.holders = lambda *_: {}


def need_of(site: str, rate: int = 1_000_000) -> Need:
    return Need(SIZE, (StripeState(SIZE // 4),) * 4, Offer("", (Outlet(site, "g", "h:1"),), rate), rate)


@pytest.mark.parametrize(("own", "served"), [("paris", ["rented"]), ("ohio", [])])
def test_the_origin_is_read_only_for_an_admitted_guest(own: str, served: list[str]) -> None:
    state = CatalogState()
    for record in (VERSION, *records_of(own).values()):
        state.apply(record)
    answers = {site: passage(state, Visit(site, VERSION.name), "g", bool) for site in (*SITES, "unknown")}
    assert [site for site, answer in answers.items() if answer.files or not answer.refusal] == served


@pytest.mark.parametrize(("own", "sources"), [("paris", ["oslo/g"]), ("ohio", [])])
def test_a_site_dials_only_those_from_which_the_version_may_pass(own: str, sources: list[str]) -> None:
    entrances = Entrances()
    entrances.neighbours = Neighbours(own)
    entrances.observe(VERSION, [None], False, Counter(), 0.0)
    outlets = tuple(Outlet(site, "g", "h:1") for site in (*SITES, "unknown") if site != own)
    entrances.take({VERSION.name: (Feed(outlets),)})
    assert [peer.name for peer in entrances.routed(VERSION.name, FetchPlan()).route(0).peers] == sources


def offer_of(site: str, gateways: str) -> Offer:
    return Offer("eu", tuple(Outlet(site, name, f"{name}:1") for name in gateways))


def guest_beside(offer: Offer) -> Entrances:
    entrances = Entrances()
    entrances.neighbours = Neighbours("rented")
    entrances.neighbours.offers = lambda: {"paris": offer}
    return entrances


def test_a_holders_gateway_that_has_gone_leaves_the_plan() -> None:
    trees = SiteTrees(4)
    trees.hear("oslo", need_of("oslo"), 0.0)
    for now, gateways in enumerate(["ab", "b"]):
        trees.plan({"paris": offer_of("paris", gateways)}, now)
        assert {each.gateway for feed in trees.feeds["oslo"] for each in feed.sources} == set(gateways)


def test_each_stripe_of_a_guest_can_turn_to_other_gateways_of_the_site_that_feeds_it() -> None:
    entrances = guest_beside(offer := offer_of("paris", "abc"))
    entrances.observe(VERSION, [None], False, Counter(), 0.0)
    entrances.take({VERSION.name: tuple(Feed((each,)) for each in offer.outlets)})
    for route in entrances.routed(VERSION.name, FetchPlan((Route(),) * 3)).routes:
        assert {peer.name for peer in route.peers} == {"paris/a", "paris/b", "paris/c"}


def test_a_guest_turns_to_a_gateway_once_its_own_holder_has_given_nothing_for_a_while() -> None:
    entrances, holder = guest_beside(offer_of("paris", "a")), Peer("m1", "", "m1:1")
    entrances.find_ways_out(VERSION)
    router = Router("m2", entrances.routed(VERSION.name, FetchPlan((Route((holder,)),))).route(0), 0.0)
    router.back_off(holder, Fault.UNREACHABLE, "it refuses connections", 0.0)
    assert router.choose(1.0) is None and router.choose(10.0).name == "paris/a"


def test_a_site_is_in_no_tree_of_a_version_that_waits_its_turn() -> None:
    entrances = Entrances()
    entrances.neighbours = Neighbours("paris")
    entrances.observe(VERSION, [None], False, Counter(), 0.0)
    entrances.put_off([VERSION.name])
    assert not entrances.needs()
    entrances.put_off([])
    assert list(entrances.needs()) == [VERSION.name]


def test_a_site_hears_from_its_plan_whether_it_feeds_others() -> None:
    trees, entrances = SiteTrees(4), Entrances()
    entrances.neighbours = Neighbours("paris")
    entrances.observe(VERSION, [None], False, Counter(), 0.0)
    for site, feeds_others in (("paris", False), ("oslo", True)):
        trees.hear(site, need_of(site), 0.0)
        trees.plan({}, 0.0)
        entrances.take({VERSION.name: trees.feeds["paris"]})
        assert entrances.feeds_others(VERSION.name) == feeds_others


def test_a_lone_cluster_has_no_entrance() -> None:
    assert not Entrances().concerns(VERSION.name, is_held=False)


@pytest.mark.parametrize("posing_as", ["rented", "oslo"])
def test_a_guest_cannot_offer_itself_or_speak_for_another(posing_as: str) -> None:
    desk = Desk(lambda _: {})
    desk.hear(SITES["rented"], {"m:1": need_of(posing_as, 10**9)}, 0.0)
    desk.hear(SITES["paris"], needs := {"m:1": need_of("paris")}, 0.0)
    desk.plan(1.0)
    assert desk.feeds("paris", needs) == {"m:1": (Feed(),) * 4}


def test_the_slower_site_waits_for_its_plan_and_takes_over_from_one_that_falls_silent() -> None:
    desk, needs = Desk(lambda _: {}), {"m:1": need_of("oslo")}
    desk.hear(SITES["paris"], {"m:1": need_of("paris", 2_000_000)}, 0.0)
    [interim] = desk.hear(SITES["oslo"], needs, 0.0)["m:1"]
    assert interim.origin_after_s > 0
    for now, sources in ((1.0, ["paris"]), (GONE_AFTER_S + 1, [])):
        desk.hear(SITES["oslo"], needs, now)
        desk.plan(now)
        assert all(
            [each.site for each in feed.sources] == sources for feed in desk.feeds("oslo", needs)["m:1"]
        )


def test_sites_that_trickle_in_are_placed_in_batches_that_are_a_hop_apart() -> None:
    desk, needs, placed_at = Desk(lambda _: {}), {}, {}
    for tick in range(240):
        if tick % 4 == 0 and tick < 200:
            needs[f"s{tick}"] = {"m:1": need_of(f"s{tick}")}
        for site, need in needs.items():
            desk.hear(Site(site), need, tick / 20)
        desk.plan(tick / 20)
        placed_at = {site: tick for site, need in needs.items() if desk.feeds(site, need)} | placed_at
    assert len(set(placed_at.values())) <= 14
    assert max(placed_at[site] - int(site[1:]) for site in needs) <= 21


@pytest.mark.parametrize(
    ("link", "wan", "is_paced"), [(None, 4e6, True), (2e6, 4e6, False), (8e6, None, False)]
)
def test_gateways_are_paced_only_by_a_sites_configured_rate(link, wan, is_paced) -> None:
    entrances = Entrances(link, wan)
    entrances.neighbours = Neighbours("paris")
    entrances.observe(VERSION, [None], False, Counter(), 0.0)
    entrances.take({VERSION.name: (Feed((Outlet("oslo", "g", "h:1"),)),)})
    [peer] = entrances.routed(VERSION.name, FetchPlan()).route(0).peers
    assert peer.crossing.bytes_per_s * peer.crossing.is_paced == 1e6 * is_paced
