"""Two teams on two real sites: their quotas, and what the commands, the metrics and the console show."""

import re
from collections import Counter

import pytest
from playwright.sync_api import expect

from tests.support.clusters.api import Http
from tests.support.clusters.console import CHROMIUM, await_on_map, browser_page
from tests.support.clusters.local import PATIENCE_S, eventually, publish, weightline, weightline_json
from tests.support.clusters.sites import await_state, run_in
from tests.support.publish.deltas import next_release
from weightline.client import ClusterFile

needs_browser = pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on the PATH")
OTHERS = "2b5a58"


@pytest.fixture(scope="module")
def lab(shared_up, tmp_path_factory):
    lab = shared_up(sites=2, machines=2, controllers=1, gpus=4)
    await_state(lab, "s0", "s1", "reachable")
    await_state(lab, "s1", "s0", "reachable")
    source = publish(lab, "search/m:1", warm=0)
    publish(lab, "rival/m:1", warm=0)
    with lab.client("s0") as admin:
        release = next_release(source, tmp_path_factory.mktemp("releases") / "next")
        admin.publish("search/m:2", str(release), base="search/m:1", warm=0)
        admin.set_team("search", 3)
        admin.set_team("rival")
        eventually(lambda: len(list(admin.at("s1").teams())) == 2)
        admin.wait_for_deployment(admin.scale("search/chat", "search/m:1", 1, machines=2), PATIENCE_S)
        admin.wait_for_deployment(admin.scale("rival/chat", "rival/m:1", 2), PATIENCE_S)
        run_in(admin, "search/m:2", preemptible=True, priority=-1, with_versions={"draft": "search/m:1"})
        admin.start("rival/m:1", gpus=64)
    return lab


def test_anywhere_goes_as_far_as_each_sites_quota_as_the_estimate_says(lab):
    with lab.client("s0") as client:

        def estimated() -> Counter:
            items = client.estimate("search/m:1", 6, anywhere=True)
            return Counter(e.reason.cause if e.reason else e.site for e in items for _ in range(e.replicas))

        def started() -> Counter:
            starts = client.wait(client.start("search/m:1", 6, anywhere=True), PATIENCE_S)
            assert re.search(r"search +3 +3 +1", weightline("teams", cluster=lab).stdout)
            client.stop(start.id for start in starts)
            eventually(lambda: all(client.get_start(start.id).ended_at for start in starts))
            return Counter(s.reason.cause if s.ended_at else s.site for s in starts)

        # On a busy host, the other site's offer may come too late to be considered.
        for attempt in estimated, started:
            outcome = eventually(lambda attempt=attempt: "s1" in (found := attempt()) and found)
            assert outcome == {"s0": 1, "s1": 3, "over_quota": 2}


def test_the_metrics_count_by_team_and_by_deployment(lab):
    for line in (
        'gpu_seconds_total{deployment="search/chat",preemptible="false",team="search"} ',
        'gpu_seconds_total{deployment="",preemptible="true",team="search"} ',
        'deployment_start_wait_seconds_count{deployment="search/chat"} 1.0',
        'team_start_wait_seconds_count{team="rival"} 2.0',
        'team_gpus{kind="quota",team="search"} 3.0',
    ):
        eventually(lambda line=line: f"weightline_{line}" in str(Http(lab)("GET", "/metrics").body))


def test_the_slowest_starts_and_the_tags_of_a_name(lab):
    slowest = weightline_json("starts", "--slowest", cluster=lab)["items"]
    waits = [start["running_at"] - start["created_at"] for start in slowest]
    assert len(waits) >= 4 and waits == sorted(waits, reverse=True)
    titles, *rows = weightline(
        "starts", "--slowest", "--deployment", "rival/chat", cluster=lab
    ).stdout.splitlines()
    assert "WAIT" in titles and len(rows) == 2
    tags = weightline_json("versions", "search/m", cluster=lab)["items"]
    assert [each["version"] for each in tags] == ["search/m:1", "search/m:2"]
    assert "no version has the name" in weightline("versions", "search", cluster=lab).stderr


@needs_browser
def test_the_console_shows_every_team_to_the_operator_and_to_a_team_only_its_own(lab):
    access = ClusterFile.load(lab.layout.cluster_file)
    with lab.client("s0") as admin, browser_page() as page:
        page.goto(f"{access.api[0]}/#machine=m0&token={access.token}")
        expect(page.locator("#teams")).to_contain_text("search2 of 3 GPUs1 more preemptible")
        expect(page.locator("#teams")).to_contain_text("rival2 GPUsno quota")
        expect(page.locator("#bursts")).to_contain_text("rival/m:1")
        expect(page.locator("#versions")).to_contain_text(re.compile("a delta of .* from search/m:1"))
        expect(page.locator("#deployments")).to_contain_text("2 machines each")

        page.click("#sign-out")
        page.fill("#token", admin.make_token("reader", "read", team="search").token)
        page.press("#token", "Enter")
        expect(page.locator("#team")).to_have_text("Team search")
        expect(page.locator("#machine")).to_contain_text("search/m:1")
        page.locator("#teams a").click()
        expect(page.locator("#search")).to_have_value("team=search")
        page.locator("#start-list a.start", has_text="search/m:2").click()
        for fact in ("Teamsearch", "Sites0", "Withdraft = search/m:1", "Farthest copy", "-1 · preemptible"):
            expect(page.locator("#explanation")).to_contain_text(fact)
        assert "rival" not in page.locator("body").text_content()


@needs_browser
def test_a_team_sees_that_others_use_a_machine_or_a_shared_version_but_nothing_of_theirs(lab):
    access = ClusterFile.load(lab.layout.cluster_file)
    publish(lab, "shared:1", warm=0)
    with lab.client("s0") as admin, browser_page() as page:
        admin.set_team("idle")
        token = admin.make_token("idler", "read", team="idle").token
        shared = run_in(admin, "shared:1", gpus=0)
        page.goto(f"{access.api[0]}/#version=rival/m:1&machine={shared.machine}&token={token}")
        expect(page.locator("#holders")).to_have_text("No such version: rival/m:1")
        expect(page.locator("#machine")).to_contain_text("0 servers · used by others")
        expect(page.locator("#versions a", has_text="shared:1")).to_contain_text("used by others")
        page.locator("#version button").click()
        expect(page.locator("#legend")).to_contain_text(
            "IdleFetchingVerifying, starting or reloadingServingUsed by others"
        )
        await_on_map(page, OTHERS)
        assert "search/" not in page.locator("body").text_content()

        page.goto(f"{access.api[0]}/console/#view=starts&start={shared.id}")
        expect(page.locator("#explanation .warning")).to_be_visible()
        page.goto(f"{access.api[0]}/console/#token={admin.make_token('seeker', 'read', team='search').token}")
        page.get_by_role("button", name="Starts").click()
        expect(page.locator("#start-list")).to_contain_text("search/m:1")
        page.fill("#search", "team=rival")
        expect(page.locator("#start-list")).to_contain_text("No start matches")
