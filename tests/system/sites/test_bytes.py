"""Weights between a lab's sites, as its links count them: who feeds whom, and who gets nothing."""

from contextlib import closing, suppress

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files, write_model
from tests.support.clusters.sites import await_state, crossed, machines_of, run_in
from weightline.client import State
from weightline.common import config
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.identity import Credentials
from weightline.records.plans import Crossing, Peer
from weightline.transfer.stream import Streams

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


def test_a_machine_that_its_own_site_has_forgotten_is_refused_by_others(lab, at, tmp_path):
    save(at["oslo"], "forgotten:1", tmp_path)
    machine, holder = machines_of(lab, "ohio")[1], run_in(at["oslo"], "forgotten:1").machine
    visitor, gateway = (
        config.load(lab.layout.config(name), config.AgentConfig) for name in (machine, holder)
    )
    crossing = Crossing("oslo", holder, Credentials(gateway.credentials).authority.read_text(), "ohio")
    streams = Streams(Credentials(visitor.credentials), HOST_NETWORK)

    def is_refused() -> bool:
        with (
            closing(
                streams.connect(Peer("", "", gateway.gateway, crossing), PATIENCE_S, version="forgotten:1")
            ) as stream,
            suppress(OSError),
        ):
            stream.receive(1, 1.0)
        return "ohio has revoked its credential" in lab.layout.log(holder).read_text()

    assert not is_refused()
    lab.fault("kill", machine)
    eventually(lambda: at["ohio"].get_machine(machine).state == "silent")
    at["ohio"].manage("declare-dead", machine)
    at["ohio"].manage("forget", machine)
    eventually(is_refused)
