"""The console counts every way in which a server has a version: attached, beside another, or in parts."""

import re

import pytest
from playwright.sync_api import Locator, Page, expect

from tests.support.clusters.console import access, needs_chromium, page
from tests.support.clusters.local import PATIENCE_S, eventually, publish, run_replicas

__all__ = ["access", "page"]
pytestmark = needs_chromium


@pytest.fixture(scope="module")
def cluster(shared_up):
    cluster = shared_up(machines=2, gpus=8)
    publish(cluster, "chat:v1", 10_000, warm=2)
    with cluster.client() as client:
        client.wait_for_deployment(client.scale("chat", "chat:v1", 4), PATIENCE_S)
        eventually(lambda: client.get_version("chat:v1").copies == 2)
    return cluster


def replicas_of(page: Page, version: str) -> Locator:
    return page.locator("#versions a.item", has_text=version).locator("> span").last


def open_version(page: Page, version: str) -> None:
    page.locator("#versions").get_by_title(version, exact=True).click()


def test_an_attached_adapter_has_its_servers_and_its_starts(cluster, page):
    publish(cluster, "adapter:v1", 10_000, warm=0)
    with cluster.client() as client:
        client.wait_for_attachment("chat", client.attach("chat", "ad", "adapter:v1"), PATIENCE_S)
        expect(replicas_of(page, "adapter:v1")).to_have_text("4")
        expect(page.locator("#deployments")).to_contain_text("ad = adapter:v1attached 4/4")
        open_version(page, "adapter:v1")
        expect(page.locator("#holders .tight").first).to_contain_text("serving")
        page.get_by_text("Its starts").click()
        expect(page.locator("#start-list a.start")).to_have_count(4)
        client.detach("chat", "ad")
        expect(page.locator("#start-list")).to_contain_text("No start matches")


def test_what_cannot_be_fetched_is_shown_as_awaited_and_not_as_loaded_or_as_warming(cluster, page):
    for version in ("stuck:v1", "lora:v1"):
        publish(cluster, version, 10_000, warm=0)
    with cluster.client() as client:
        cluster.fault("kill", "origin")
        try:
            client.attach("chat", "two", "stuck:v1")
            (start,) = client.start("chat:v1", with_versions={"l": "lora:v1"})
            expect(page.locator("#deployments")).to_contain_text("two = stuck:v1attaching 0/4")
            expect(replicas_of(page, "stuck:v1")).to_have_text("0")
            expect(page.locator("#bursts .item", has_text="stuck:v1")).to_contain_text("To be loaded by")
            burst = page.locator("#bursts .item", has_text="with lora:v1")
            expect(burst).to_contain_text(re.compile("chat:v1.*1 machine fetching"))
            open_version(page, "lora:v1")
            page.get_by_text("Its starts").click()
            expect(page.locator("#start-list a.start")).to_contain_text([start.id])
            client.stop(start.id)
            client.detach("chat", "two")
        finally:
            cluster.fault("restart", "origin")


def test_a_version_in_parts_counts_replicas_and_its_machines_name_their_parts(cluster, page):
    publish(cluster, "big:v1", 10_000, warm=0, machines=2, parts={0: "a.bin", 1: "shards/b.bin"})
    (start,) = run_replicas(cluster, "big:v1")
    expect(page.locator("#versions .item").first).to_have_text("NameSizeCopiesReplicas")
    expect(replicas_of(page, "big:v1")).to_have_text("1")
    open_version(page, "big:v1")
    expect(page.locator("#holders .tight")).to_have_text([re.compile(f"m{i}.*serving") for i in range(2)])
    page.locator("#holders .tight", has_text=start.members[1].machine).click()
    expect(page.locator("#machine")).to_contain_text("big:v1part 1 on disk")


def test_a_version_that_does_not_exist_has_no_count_of_holders(access, page):
    page.goto(f"{access.api[0]}/console/#version=nope:v9")
    expect(page.locator("#holders")).to_have_text("No such version: nope:v9")


def test_a_canary_names_the_old_release_once_with_its_count(cluster, page):
    publish(cluster, "chat:v2", 10_000, warm=0)
    with cluster.client() as client:
        client.wait_for_deployment(client.update_deployment("chat", version="chat:v2", canary=1), PATIENCE_S)
    expect(page.locator("#deployments")).to_contain_text("serving chat:v13 replicas")
    expect(page.locator("#deployments").get_by_text("chat:v1")).to_have_count(1)
