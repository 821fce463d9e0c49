"""What is in view, on small screens too. The page's files and the API's answers are served by the test."""

import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.resources import files
from urllib.parse import urlsplit

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import Page, Route, expect

from tests.support.clusters.console import answer_snapshots, browser_page, made_up_snapshot, needs_chromium
from weightline.controller.api.snapshot import BurstRow, WorkRow
from weightline.controller.api.waits import Column, Quantiles, Waits
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase

pytestmark = needs_chromium

NOW = 1_800_000_000
LONG = "a-team-with-a-long-name/llama-3.1-405b-instruct-tuned-for-sql-fp8-dynamic:2027-01-08"
START = {
    "version": LONG,
    "state": "running",
    "machine": "gpu-1",
    "members": [],
    "source": "peer",
    "created_at": NOW - 9,
    "running_at": NOW,
    "owner": {"namespace": "shop", "name": "chat-0"},
    "site": "far",
    "next_version": "m:next",
    "attachments": {"sql": {"version": "lora:1", "state": "attached"}},
}
OTHERS = [
    {"why": "has free GPUs", "count": 7, "machines": []},
    {"why": "is not m0", "count": 1, "machines": []},
    {"why": "m:1 is retired", "count": 2, "machines": []},
]
SITE = {"name": "far", "state": "reachable", "round_trip_s": 0, "sent_to": {}, "received_from": {}}
SITE |= dict.fromkeys(("machines", "ready_machines", "gpus", "free_gpus", "received_bytes", "sent_bytes"), 1)
CURVES = """
window.bends = [];
const curve = CanvasRenderingContext2D.prototype.quadraticCurveTo;
CanvasRenderingContext2D.prototype.quadraticCurveTo = function (x, y, ...end) {
  bends.push(x >= 0 && y >= 0 && x <= this.canvas.width && y <= this.canvas.height + 1);
  curve.call(this, x, y, ...end);
};
"""


def answer(route: Route) -> None:
    url, none = urlsplit(route.request.url), Quantiles(0, None, None, None)
    if url.path.startswith("/console/"):
        name = url.path.removeprefix("/console/") or "index.html"
        return route.fulfill(path=str(files("weightline.controller.console") / "static" / name))
    age = "old" if "before=new" in url.query else "new"
    body = {
        "waits": Waits(3600, none, {}, {}, [Column(NOW, none, 0)]),
        "starts": {"now": NOW, "more": True, "items": [START | {"id": f"{age}-{at}"} for at in range(50)]},
        "explanation": {
            "start": START,
            "decisions": ["why"] * 30,
            "seconds": {},
            "others": OTHERS,
            "delays": [],
        },
        "sites": {"items": [SITE]},
    }[url.path.rpartition("/")[2]]
    return route.fulfill(body=msgspec.json.encode(body))


@contextmanager
def console(width: int, height: int, link: str = "", **changes: object) -> Iterator[Page]:
    with browser_page(width, height) as page:
        page.add_init_script(CURVES)
        page.route("**/*", answer)
        answer_snapshots(page, lambda: replace(made_up_snapshot(400, 0.5, LONG), **changes))
        page.goto(f"http://127.0.0.1/console/#token=any&{link}")
        yield page
        page.goto("about:blank")


def test_a_start_that_is_tapped_on_a_phone_opens_in_view():
    with console(390, 720, "view=starts") as page:
        page.locator("#start-list a.start").nth(20).click()
        for fact in ("Pod shop/chat-0", "Sitefar", "Reloadingto m:next", "sql = lora:1"):
            expect(page.locator("#explanation")).to_contain_text(fact)
        for why in ("Each of 7 machines has free GPUs", "1 machine is not m0", "2 machines: m:1 is retired"):
            expect(page.locator("#explanation")).to_contain_text(why)
        expect(page.locator("#start h2")).to_be_in_viewport()
        expect(page.locator("#explanation .name").first).to_be_in_viewport(ratio=1)
        assert page.locator("#explanation a", has_text="gpu-1").count() == 0
        assert min(each.bounding_box()["height"] for each in page.locator("button:visible").all()) >= 36


def test_the_list_of_starts_begins_in_view_and_follows_the_address():
    with console(1024, 700, "view=starts") as page:
        first = page.locator("#start-list a.start").first
        expect(page.locator("#chart .plot")).to_be_visible()
        expect(first).to_be_in_viewport(ratio=1)
        page.get_by_text("Older").click()
        expect(first).to_have_attribute("href", re.compile("old-0"))
        expect(first).to_be_in_viewport()
        page.fill("#search", "typed")
        expect(page).to_have_url(re.compile("typed"))
        page.go_back()
        expect(page.locator("#search")).to_have_value("")


