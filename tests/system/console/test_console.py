"""The console in a real browser, served by a real cluster."""

import json
import math
import re
import signal
import sys
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import expect

from tests.support.clusters.api import Http
from tests.support.clusters.console import (
    access,
    answer_snapshots,
    await_on_map,
    browser_page,
    made_up_snapshot,
    needs_chromium,
    page,
)
from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas, weightline_json
from tests.support.clusters.real import real_cluster
from weightline.client import ClusterFile

__all__ = ["access", "page"]
pytestmark = needs_chromium

FETCHING, SERVING, COPY = "f5b14c", "3ecf9a", "58a6ff"
MARKUP = '<img src=x onerror="document.title=1">'


@pytest.fixture(scope="module")
def cluster(shared_up, tmp_path_factory):
    runtimes = tmp_path_factory.mktemp("runtimes") / "runtimes.toml"
    crash = [sys.executable, "-c", f"raise SystemExit('{MARKUP}')"]
    runtimes.write_text(f'[runtimes.crash]\ncommand = {json.dumps(crash)}\nready = {{ stdout = "ready" }}\n')
    return shared_up(machines=3, racks=2, gpus=1, link_bytes_per_s=2_000_000, runtimes=str(runtimes))


def test_signing_in_keeps_the_token_out_of_urls(access):
    with browser_page() as page:
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.goto(access.api[1])
        for wrong in ("not-the-token", "žeton"):
            page.fill("#token", wrong)
            page.press("#token", "Enter")
            expect(page.locator("#sign-in-error")).to_contain_text("token")
        page.fill("#token", f" {access.token} ")
        page.press("#token", "Enter")
        expect(page.locator("#totals")).to_contain_text("of 3")
        page.click("#sign-out")
        assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
        page.fill("#token", "not-the-token")
        page.press("#token", "Enter")
        expect(page.locator("#sign-in-error")).to_contain_text("does not accept")
        assert "of 3" not in page.locator("body").text_content()
        page.goto(f"{access.api[1]}/#token={access.token}")
        expect(page.locator("#totals")).to_be_visible()
        assert not any(access.token in url for url in (*urls, page.url))
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(f"{access.api[0]}/v1/console")


def test_a_burst_from_its_first_byte_to_idle_copies(cluster, page):
    publish(cluster, "team/burst:v1", 16_000_000, warm=0)
    with cluster.client() as client:
        client.scale("chat", "team/burst:v1", 3)
        expect(page.locator("#bursts")).to_contain_text("0 of 3 replicas ready")
        await_on_map(page, FETCHING)
        expect(page.locator("#deployments")).to_contain_text("3 / 3")
        await_on_map(page, SERVING)

        page.locator("#map").click(position={"x": 30, "y": 45})
        expect(page.locator("#tooltip")).to_contain_text("m0")
        expect(page.locator("#machine")).to_contain_text(next(client.starts(machine="m0")).id)
        client.delete_deployment("chat")
    page.locator("#versions").get_by_title("team/burst:v1").click()
    await_on_map(page, COPY)
    page.reload()
    expect(page.locator("#holders .tight")).to_have_text([re.compile(f"m{i}.*on disk") for i in range(3)])
    expect(page.locator("#holders")).to_contain_text("Published by admin from /")
    expect(page.locator("#machine")).to_contain_text("m0")
    page.fill("#filter", "nothing")
    expect(page.locator("#versions")).to_contain_text("No version")


def test_names_stay_text_in_a_fleet_of_2000(page):
    answer_snapshots(page, lambda: made_up_snapshot(2000, 0.5, version=MARKUP))
    expect(page.locator("#totals")).to_contain_text(re.compile(r"of 2,000 · \d+ silent · \d+ set aside"))
    expect(page.locator("#bursts")).to_contain_text(MARKUP)
    assert page.locator("main img").count() == 0
    await_on_map(page, FETCHING)
    assert page.evaluate(
        "(frame => frame.scrollHeight <= frame.clientHeight)(document.getElementById('map-frame'))"
    )


