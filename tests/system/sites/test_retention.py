"""`retain` in a lab of two sites, through the command line and the client."""

import os
import time

import pytest

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.sites import await_state, refusal_of, run_in
from weightline.cli.retention import retain
from weightline.client import State
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.records.reasons import Code

SIZE = 3_000_000


@pytest.fixture(scope="module")
def lab(shared_up):
    lab = shared_up(sites=2, machines=1, controllers=1)
    await_state(lab, "s0", "s1", "reachable")
    await_state(lab, "s1", "s0", "reachable")
    return lab


def test_a_stream_of_releases_leaves_only_the_latest_and_those_that_some_site_needs(lab, tmp_path):
    def release(client, tag: str) -> None:
        client.publish(f"team/m:{tag}", write_model(tmp_path / tag, {"w.bin": SIZE}, tag), warm=0)

    def read_at_origin() -> int:
        return sum(c.bytes for c in lab.crossed() if c.sender == "origin" and "/data/" in (c.subject or ""))

    def left() -> str:
        return "".join(v.version[-1] for v in here.versions() if "team/m:" in v.version and not v.retired)

    with lab.client("s0") as here, lab.client("s1") as there:
        for client, tag in zip([here, there] * 3, "zyxwvu", strict=True):
            release(client, tag)
        for tag in "zy":
            there.scale("d", f"team/m:{tag}", 1, gpus=0, drain_s=0)
            there.wait_for_deployment("d")
        pinned, idle = run_in(there, "team/m:x"), run_in(here, "team/m:w")
        here.stop([idle.id])
        eventually(lambda: here.get_start(idle.id).state is State.STOPPED)
        assert idle.created_at <= here.get_version("team/m:w").last_used_at <= time.time() + 1
        assert here.get_version("team/m:v").last_used_at is None

        assert here.retain("team/m", 1, dry_run=True).due == ("team/m:w", "team/m:v")
        assert not list(here.retention())
        assert not here.retain("team/m", 1, used_within_s=3600).purged
        before, rule = read_at_origin(), here.retain("team/m", 1)
        assert rule.purged == ("team/m:v", "team/m:w") and left() == "uxyz"
        assert rule.spared == {
            "team/m:z": "in site s1, the deployment d would go back to it",
            "team/m:y": "in site s1, the deployment d names it",
            "team/m:x": "in site s1, a start has it",
        }
        eventually(lambda: not list(here.copies(version="team/m:w")))
        assert read_at_origin() - before < SIZE / 10

        lab.fault("cut", "site:s1")
        await_state(lab, "s0", "s1", "unreachable")
        there.stop([pinned.id])
        release(here, "t")
        rule = here.retain("team/m", 1)
        assert not rule.purged and all("s1" in (rule.problem or rule.spared[f"team/m:{t}"]) for t in "ux")
        assert not here.get_version("team/m:u").retired
        lab.fault("heal", "site:s1")
        eventually(lambda: all(there.get_version(f"team/m:{tag}").purged for tag in "ux"))
        assert left() == "tyz"
        eventually(lambda: len(OriginDisk(lab.layout.disk("origin")).weights()) == 3)

        there.delete_retention("team/m")
        eventually(lambda: not list(here.retention()))


def test_a_site_that_is_cut_off_says_who_has_not_heard_of_a_setting(lab):
    lab.fault("cut", "site:s1")
    try:
        await_state(lab, "s1", "s0", "unreachable")
        with lab.client("s1") as there:
            for refusal in (refusal_of(there.delete_retention, "apart"), refusal_of(there.set_team, "red")):
                assert refusal.cause == "not_yet_lasting" and "site s0" in refusal.message
    finally:
        lab.fault("heal", "site:s1")
    await_state(lab, "s0", "s1", "reachable")


def test_the_command_sets_shows_and_withdraws_a_rule(lab, capsys, monkeypatch):
    monkeypatch.setenv("WEIGHTLINE_CLUSTER", os.fspath(lab.layout.cluster_file))
    retain("later", last=2, used_within="3d")
    retain("later")
    assert capsys.readouterr().out.split() == ["NAME", "LAST", "USED", "WITHIN", "later", "2", "3d"] * 2
    retain("later", off=True)
    with lab.client("s0") as client:
        assert "later" not in [rule.name for rule in client.retention()]
    assert "leave out the tag" in refusal_of(retain, "m:1").message
    for options in ({"last": 0}, {"used_within": "1h"}, {"last": 1, "off": True}):
        assert refusal_of(lambda options=options: retain("m", **options)).code is Code.BAD_REQUEST
