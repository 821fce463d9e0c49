"""Sites of 0.9.0 and of this release retire and purge in one fleet, and each awaits the others' word."""

from contextlib import suppress

import pytest

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.releases import build
from tests.support.clusters.sites import await_state, leader_of, refusal_of
from weightline.client import Client, WeightlineError
from weightline.client.cluster_file import ClusterFile
from weightline.lab.blueprint import Kind
from weightline.records.reasons import Code


@pytest.fixture
def up_old(up, tmp_path, monkeypatch):
    """Each node runs 0.9.0 until it is restarted."""

    def up_old(sites: int, controllers: int):
        with monkeypatch.context() as patched:
            patched.setenv("PYTHONPATH", str(build("0.9.0", tmp_path / "release")))
            lab = up(sites=sites, machines=0, controllers=controllers)
        eventually(lambda: all("whole" in "".join(markers_of(lab, f"s{n}")) for n in range(sites)))
        return lab

    return up_old


def markers_of(lab, site: str) -> list[str]:
    found = (str(path) for path in lab.layout.disk("origin").rglob("*imports*"))
    return [path for path in found if f",{site},0," in path]


def succeeds(call, *arguments) -> bool:
    with suppress(WeightlineError):
        return bool(call(*arguments))
    return False


def test_a_fleet_is_upgraded_while_a_site_is_away(up_old, tmp_path):
    lab = up_old(sites=3, controllers=1)
    with lab.client("s0") as s0, lab.client("s1") as s1, lab.client("s2") as s2:
        for tag in ("barred", "known", "later", "mixed", "old"):
            s0.publish(f"m:{tag}", write_model(tmp_path / tag, {"w": 1000}, tag), warm=0)

        # 0.9.0 goes on without s2, which is upgraded before it hears of that.
        lab.fault("kill", "site:s2")
        eventually(lambda: succeeds(s0.retire, "m:barred"))
        lab.fault("cut", "site:s0", "site:s1")
        lab.fault("restart", "site:s2")
        eventually(lambda: not markers_of(lab, "s2"))
        assert refusal_of(s2.scale, "barred", "m:barred", 0).code is Code.VERSION_RETIRED

        # It marks nothing now, so they must ask it.
        s2.scale("later", "m:later", 0)
        lab.fault("cut", "site:s2")
        lab.fault("heal", "site:s0", "site:s1")
        await_state(lab, "s0", "s1", "reachable")
        assert "s2" in refusal_of(s0.retire, "m:later").message
        assert not markers_of(lab, "s2")

        # An upgraded site's request stands for one of 0.9.0.
        lab.fault("heal", "site:s2")
        lab.fault("cut", "site:s1")
        await_state(lab, "s2", "s0", "reachable")
        assert "stands" in refusal_of(s2.retire, "m:mixed").message
        lab.fault("heal", "site:s1")
        eventually(lambda: all(each.get_version("m:mixed").retired for each in (s0, s1, s2)))
        assert s2.purge("m:mixed").freed_bytes == 1000
        s1.scale("known", "m:known", 0)
        assert "in site s1" in refusal_of(s2.retire, "m:known").message

        # Each release asks the other.
        await_state(lab, "s0", "s1", "reachable")
        assert "in site s2" in refusal_of(s0.retire, "m:later").message
        assert s0.retire("m:old").retired and s0.purge("m:old").freed_bytes == 1000
        for tag in "123":
            s2.publish(f"r:{tag}", write_model(tmp_path / tag, {"w": 1000}, tag), warm=0)
        s1.scale("r", "r:1", 0)
        s2.retain("r", 1)
        eventually(lambda: s0.get_version("r:2").purged)
        assert not s0.get_version("r:1").retired


def test_an_upgraded_follower_uses_a_new_version_while_the_old_leader_keeps_markers(up_old, tmp_path):
    lab = up_old(sites=2, controllers=3)
    names = [node.name for node in lab.layout.read_blueprint().in_site("s1", Kind.CONTROLLER)]
    leader = leader_of(lab, "s1")
    lab.fault("restart", follower := next(name for name in names if name != leader))
    file = ClusterFile.load(lab.layout.cluster_file_of("s1"))
    with (
        lab.client("s0") as s0,
        Client([file.api[names.index(follower)]], file.token, ca_file=file.ca_file) as s1,
    ):
        s0.publish("m:1", write_model(tmp_path / "m", {"w": 1000}), warm=0)
        eventually(lambda: succeeds(s1.scale, "d", "m:1", 0))
        lab.fault("cut", "site:s1")
        await_state(lab, "s0", "s1", "unreachable")
        assert "s1" in refusal_of(s0.retire, "m:1").message
        lab.fault("heal", "site:s1")
        for name in set(names) - {follower}:
            lab.fault("restart", name)
            await_state(lab, "s1", "s0", "reachable")
        eventually(lambda: not markers_of(lab, "s1"))
