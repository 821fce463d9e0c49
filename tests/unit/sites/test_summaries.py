"""Summaries stay within their share of the link, and arrive all the same."""

from random import Random
from types import SimpleNamespace

from weightline.net.channel import frame
from weightline.policy.state import CatalogState
from weightline.records.machines import Inventory
from weightline.records.sites import Site
from weightline.sites import Topic
from weightline.sites.fleet import TICK_S
from weightline.sites.flows import FLOWS, Flows
from weightline.sites.holdings import SiteCopies
from weightline.sites.links import Links
from weightline.sites.messages import Beat, Summary
from weightline.sites.summaries import MOST_BYTES, Summaries

HEADERS = 22 + 2 * 52
"""Of TLS, and of TCP and IP for a message and its acknowledgement."""
NEWS = Topic("news", int, for_guests=True)


class Leader:
    """A site's summaries on a made-up clock. What it sends to `s1` is delivered."""

    def __init__(self, name, sites, guest=False):
        self.now, self.sent_bytes, self.state = 0.0, 0, CatalogState()
        known = {f"s{n}": Site(f"s{n}", guest=guest and n == 1) for n in range(sites)}
        home = SimpleNamespace(me=known[name], known=known, leads=True, tell_followers=lambda _: None)
        home.monotonic = home.awake_s = lambda: self.now
        self.links = Links(home)
        self.summaries = Summaries(home, self.links)
        self.holdings = SiteCopies(self.state, self.summaries)
        if name == "s0":
            self.other = Leader("s1", sites)
            for site in list(known)[1:]:
                channel = SimpleNamespace(closed=False, send=lambda message, to=site: self._send(to, message))
                self.summaries.linked(SimpleNamespace(site=site, channel=channel))

    def hold(self, machine, versions):
        self.holdings.catalog_changed([self.state.apply(Inventory(machine, 1, 1, tuple(versions), ""))])

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            self.holdings.tick()
            self.summaries.tick()

    def _send(self, site, message):
        self.sent_bytes += len(frame(message)) + HEADERS
        if site == "s1":
            self.other.summaries.heard(Summary("s0", message.parts), pass_on=False)


def test_a_busy_site_among_100_with_70_000_versions_sends_under_a_megabit():
    site, rng, seconds = Leader("s0", 100), Random(0), 600
    site.summaries.publish(NEWS, lambda: int(site.now))
    site.summaries.publish(FLOWS, lambda: Flows(*[{f"s{n}": int(site.now * 1e9) for n in range(100)}] * 2))
    site.hold("m0", held := [f"model-{n}:v1" for n in range(70_000)])
    for second in range(seconds):
        if second % 5 == 0:
            site.hold("m1", [f"adapter-{rng.random()}:v1"])
        site.wait(1)
        assert second < 10 or site.now - site.other.summaries.summary("s0", NEWS) < 10
    beats = 99 * seconds / site.links.beat_s * (len(frame(Beat(2**31, 1.0, 1.0))) + HEADERS)
    print(bits_per_s := 8 * (site.sent_bytes + beats) / seconds)
    assert bits_per_s < 1_000_000
    holds = site.other.holdings.holds
    assert all(holds("s0", name) for name in held)
    assert sum(holds("s0", f"absent-{n}:v1") for n in range(10_000)) < 100


def test_a_copy_is_heard_of_within_seconds_and_so_is_its_end():
    site = Leader("s0", 100)
    for versions in (["a:1"], []):
        site.hold("m0", versions)
        site.wait(3)
        assert site.other.holdings.holds("s0", "a:1") == bool(versions)


def test_a_guest_hears_only_what_is_meant_for_guests():
    site = Leader("s0", 2, guest=True)
    site.summaries.publish(NEWS, lambda: 7)
    site.summaries.publish(FLOWS, lambda: Flows({"origin": 1}))
    site.hold("m0", ["secret:1"])
    site.wait(5)
    heard = site.other.summaries.summary
    assert (heard("s0", NEWS), heard("s0", FLOWS), site.other.holdings.holds("s0", "secret:1")) == (
        7,
        None,
        False,
    )


def test_a_summary_that_is_unreadable_or_too_large_counts_as_none():
    summaries = Leader("s1", 2).summaries
    summaries.heard(Summary("s0", {NEWS.name: b"\xc1"}), pass_on=False)
    summaries.heard(Summary("s0", {"large": bytes(MOST_BYTES)}), pass_on=False)
    assert (summaries.summary("s0", NEWS), summaries.part("s0", "large")) == (None, None)


def test_whoever_missed_a_part_gets_it_although_it_never_changes():
    site, follower = Leader("s0", 3), Leader("s2", 3)
    site.summaries.publish(NEWS, lambda: 7)
    site.wait(2)
    site.other.summaries.forget("s0")
    site.summaries._home.tell_followers = lambda summary: follower.summaries.heard(summary, pass_on=False)
    site.wait(30)
    assert site.other.summaries.summary("s0", NEWS) == follower.summaries.summary("s0", NEWS) == 7
