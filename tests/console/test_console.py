"""The console in a real browser, served by a real cluster."""

import io
import urllib.error
import urllib.request

import pytest
from matplotlib.image import imread
from playwright.sync_api import expect

from tests.support.clusters import PATIENCE_S, eventually, publish
from tests.support.console import CHROMIUM, answer_snapshots, browser_page, made_up_snapshot
from weightline.client import ClusterFile

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on the PATH")
expect.set_options(timeout=PATIENCE_S * 1000)

FETCHING, SERVING, COPY = "f5b14c", "3ecf9a", "58a6ff"


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=3, racks=2, gpus=1, link_bytes_per_s=2_000_000)


@pytest.fixture
def access(cluster):
    return ClusterFile.load(cluster.layout.cluster_file)


@pytest.fixture
def page(access):
    with browser_page() as page:
        page.goto(f"{access.api[0]}/#token={access.token}")
        expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
        yield page


def await_on_map(page, colour):
    def painted():
        pixels = (imread(io.BytesIO(page.locator("#map").screenshot()))[..., :3] * 255).round()
        return (pixels == list(bytes.fromhex(colour))).all(axis=-1).sum() > 50

    eventually(painted)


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
    page.locator("#versions").get_by_text("team/burst:v1").click()
    await_on_map(page, COPY)
    page.fill("#find-version", "nothing")
    expect(page.locator("#versions")).to_contain_text("No version")


def test_names_stay_text_in_a_fleet_of_2000(page):
    markup = '<img src=x onerror="document.title=1">'
    answer_snapshots(page, lambda: made_up_snapshot(2000, 0.5, version=markup))
    expect(page.locator("#totals")).to_contain_text("of 2,000")
    expect(page.locator("#bursts")).to_contain_text(markup)
    assert page.locator("main img").count() == 0
    await_on_map(page, FETCHING)
    assert page.evaluate(
        "(frame => frame.scrollHeight <= frame.clientHeight)(document.getElementById('map-frame'))"
    )


def test_it_says_when_it_is_not_live_and_recovers(cluster, page):
    cluster.fault("kill", "c2")
    expect(page.locator("#catalog")).to_contain_text("2 of 3 voting")
    cluster.fault("kill", "c1")
    expect(page.locator("#notices")).to_contain_text("cannot reach a catalog majority")
    cluster.fault("restart", "c1", "c2")
    expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
    expect(page.locator("#notices")).not_to_contain_text("Not live")