def fits_the_width(page):
    return page.evaluate("document.documentElement.scrollWidth <= innerWidth")


@pytest.mark.parametrize("width", [1440, 375])
def test_which_starts_failed_and_why(cluster, access, width):
    version = f"a-team-with-a-long-name/and-a-model-whose-name-is-even-longer-{width}:the-tag"
    publish(cluster, version, 10_000, warm=0)
    with cluster.client() as client, browser_page(width) as page:
        [refused] = client.start(version, gpus=64)
        page.goto(f"{access.api[0]}/#token={access.token}")
        crashed = client.start(version, 2, runtime="crash", gpus=0)
        burst = page.locator("#bursts .item", has_text=version)
        expect(burst.first).to_contain_text("3 failed")
        expect(burst).to_contain_text("0 of 3 replicas ready")
        tag, box = burst.get_by_text(":the-tag").bounding_box(), burst.locator(".name").bounding_box()
        assert tag["x"] + tag["width"] <= box["x"] + box["width"] + 1
        assert fits_the_width(page)

        burst.click()
        rows = page.locator("#start-list a.start")
        expect(rows).to_have_count(3)
        expect(rows.last).to_contain_text(refused.reason.message)
        rows.filter(has_text=crashed[0].id).click()
        page.reload()
        expect(page.locator("#explanation")).to_contain_text(MARKUP)
        expect(page.locator("#explanation")).to_contain_text("Never ready")
        expect(page.locator("#reasons")).to_contain_text("server_exited")
        assert fits_the_width(page)
        assert page.locator("main img").count() == 0
        page.fill("#search", refused.id.upper())
        expect(rows).to_have_count(1)


def test_the_p99_wait_and_why_a_start_was_slow(cluster, page):
    publish(cluster, "slow:v1", 10_000, warm=0)
    with cluster.client() as client:
        cluster.fault("kill", "origin")
        [slow] = client.start("slow:v1", gpus=0)
        expect(page.locator("#notices")).to_contain_text("the origin has not answered")
        eventually(lambda: "origin has not" in str(weightline_json("status", cluster=cluster)["notices"]))
        cluster.fault("restart", "origin")
        client.wait([slow], PATIENCE_S)
        expect(page.locator("#notices")).not_to_contain_text("origin")
        client.stop([slow.id])
        waits = sorted(each.running_at - each.created_at for each in client.starts() if each.running_at)
    p99 = waits[math.ceil(0.99 * len(waits)) - 1]
    tile = page.locator("#totals a", has_text="p99 wait")
    expect(tile.locator(".figure")).to_have_text(f"{round(p99, 3):.3g} s")
    tile.click()
    page.fill("#search", "slow:v1")
    page.locator("#start-list a.start", has_text=slow.id).click()
    expect(page.locator("#explanation")).to_contain_text(re.compile("What held it up.*origin_unavailable"))
    expect(page.locator("#sources")).to_contain_text("At the origin")


def test_a_roll_names_the_version_that_it_replaces(cluster, page):
    for version in ("roll:old", "roll:new"):
        publish(cluster, version, 10_000, warm=0)
    with cluster.client() as client:
        client.wait_for_deployment(client.scale("rolled", "roll:old", 2, gpus=0), PATIENCE_S)
        client.scale("rolled", "roll:new", 2, gpus=0, runtime="crash")
        expect(page.locator("#deployments")).to_contain_text(re.compile("roll:new.*replacing roll:old"))
        client.delete_deployment("rolled")


