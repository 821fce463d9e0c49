"""What the origin has lost reaches a guest from any trusted holder, or the guest is told of the loss."""

import os
import tomllib
from pathlib import Path

import pytest

from tests.support.clusters.local import PATIENCE_S, publish, weightline
from tests.support.clusters.sites import await_state, run_in
from weightline.client import Code, State
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.disks import flip_byte

SITES = ({"name": "paris"}, {"name": "cellar", "gateways": 0}, {"name": "rented", "guest": True})


@pytest.fixture(scope="module")
def lab(shared_up):
    lab = shared_up(sites=SITES, machines=1, controllers=1)
    for site in SITES[1:]:
        await_state(lab, "paris", site["name"], "reachable")
    return lab


def stored(lab, version: str) -> list[Path]:
    """Publishes it, and returns its objects at the origin."""
    before = set(OriginDisk(lab.layout.disk("origin")).weights())
    publish(lab, version, 3_000_000, allow_guest="rented", warm=0)
    return [Path(each) for each in OriginDisk(lab.layout.disk("origin")).weights() if each not in before]


def test_a_site_with_no_gateway_feeds_a_guest(lab):
    objects = stored(lab, "held:1")
    with lab.client("cellar") as cellar, lab.client("rented") as guest:
        run_in(cellar, "held:1")
        for path in objects:
            path.unlink()
        guest.stop(run_in(guest, "held:1").id)


def test_a_start_fails_for_a_file_that_is_lost_or_altered_and_that_nobody_holds(lab):
    damage = {"lost:1": os.unlink, "altered:1": flip_byte}
    for version, spoil in damage.items():
        spoil(stored(lab, version)[0])
    with lab.client("rented") as guest:
        starts = guest.wait([guest.start(version, gpus=0)[0] for version in damage], 2 * PATIENCE_S)
    assert [(each.state, each.reason.code) for each in starts] == [(State.FAILED, Code.ORIGIN_CHANGED)] * 2


def test_verify_rests_on_no_earlier_read(lab):
    objects = stored(lab, "verified:1")
    words = "--site", "rented", "verify", "verified:1"
    assert weightline(*words, cluster=lab).returncode == 0
    flip_byte(objects[0])
    second = weightline(*words, cluster=lab)
    assert second.returncode and "damaged" in second.stdout + second.stderr


def test_a_guests_plan_knows_the_fleets_rules_on_the_versions_that_admit_it(lab, tmp_path):
    publish(lab, "ruled:secret", 1000, warm=0)
    for tag in range(3):
        publish(lab, f"ruled:{tag}", 1000, allow_guest="rented", warm=0)
    path, text = tmp_path / "site.toml", '[deployments]\na.version = "ruled:{}"\nb.version = "ruled:{}"'
    with lab.client("paris") as paris, lab.client("rented") as guest:
        paris.warm("ruled:secret", 1, keep=True)
        path.write_text(text.format(0, 1))
        guest.apply(path)
        paris.retain("ruled", 1)
        (rule,) = guest.call("GET", "/v1/retention?in_force=true", dict)["items"]
        assert sorted(rule["spared"]) == ["ruled:0", "ruled:1"]
        assert not tomllib.loads(guest.export())["retain"]
        path.write_text(text.format(1, 2))
        plan = [(each.purges, each.keeps) for each in guest.apply(path)]
        assert plan == [(("ruled:0",), ()), ((), ("ruled:1",))]
        assert not guest.get_version("ruled:1").retired
