"""The console's page of sites, in a real browser."""

from playwright.sync_api import expect

from tests.support.clusters.api import Http
from tests.support.clusters.console import browser_page, needs_chromium
from tests.support.clusters.local import eventually, publish
from tests.support.clusters.sites import run_in
from weightline.client import ClusterFile

pytestmark = needs_chromium


def test_the_page_and_the_metrics_show_each_sites_health_and_the_flows(up):
    lab = up(sites=[{"name": "paris", "region": "eu"}, {"name": "ohio"}], machines=1, controllers=1)
    access = ClusterFile.load(lab.layout.cluster_file)
    with browser_page() as page:
        page.goto(f"{access.api[0]}/#token={access.token}")
        page.get_by_role("button", name="Sites").click()
        ohio = page.locator("#site-list a", has_text="ohio")
        expect(ohio).to_contain_text("1 of 1")
        expect(page.locator("#site-list a", has_text="paris")).to_contain_text("this site")
        expect(page.locator("#scope")).to_contain_text("for this site, paris, alone")

        publish(lab, "m:1", warm=0)
        with lab.client("ohio") as client:
            run_in(client, "m:1")
        expect(page.locator("#flow-list")).to_contain_text("origin → ohio")
        expect(page.locator("#ring path")).to_have_count(1)
        page.locator("#site-list a", has_text="paris").click()
        expect(page.locator("#flow-list")).to_contain_text("No weights have crossed")

        lab.fault("cut", "site:ohio")
        expect(ohio).to_contain_text("unreachable")
        expect(page.locator("#notices")).to_contain_text("cannot be reached: ohio")
    lines = {'weightline_site_reachable{peer="ohio"} 0.0', 'weightline_sites{state="unreachable"} 1.0'}
    eventually(lambda: lines <= set(Http(lab)("GET", "/metrics").body.splitlines()))
