"""The console marks what is wrong now, and nothing else."""

import re

import pytest
import tomli_w
from playwright.sync_api import expect

from tests.support.clusters.console import access, await_on_map, browser_page, needs_chromium, page
from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas
from tests.support.processes import all_processes
from tests.support.servers import engine
from weightline.client import ClusterFile

__all__ = ["access", "page"]
pytestmark = needs_chromium

STARTING = "b394ff"


@pytest.fixture(scope="module")
def notes(tmp_path_factory):
    return tmp_path_factory.mktemp("engine") / "notes"


@pytest.fixture(scope="module")
def cluster(shared_up, notes):
    runtimes = notes.with_name("runtimes.toml")
    runtimes.write_text(tomli_w.dumps({"runtimes": {"engine": engine.runtime(notes)}}))
    cluster = shared_up(machines=2, runtimes=str(runtimes))
    for version in ("m:1", "m:2", "lora:1"):
        publish(cluster, version, 10_000, warm=0)
    return cluster


@pytest.fixture
def client(cluster, notes):
    with cluster.client() as client:
        yield client
        for orders in (*notes.glob("hold-*"), *notes.glob("fault-*")):
            orders.unlink()
        for deployment in list(client.deployments()):
            client.delete_deployment(deployment.name)
        eventually(lambda: all(start.ended_at for start in client.starts()))


def deploy(client, name: str, replicas: int = 1) -> None:
    asked = client.scale(name, "m:1", replicas, runtime="engine", drain_s=0, max_unavailable=1)
    client.wait_for_deployment(asked, PATIENCE_S)


def test_a_server_that_reloads_is_not_called_silent(client, notes, page):
    deploy(client, "chat")
    (notes / "hold-load").touch()
    client.update_deployment("chat", version="m:2", reload=True)
    eventually(lambda: engine.notes(notes, "load"))
    expect(page.locator("#totals")).to_contain_text("1 reloading")
    await_on_map(page, STARTING)
    page.fill("#find-machine", next(client.starts(state="running")).machine)
    page.press("#find-machine", "Enter")
    expect(page.locator("#machine")).to_contain_text("1 server · 1 reloading")
    assert "not answering" not in page.locator("body").text_content()


@pytest.mark.parametrize("change", ["roll", "deletion"])
def test_failures_that_were_made_good_do_not_come_back(client, notes, page, change):
    deploy(client, change, 2)
    lost = {start.id for start in client.starts(deployment=change)}
    for process in all_processes("cmdline"):
        if (process.info["cmdline"] or [])[2:4] == [engine.__file__, str(notes)]:
            process.kill()
    eventually(lambda: all(start.state == "failed" for start in client.lookup(lost)))
    client.wait_for_deployment(change, PATIENCE_S)
    expect(page.locator("#deployments .item", has_text=change)).to_be_visible()
    if change == "roll":
        client.update_deployment(change, version="m:2", labels={"no": "such"})
        expect(page.locator("#deployments .item", has_text=change)).to_contain_text("m:2")
    else:
        client.delete_deployment(change)
        expect(page.locator("#deployments")).not_to_contain_text(change)
    assert page.locator("#bursts .item", has_text="m:1").count() == 0


def test_a_deployment_whose_attachment_has_failed_stands_out(client, notes, page):
    for name in ("healthy", "spoilt"):
        deploy(client, name)
    for number in range(7):
        client.wait_for_attachment("spoilt", client.attach("spoilt", f"a{number}", "lora:1"), PATIENCE_S)
    (notes / "fault-attach").write_text("refuse")
    client.attach("spoilt", "z", "m:2")
    first, second = (page.locator("#deployments .item").nth(place) for place in range(2))
    expect(first).to_contain_text(re.compile("spoilt1 attachment failed.*z = m:2failed.*a3 = .*and 3 more"))
    expect(first.locator(".bar span").first).to_have_attribute("style", re.compile("trouble"))
    expect(second.locator(".bar span").first).to_have_attribute("style", re.compile("running"))


def test_the_servers_of_a_group_are_said_to_be_one_replica(cluster, client, page):
    (start,) = run_replicas(cluster, "m:1", machines=2)
    try:
        expect(page.locator("#totals")).to_contain_text("Servers running2in 1 replica")
    finally:
        client.stop(start.id)


def test_a_fetch_for_another_teams_start_is_not_called_warming(up):
    cluster = up(machines=1, controllers=1, link_bytes_per_s=100_000)
    publish(cluster, "shared:1", 30_000_000, warm=0)
    with cluster.client() as admin, browser_page() as page:
        admin.set_team("idle")
        token = admin.make_token("idler", "read", team="idle").token
        page.goto(f"{ClusterFile.load(cluster.layout.cluster_file).api[0]}/#token={token}")
        admin.start("shared:1")
        expect(page.locator("#bursts")).to_contain_text("For others: 0 of 1 copy")
        expect(page.locator("#totals")).to_contain_text("in 0 copies and 1 fetch")