def test_a_silent_machines_server_is_not_counted_and_is_then_lost(up):
    cluster = up(machines=2, controllers=1, gpus=1)
    access = ClusterFile.load(cluster.layout.cluster_file)
    publish(cluster, "quiet:v1", 10_000)
    first, _ = run_replicas(cluster, "quiet:v1", 2)
    with browser_page() as page:
        page.goto(f"{access.api[0]}/#view=starts&show=unserved&token={access.token}")
        cluster.fault("kill", first.machine)
        expect(page.locator("#totals")).to_contain_text("Machines ready1of 2 · 1 silent")
        expect(page.locator("#totals")).to_contain_text("Servers running11 not answering")
        # A silent machine's GPUs and copies count, as in `status`, but none of its GPUs is free.
        expect(page.locator("#totals")).to_contain_text(
            re.compile("GPUs in use100%2 of 2Disks.* in 2 copies")
        )
        weightline_json("declare-dead", first.machine, cluster=cluster)
        expect(page.locator("#totals")).to_contain_text(re.compile("GPUs in use100%1 of 1Disks.* in 1 copy"))
        expect(page.locator("#start-list a.start")).to_contain_text([re.compile(f"{first.id}lost")])
        page.goto(f"{access.api[0]}/console/#machine={first.machine}")
        expect(page.locator("#machine")).to_contain_text("1 GPU, none available")


def test_it_carries_on_from_another_controller_over_https():
    with real_cluster() as real:
        access = ClusterFile.load(real.setup / "cluster.json")
        with browser_page(trusted=access.api) as page:
            page.goto(f"{access.api[0]}/#view=starts&token={access.token}")
            assert page.url.startswith("https://")
            expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
            real.processes["c0"].send_signal(signal.SIGSTOP)
            expect(page.locator("#notices")).to_contain_text("so it reads from")
            real.processes["c0"].kill()
            expect(page.locator("#catalog")).to_contain_text("2 of 3 voting")
            page.fill("#search", "anything")
            page.get_by_role("button", name="1 day").click()
            expect(page.locator("#totals")).to_contain_text("last day")
            expect(page.locator("#start-list")).to_contain_text("No start matches")
            page.locator("#notices a").first.click()
            expect(page).to_have_url(re.compile(f"^(?!{access.api[0]}).*view=starts"))
            expect(page.locator("#sign-in")).to_be_visible()


def test_only_the_controllers_own_pages_may_read_across_origins(cluster, access):
    for origin, allowed in ((access.api[1], access.api[1]), ("http://127.0.0.1:1", None)):
        reply = Http(cluster)("GET", "/v1/console", Origin=origin)
        assert reply.headers["Access-Control-Allow-Origin"] == allowed
    assert Http(cluster, token="")("GET", "/v1/console/starts", Origin=access.api[1]).status == 401


def test_it_says_when_it_is_not_live_and_recovers(cluster, page):
    cluster.fault("kill", "c2")
    expect(page.locator("#catalog")).to_contain_text("2 of 3 voting")
    cluster.fault("kill", "c1")
    expect(page.locator("#notices")).to_contain_text("cannot reach a catalog majority")
    cluster.fault("restart", "c1", "c2")
    expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
    expect(page.locator("#notices")).not_to_contain_text("Not live")


def test_a_named_token_stays_signed_in_while_the_catalog_is_away_and_across_a_reload(cluster, access):
    with cluster.client() as client, browser_page() as page:
        page.goto(f"{access.api[0]}/#token={client.make_token('watcher', 'read').token}")
        expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
        cluster.fault("kill", "c1", "c2")
        try:
            expect(page.locator("#notices")).to_contain_text("Not live")
            page.reload()
            expect(page.locator("#notices")).to_contain_text("Not live")
        finally:
            cluster.fault("restart", "c1", "c2")
        expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")


def test_a_replica_of_several_machines_is_one_row_and_names_its_members(up):
    cluster = up(machines=2, controllers=1)
    publish(cluster, "big:v1", warm=0)
    (start,) = run_replicas(cluster, "big:v1", machines=2)
    access = ClusterFile.load(cluster.layout.cluster_file)
    with browser_page() as page:
        page.goto(f"{access.api[0]}/#token={access.token}&view=starts")
        rows = page.locator("#start-list a.start")
        expect(rows).to_contain_text([f"{start.machine} +1"])
        rows.click()
        expect(page.locator("#explanation")).to_contain_text(f"Rank 1 {start.members[1].machine}running")
