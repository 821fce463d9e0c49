"""The leaders of a lab's sites find each other, whatever happens to them."""

import subprocess
import sys

import pytest

from tests.support.agent.confined import needs_root
from tests.support.clusters.local import eventually, publish
from tests.support.clusters.sites import await_state, leader_of, load_balancer, run_in, states_seen_by
from weightline.lab.blueprint import Kind

SITES = ({"name": "a", "region": "eu"}, {"name": "b"}, {"name": "g", "guest": True})


@pytest.fixture(scope="module")
def lab(shared_up):
    return shared_up(sites=SITES, machines=1, controllers=3, gpus=4, round_trip_s=0.05)


def test_a_lab_comes_up_joined_and_each_site_tells_its_room(lab):
    with lab.client("a") as client:
        eventually(lambda: [each.free_gpus for each in client.sites()] == [4, 4, 4])
        a, b, guest = eventually(lambda: (found := list(client.sites()))[1].round_trip_s and found)
    assert (a.own, a.region, b.own, b.machines, guest.guest) == (True, "eu", False, 1, True)
    assert b.round_trip_s >= 0.04


def test_a_new_leader_is_heard_by_the_other_sites(lab):
    lab.fault("kill", leader := leader_of(lab, "b"))
    with lab.client("b") as theirs, lab.client("a") as ours:
        eventually(lambda: states_seen_by(lab, "b"))
        theirs.manage("cordon", "m1")
        eventually(lambda: [each.free_gpus for each in ours.sites()] == [4, 0, 4])
        theirs.manage("uncordon", "m1")
    lab.fault("restart", leader)


@pytest.mark.parametrize("cut", ["cut", "cut-in"])
def test_both_sides_notice_a_cut_and_its_end(lab, cut):
    for fault, state in ((cut, "unreachable"), ("heal", "reachable")):
        lab.fault(fault, "site:b")
        await_state(lab, "a", "b", state)
        await_state(lab, "b", "a", state)
        await_state(lab, "a", "g", "reachable")


def test_a_site_that_is_cut_off_starts_what_it_holds_even_after_a_power_cut_and_nothing_stops(lab):
    publish(lab, "held:1", warm=0)
    with lab.client("a") as ours, lab.client("b") as theirs:
        here, _ = run_in(ours, "held:1"), run_in(theirs, "held:1")
        eventually(lambda: [copy.synced for copy in theirs.copies()] == [True])
        lab.fault("cut", "site:b")
        lab.fault("power", "site:b")
        await_state(lab, "b", "a", "unreachable")
        eventually(
            lambda: not list(theirs.starts(state="live")) and theirs.get_machine("m1").state == "ready"
        )
        there = run_in(theirs, "held:1")
        lab.fault("heal", "site:b")
        await_state(lab, "b", "a", "reachable")
        for client, start in ((ours, here), (theirs, there)):
            assert [(each.id, each.state) for each in client.starts(state="live")] == [(start.id, "running")]


def test_two_sites_that_only_dial_out_meet_through_a_third_behind_a_load_balancer(lab):
    controllers = [
        node.addresses["nodes"] for node in lab.layout.read_blueprint().in_site("a", Kind.CONTROLLER)
    ]
    with (
        load_balancer(controllers) as address,
        lab.client("a") as a,
        lab.client("b") as b,
        lab.client("g") as g,
    ):
        a.describe_site(addresses=[address])
        for client in (b, g):
            client.describe_site(dial_out=True)
        eventually(
            lambda: all([each.addresses for each in c.sites()] == [(address,), (), ()] for c in (a, b, g))
        )
        lab.fault("power", "site:b")
        await_state(lab, "b", "g", "reachable")
        eventually(lambda: [each.machines for each in b.sites()] == [1, 1, 1])


@needs_root
def test_a_distant_site_behind_nat_joins_and_is_reached_through_failovers_and_a_cut():
    command = ["unshare", "--net", sys.executable, "-m", "tests.support.transfer.behind_nat"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