def test_failed_bursts_leave_the_deployments_in_view_and_no_name_is_cut():
    failure = Reason(Code.SERVER_EXITED, "exit status 1")
    with console(
        1366, 768, bursts=[BurstRow(f"{LONG}.{at}", failed=2, failure=failure) for at in range(9)]
    ) as page:
        expect(page.locator("#bursts .item")).to_have_count(9)
        expect(page.locator("#deployments")).to_be_in_viewport(ratio=1)
        cut = "names => names.filter((name) => name.scrollWidth > name.clientWidth + 1).length"
        assert page.locator(".name, .name *").evaluate_all(cut) == 0


def test_enter_opens_what_the_search_finds_and_lines_stay_on_the_map():
    with console(1440, 860) as page:
        page.wait_for_function("bends.length > 40")
        assert page.evaluate("bends.every(Boolean)")
        for typed, machine in ("GPU-1", "gpu-1"), (" r1", "gpu-40"), ("u-39", "gpu-39"):
            page.fill("#find-machine", typed)
            page.press("#find-machine", "Enter")
            expect(page).to_have_url(re.compile(f"machine={machine}$"))


def test_a_fetch_gets_no_estimate_from_its_first_bytes():
    bursts = [BurstRow(f"m:{done}", waiting=10, progress=done, eta_s=20) for done in (0.01, 1)]
    with console(1440, 860, bursts=bursts) as page:
        expect(page.locator("#bursts .item").last).to_contain_text("about 20 s left")
        expect(page.locator("#bursts .item").first).not_to_contain_text("left")


def test_the_table_of_sites_has_headings_on_a_phone_and_no_round_trip_before_it_is_timed():
    with console(390, 720, "view=sites") as page:
        expect(page.locator("#site-list .titles > :visible")).to_have_text(["Site", "State", "Free GPUs"])
        expect(page.locator("#site-list a > :nth-child(6)")).to_have_text("\N{EN DASH}")


def test_a_bursts_rate_covers_its_further_versions_and_counts_each_machine_once():
    work = [WorkRow(version, Phase.FETCHING, 1, 9, 1000, ("origin",)) for version in ("b:1", "l:1", "x:1")]
    machines = [replace(each, work=work) for each in made_up_snapshot(3, 0).machines]
    with console(1440, 860, machines=machines, bursts=[BurstRow("b:1", waiting=3, further=["l:1"])]) as page:
        expect(page.locator("#bursts")).to_contain_text("3 machines fetching · 3 from the origin6 kB/s")


def test_a_live_burst_keeps_its_share_beside_a_failure():
    bursts = [BurstRow("m:1", waiting=3, failed=1, progress=2), BurstRow("m:2", failed=1)]
    with console(1440, 860, bursts=bursts) as page:
        expect(page.locator("#bursts .item > .row:first-child")).to_have_text(
            ["m:150% · 1 failed", "m:21 failed"]
        )


def test_the_fleet_names_its_site_and_what_fills_its_disks():
    machines = [replace(each, copies=0, fetches=1) for each in made_up_snapshot(3, 0).machines]
    with console(1440, 860, machines=machines, site="paris") as page:
        expect(page.locator("#totals")).to_contain_text("in 0 copies and 3 fetches")
        expect(page.locator("header")).to_contain_text("Site paris")


@pytest.mark.parametrize("width", [390, 850, 901, 1024, 1251])
def test_no_tile_sits_alone_in_part_of_a_row_and_no_figure_is_cut(width):
    with console(width, 768) as page:
        tiles = page.locator("#totals .card")
        expect(tiles.last).to_contain_text("GB/s")
        rows = Counter[float]()
        for box in (tile.bounding_box() for tile in tiles.all()):
            rows[box["y"]] += box["width"]
        assert min(rows.values()) > 0.85 * page.locator("#totals").bounding_box()["width"]
        cut = "all => all.filter((each) => each.scrollWidth > each.clientWidth).length"
        assert page.locator("#totals .figure").evaluate_all(cut) == 0


def test_a_phone_shows_the_bursts_at_once_and_no_empty_map():
    with console(
        390, 720, machines=made_up_snapshot(3, 0).machines, bursts=[BurstRow("m:1", waiting=3)]
    ) as page:
        expect(page.locator("#bursts .item")).to_be_in_viewport(ratio=1)
        assert (
            page.locator("#map").bounding_box()["height"]
            > 0.9 * page.locator("#map-frame").bounding_box()["height"]
        )
