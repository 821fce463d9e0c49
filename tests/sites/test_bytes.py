"""Weights between a lab's sites, as its links count them: who feeds whom, and who gets nothing."""

import pytest

from tests.support.clusters import PATIENCE_S, eventually, sha256_of_files, write_model
from tests.support.sites import await_state, crossed, machines_of, run_in
from weightline.client import State

SITES = (
    {"name": "paris", "region": "eu", "gateways": 1},
    {"name": "oslo", "region": "eu"},
    {"name": "ohio", "region": "us"},
    {"name": "cellar", "region": "us", "gateways": 0},
    {"name": "rented", "region": "us", "guest": True},
)
NAMES = [site["name"] for site in SITES]
TRUSTED = NAMES[:-1]
SIZE = 3_000_000


@pytest.fixture(scope="module")
def lab(shared_up):
    links = {"wan_bytes_per_s": 2_000_000, "flow_bytes_per_s": 200_000, "round_trip_s": 0.04}
    return shared_up(sites=SITES, machines=2, controllers=1, **links)


@pytest.fixture
def at(lab):
    """Each site's client, once all reach each other."""
    clients = {site: lab.client(site) for site in NAMES}
    for one in NAMES:
        for other in TRUSTED:
            await_state(lab, one, other, "reachable")
    yield clients
    lab.fault("heal", "origin", *(f"site:{name}" for name in clients))
    for client in clients.values():
        client.close()


def save(client, version, folder, size=SIZE, **terms):
    """Returns its files' hashes."""
    sizes = {"a.bin": size // 2, "b.bin": size // 2, "empty": 0}
    client.publish(version, write_model(folder, sizes, seed=version), warm=0, **terms)
    return sha256_of_files(folder)


def into(lab, version, site) -> int:
    return sum(count for (_, receiver), count in crossed(lab, version).items() if receiver == site)


def check_all_run(at, starts, hashes):
    for site, asked in starts.items():
        (start,) = at[site].wait(asked, PATIENCE_S)
        assert start.state is State.RUNNING and sha256_of_files(start.model_dir) == hashes, site
        at[site].stop(start.id)


def test_the_only_copy_reaches_all_from_a_site_that_cannot_be_dialled(lab, at, tmp_path):
    hashes = save(at["cellar"], "lone:1", tmp_path, allow_guest=["rented"])
    run_in(at["cellar"], "lone:1")
    lab.fault("cut", "origin")
    check_all_run(at, {site: at[site].start("lone:1") for site in NAMES}, hashes)
    assert not into(lab, "lone:1", "cellar")
    assert all(into(lab, "lone:1", site) >= SIZE for site in NAMES if site != "cellar")


def test_nothing_crosses_into_a_site_that_holds_a_copy_and_sites_count_what_did(lab, at, tmp_path):
    gateway, behind = machines_of(lab, "paris")
    hashes = save(at["paris"], "held:1", tmp_path)
    run_in(at["paris"], "held:1", machine=behind)
    lab.fault("cut", "origin")
    check_all_run(at, {"oslo": at["oslo"].start("held:1")}, hashes)
    run_in(at["paris"], "held:1", machine=gateway)
    assert crossed(lab, "held:1").keys() == {("paris", "oslo")}

    def counts_agree() -> bool:
        views = {each.name: each for each in at["ohio"].sites()}
        passed = sum(
            c.bytes for c in lab.crossed() if c.subject and (c.sender, c.receiver) == ("paris", "oslo")
        )
        said = views["oslo"].received_from.get("paris", 0), views["paris"].sent_to.get("oslo", 0)
        return (
            SIZE <= said[0] <= passed
            and said[0] <= said[1]
            and views["paris"].received_from["origin"] >= SIZE
        )

    eventually(counts_agree)


def test_a_guest_is_fed_only_through_a_site_that_may_hold_the_version(lab, at, tmp_path):
    hashes = save(at["oslo"], "bound:1", tmp_path, only_in=["oslo"], allow_guest=["rented"])
    check_all_run(at, {"rented": at["rented"].start("bound:1")}, hashes)
    assert crossed(lab, "bound:1").keys() == {("oslo", "rented")}
    assert not list(at["oslo"].copies(version="bound:1"))


def test_a_removed_site_gets_nothing_more(up, tmp_path):
    lab = up(sites=[SITES[1], SITES[-1] | {"wan_bytes_per_s": 100_000}], machines=1, controllers=1)
    await_state(lab, "rented", "oslo", "reachable")
    with lab.client("oslo") as oslo, lab.client("rented") as rented:
        save(oslo, "long:1", tmp_path, 10 * SIZE, allow_guest=["rented"])
        (start,) = rented.start("long:1")
        eventually(lambda: into(lab, "long:1", "rented") > 300_000)
        oslo.remove_site("rented")
        log = lab.layout.log(machines_of(lab, "oslo")[0])
        eventually(lambda: "is not one of the sites" in log.read_text())
        eventually(
            lambda: (reason := rented.get_start(start.id).reason) and "waiting for a source" in reason.message
        )
        assert into(lab, "long:1", "rented") < 5 * SIZE
