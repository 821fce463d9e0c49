"""A fleet's version keeps its name and its files, whatever a removed site does or the origin forgets."""

import os
import time

import pytest

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.sites import await_state, refusal_of, run_in
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.origin import layout
from weightline.records.reasons import Code
from weightline.sites.quorum import RETRY_S

SIZES = {"a.bin": 300_000}
SITES = ("s0", "s1", "s2")


@pytest.fixture
def lab(up):
    return up(sites=len(SITES), machines=1, controllers=1)


def await_catching_up(lab, sites):
    """Sites that have just joined need each other's answers until they have caught up. No call shows it."""
    for one in sites:
        for other in sites:
            await_state(lab, one, other, "reachable")
    time.sleep(4 * RETRY_S)


@pytest.fixture
def at(lab):
    await_catching_up(lab, SITES)
    clients = {site: lab.client(site) for site in SITES}
    yield clients
    for client in clients.values():
        client.close()


def test_a_removed_site_deletes_only_what_it_has_saved_since(lab, at, tmp_path):
    savers = {"theirs:1": "s0", "own:1": "s2", "given-up:1": "s2"}
    sources = {name: write_model(tmp_path / name, SIZES, name) for name in (*savers, "later:1", "taken:1")}
    for name, site in savers.items():
        at[site].publish(name, sources[name], warm=0)
    at["s2"].remove_site("s2")
    for site in ("s0", "s1"):
        await_state(lab, site, "s2", None)
    for name in ("later:1", "taken:1"):
        at["s2"].publish(name, sources[name], warm=0)
    at["s0"].get_version("taken:1")
    at["s0"].retire("given-up:1")
    assert at["s0"].purge("given-up:1").spared_for

    for name, source in sources.items():
        at["s2"].publish(name, source, warm=0)
        at["s2"].retire(name)
        purged = at["s2"].purge(name, force=True)
        if name in ("later:1", "given-up:1"):
            assert (purged.freed_bytes, bool(purged.spared_for)) == (SIZES["a.bin"], False), name
        else:
            assert (purged.freed_bytes, bool(purged.spared_for)) == (0, True), name
            assert sha256_of_files(run_in(at["s1"], name).model_dir) == sha256_of_files(source)


@pytest.mark.parametrize("suffix", [".json", pytest.param("", id="with its notes")])
def test_a_name_whose_claim_is_lost_is_not_free_while_a_site_is_away(lab, at, tmp_path, suffix):
    first, other = (write_model(tmp_path / str(seed), SIZES, seed) for seed in range(2))
    saved = at["s0"].publish("m:1", first, warm=0)
    lab.fault("cut", "site:s0")
    await_state(lab, "s1", "s0", "unreachable")
    for key, path in OriginDisk(lab.layout.disk("origin")).paths.items():
        if key.startswith(layout.version_key("m:1").removesuffix(".json") + suffix):
            os.unlink(path)
    refusal = refusal_of(at["s1"].publish, "m:1", other)
    assert refusal.cause == "import_failed" and "s0" in refusal.message
    at["s1"].publish("m:2", other, warm=0)

    lab.fault("heal", "site:s0")
    eventually(lambda: refusal_of(at["s1"].publish, "m:1", other).code is Code.VERSION_CONFLICT)
    assert {at[site].get_version("m:1").files for site in ("s0", "s1")} == {saved.files}


def test_a_name_outlasts_its_only_site_and_the_origin_in_a_site_that_was_away_at_the_save(lab, at, tmp_path):
    first, other = (write_model(tmp_path / str(seed), SIZES, seed) for seed in range(2))
    lab.fault("cut", "site:s2")
    await_state(lab, "s0", "s2", "unreachable")
    saved = at["s0"].publish("m:1", first, warm=0)
    lab.fault("kill", "site:s0")
    for key, path in OriginDisk(lab.layout.disk("origin")).paths.items():
        if key.startswith((layout.VERSIONS, layout.HOLDS)):
            os.unlink(path)
    lab.fault("heal", "site:s2")
    await_state(lab, "s2", "s1", "reachable")
    assert refusal_of(at["s2"].publish, "m:1", other).cause == "import_failed"

    at["s2"].remove_site("s0")
    eventually(lambda: refusal_of(at["s2"].publish, "m:1", other).code is Code.VERSION_CONFLICT)
    assert at["s2"].publish("m:1", first, warm=0).files == saved.files


def lose(lab, folder):
    for key, path in OriginDisk(lab.layout.disk("origin")).paths.items():
        if key.startswith(folder):
            os.unlink(path)


def test_a_name_takes_no_other_bytes_in_a_site_that_never_met_its_saver_while_the_origin_forgot(up, tmp_path):
    lab = up(sites=2, machines=1, controllers=1)
    first, other = (write_model(tmp_path / str(seed), SIZES, seed) for seed in range(2))
    await_catching_up(lab, SITES[:2])
    with lab.client("s0") as here, lab.client("s1") as there:
        lab.fault("kill", "site:s1")
        here.publish("m:1", first, warm=0)
        lab.fault("kill", "site:s0")
        lose(lab, layout.VERSIONS)
        lab.fault("restart", "site:s1")
        await_state(lab, "s1", "s0", "unreachable")
        assert refusal_of(there.publish, "m:1", other, warm=0).cause == "import_failed"
        there.remove_site("s0")
        there.publish("m:2", other, warm=0)
        assert refusal_of(there.publish, "m:1", other, warm=0).code is Code.VERSION_CONFLICT


def test_a_guest_finds_purged_what_a_removed_site_has_saved_and_deleted(up, tmp_path):
    lab = up(
        sites=[{"name": "s0"}, {"name": "s1"}, {"name": "rented", "guest": True}], machines=1, controllers=1
    )
    await_catching_up(lab, SITES[:2])
    with lab.client("s0") as trusted, lab.client("s1") as removed, lab.client("rented") as guest:
        removed.remove_site("s1")
        await_state(lab, "s0", "s1", None)
        await_state(lab, "rented", "s1", None)
        removed.publish("m:1", write_model(tmp_path, SIZES, 0), warm=0, allow_guest=["rented"])
        removed.retire("m:1")
        assert removed.purge("m:1").freed_bytes
        assert trusted.get_version("m:1").purged
        assert guest.get_version("m:1").purged
