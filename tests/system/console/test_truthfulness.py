"""The console says nothing untrue, and does not look live when it is not."""

import json
import re
import sys

import pytest
from playwright.sync_api import expect

from tests.support.clusters.api import Http
from tests.support.clusters.console import access, await_on_map, needs_chromium, page
from tests.support.clusters.local import PATIENCE_S, eventually, publish

__all__ = ["access", "page"]
pytestmark = needs_chromium

TROUBLE = "ff6b72"
SERVER = """
import http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    status = 200
    def do_GET(self):
        if self.path == "/fail":
            Handler.status = 500
        self.send_response(Handler.status)
        self.end_headers()
http.server.ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), Handler).serve_forever()
"""
OPACITY = """node => {
  let opacity = 1;
  for (; node; node = node.parentElement) opacity *= getComputedStyle(node).opacity;
  return opacity;
}"""
HAS_INK = """map => map.width > 0
  && map.getContext("2d").getImageData(0, 0, map.width, map.height).data.some(Boolean)"""


@pytest.fixture(scope="module")
def cluster(shared_up, tmp_path_factory):
    runtimes = tmp_path_factory.mktemp("runtimes") / "runtimes.toml"
    command = json.dumps([sys.executable, "-c", SERVER, "{host}", "{port}"])
    runtimes.write_text(
        f'[runtimes.web]\ncommand = {command}\nready = {{ http = "/health" }}\nunhealthy_timeout = 600\n'
        '[runtimes.crash]\ncommand = ["false"]\nready = { stdout = "ready" }\n'
    )
    return shared_up(machines=2, gpus=1, runtimes=str(runtimes))


def test_a_machine_whose_servers_fail_is_marked(cluster, page):
    publish(cluster, "sick:v1", 10_000, warm=0)
    with cluster.client() as client:
        (start,) = client.wait(client.start("sick:v1", runtime="web", gpus=0), PATIENCE_S)
        server = Http(cluster, token="")
        server.url = f"http://{start.endpoint.removeprefix('http://')}"
        server("GET", "/fail")
        page.fill("#find-machine", start.machine)
        page.press("#find-machine", "Enter")
        expect(page.locator("#machine")).to_contain_text(re.compile("1 server ·.*1 server not answering"))
        expect(page.locator("#machine a .warning")).to_contain_text("health")
        await_on_map(page, TROUBLE)
        client.stop(start.id)


def test_a_burst_tells_what_is_so_now(cluster, page):
    publish(cluster, "burst:v1", 10_000, warm=0)
    burst = page.locator("#bursts .item", has_text="burst:v1")
    with cluster.client() as client:
        cluster.fault("kill", "origin")
        try:
            *admitted, refused = client.start("burst:v1", 3)
            expect(burst.locator(".warning")).to_contain_text("cannot use")
            eventually(lambda: client.get_start(admitted[0].id).reason)
            for search in ("origin_unavailable", "code=origin_unavailable"):
                found = client.call("GET", f"/v1/console/starts?search={search}", dict)["items"]
                assert admitted[0].id in [start["id"] for start in found]
        finally:
            cluster.fault("restart", "origin")
        expect(burst).to_contain_text(refused.reason.message)
        expect(burst).to_contain_text("2 of 3 replicas ready")
        client.stop(start.id for start in admitted)
        expect(burst).to_contain_text("0 of 1 replica ready")


def test_a_link_leads_to_exactly_its_starts(cluster, page):
    with cluster.client() as client:
        for version in ("link:v1", "link:v10"):
            publish(cluster, version, 10_000, warm=0)
            client.start(version, gpus=64)
    page.locator("#versions").get_by_title("link:v1", exact=True).click()
    page.get_by_text("Its starts").click()
    expect(page.locator("#start-list a.start")).to_have_count(1)


def test_signing_out_leaves_no_map(page):
    eventually(lambda: page.locator("#map").evaluate(HAS_INK))
    page.get_by_role("button", name="Starts").click()
    page.click("#sign-out")
    page.go_back()
    page.context.set_offline(True)
    page.fill("#token", "anything")
    page.press("#token", "Enter")
    expect(page.locator("#notices")).to_contain_text("Not live")
    assert not page.locator("#map").evaluate(HAS_INK)


def test_counts_and_lists_agree(cluster, page):
    for version in ("base:good", "base:bad", "adapter:v1"):
        publish(cluster, version, 10_000, warm=0)
    with cluster.client() as client:
        good = client.scale("chat", "base:good", 2, gpus=0, with_versions={"adapter": "adapter:v1"})
        client.wait_for_deployment(good, PATIENCE_S)
        adapter = page.locator("#versions .item", has_text="adapter:v1")
        expect(adapter.locator("> span").last).to_have_text("2")
        adapter.click()
        page.fill("#find-machine", "no such machine")
        expect(page.locator("#holders")).to_contain_text("Listed: the 0 that the search")

        client.scale("chat", "base:bad", 2, gpus=0, runtime="crash")
        expect(page.locator("#deployments")).to_contain_text("halted")
        expect(page.locator("#deployments")).not_to_contain_text("replacing base:good")
        expect(page.locator("#deployments")).to_contain_text("serving base:good")

        expect(page.locator("#bursts")).to_contain_text("base:bad")
        client.rollback("chat")
        expect(page.locator("#bursts")).not_to_contain_text("base:bad")
        client.update_deployment("chat", version="base:bad", gpus=0, canary=1, min_ready_s=90)
        for words in (
            "canary of 1",
            "serving base:good2 replicas",
            "ready after 90 s",
            "earlier base:bad",
            "given up",
        ):
            expect(page.locator("#deployments")).to_contain_text(words)
        expect(page.locator("#deployments")).not_to_contain_text("previous base:good")
        expect(page.locator("#deployments")).not_to_contain_text("previous base:good")
        client.delete_deployment("chat")


def test_old_starts_are_never_shown_as_live(cluster, page):
    publish(cluster, "late:v1", 10_000, warm=0)
    page.get_by_role("button", name="Starts").click()
    page.fill("#search", "late:v1")
    listed = page.locator("#start-list")
    expect(listed).to_contain_text("No start matches")
    page.route("**/v1/console/starts?*", lambda _: None)
    eventually(lambda: listed.evaluate(OPACITY) < 0.5)
    page.unroute("**/v1/console/starts?*")

    cluster.fault("pause", "c0")
    try:
        expect(page.locator("#notices")).to_contain_text("so it reads from")
        with cluster.client() as client:
            client.start("late:v1", gpus=64)
        expect(listed).to_contain_text("refused")
    finally:
        cluster.fault("resume", "c0")
    expect(page.locator("#notices")).not_to_contain_text("so it reads from")
    eventually(lambda: listed.evaluate(OPACITY) == 1)
