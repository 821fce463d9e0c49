"""One set of names in a lab of sites: importing, consent, regions and guests."""

import os

import pytest

from tests.support.clusters.local import eventually, sha256_of_files, weightline, weightline_json, write_model
from tests.support.clusters.sites import MIXED, await_state, machines_of, refusal_of, run_in
from weightline.client import State
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.records.reasons import Code

SIZES = {"a.bin": 300_000, "b.bin": 200_000}
TRUSTED = ("paris", "oslo", "ohio")


@pytest.fixture(scope="module")
def lab(shared_up):
    return shared_up(sites=MIXED, machines=1, controllers=1)


@pytest.fixture
def at(lab):
    """Each site's client, once all reach each other."""
    clients = {site["name"]: lab.client(site["name"]) for site in MIXED}
    for one in clients:
        for other in TRUSTED:
            await_state(lab, one, other, "reachable")
    yield clients
    lab.fault("heal", "origin", *(f"site:{name}" for name in clients))
    for client in clients.values():
        client.close()


def test_a_version_saved_in_one_site_is_listed_and_started_in_another(lab, at, tmp_path):
    source = write_model(tmp_path / "one", SIZES)
    saved = at["paris"].publish("shared:1", source, gpus=2)
    assert [each for each in at["ohio"].versions() if each.version == "shared:1"] == [saved]
    assert "shared:1" not in [each.version for each in at["ohio"].versions(used_here=True)]
    start = run_in(at["ohio"], "shared:1")
    assert len(start.gpus) == 2 and sha256_of_files(start.model_dir) == sha256_of_files(source)

    other = write_model(tmp_path / "other", SIZES, seed=1)
    assert refusal_of(at["oslo"].publish, "shared:1", other).code is Code.VERSION_CONFLICT
    refusal = refusal_of(at["oslo"].publish, "shared:1", source, only_in="eu")
    assert (refusal.code, refusal.cause) == (Code.VERSION_CONFLICT, "other_terms")
    assert at["oslo"].publish("shared:1", source).published_at == saved.published_at
    assert refusal_of(at["oslo"].start, "shared:2").code is Code.UNKNOWN_VERSION


def test_each_site_is_listed_once_when_all_are_asked(at):
    assert [each.name for each in at["oslo"].at("all").sites()] == sorted(at)


def test_a_site_imports_from_another_without_the_origin_and_says_so_if_it_can_ask_nobody(lab, at, tmp_path):
    saved = at["paris"].publish("far:1", write_model(tmp_path, SIZES, seed=2))
    lab.fault("cut", "origin", "site:ohio")
    assert at["oslo"].get_version("far:1").files == saved.files
    assert refusal_of(at["ohio"].start, "far:1").cause == "import_failed"
    files = [(file.path, file.bytes, file.sha256) for file in saved.files]
    assert refusal_of(at["oslo"].save_version, "far:2", files).code is Code.ORIGIN_UNAVAILABLE


def test_retiring_and_purging_wait_for_every_site(lab, at, tmp_path):
    source = write_model(tmp_path, SIZES, seed=3)
    at["paris"].publish("old:1", source)
    at["oslo"].publish("old:2", source, include="a.bin")
    at["ohio"].scale("old", "old:1", 0)
    refusal = refusal_of(at["paris"].retire, "old:1")
    assert refusal.cause == "version_in_use" and "ohio" in refusal.message
    at["oslo"].scale("old", "old:1", 0)
    start = run_in(at["ohio"], "old:1")
    for site in ("oslo", "ohio"):
        at[site].delete_deployment("old")

    assert at["paris"].retire("old:1").retired
    assert {at[site].start("old:1")[0].reason.code for site in TRUSTED} == {Code.VERSION_RETIRED}
    assert refusal_of(at["paris"].purge, "old:1").cause == "version_in_use"
    at["ohio"].stop([start.id])
    eventually(lambda: at["ohio"].get_start(start.id).state is State.STOPPED)
    assert at["paris"].purge("old:1").freed_bytes == SIZES["b.bin"]
    assert all(at[site].get_version("old:1").purged for site in TRUSTED)
    run_in(at["ohio"], "old:2")


def test_a_purge_says_for_whom_it_waits_and_ends_by_itself_once_that_site_is_heard(lab, at, tmp_path):
    before = set(OriginDisk(lab.layout.disk("origin")).weights())
    at["paris"].publish("waits:1", write_model(tmp_path, SIZES, seed=6), warm=0)
    files = set(OriginDisk(lab.layout.disk("origin")).weights()) - before
    assert files
    at["paris"].retire("waits:1")
    lab.fault("cut", "site:ohio")
    refusal = refusal_of(at["paris"].purge, "waits:1")
    assert refusal.cause == "outcome_unknown" and "site ohio" in refusal.message
    assert [each.target for each in at["paris"].changes() if each.action == "purge"].count("waits:1") == 1
    lab.fault("cut", "site:oslo")
    lab.fault("heal", "site:ohio")
    eventually(lambda: at["ohio"].get_version("waits:1").purged)
    eventually(lambda: not any(map(os.path.exists, files)))


def test_a_forced_retirement_binds_a_site_once_it_has_heard(lab, at, tmp_path):
    at["ohio"].publish("forced:1", write_model(tmp_path, SIZES, seed=4))
    run_in(at["ohio"], "forced:1")
    lab.fault("cut", "site:ohio")
    await_state(lab, "paris", "ohio", "unreachable")
    refusal = refusal_of(at["paris"].retire, "forced:1")
    assert (refusal.code, refusal.cause) == (Code.CATALOG_UNAVAILABLE, "outcome_unknown")
    assert "site ohio" in refusal.message and "stands" in refusal.message
    assert weightline_json("retire", "forced:1", "--force", cluster=lab)["unheard"] == ["ohio"]
    run_in(at["ohio"], "forced:1")
    lab.fault("cut", "site:paris")
    lab.fault("heal", "site:ohio")
    eventually(lambda: at["ohio"].get_version("forced:1").retired)


def test_a_version_stays_within_its_places(lab, at, tmp_path):
    source = write_model(tmp_path, SIZES, seed=5)
    slip = weightline("publish", "bound:1", source, "--only-in", "europe", cluster=lab)
    assert slip.returncode and "no trusted site or region is called europe" in slip.stderr
    saved = weightline_json("publish", "bound:1", source, "--only-in", "eu", "--warm", 1, cluster=lab)
    assert saved["only_in"] == ["eu"]
    at["paris"].publish("open:1", source, include="b.bin", allow_guest="rented", warm=0)
    run_in(at["oslo"], "bound:1")
    assert at["paris"].start("bound:1", anywhere=True, regions="us")[0].reason.cause == "not_allowed_here"
    for word in ("all", "origin"):
        assert refusal_of(at["paris"].publish, "bound:3", source, allow_guest=word).code is Code.BAD_REQUEST
    for client in (at["ohio"], at["rented"]):
        for start in (*client.start("bound:1", 3), *client.start("open:1", with_versions={"x": "bound:1"})):
            assert (start.state, start.reason.cause) == (State.REFUSED, "not_allowed_here")
        assert refusal_of(client.scale, "bound", "bound:1", 1).cause == "not_allowed_here"
        assert refusal_of(client.warm, "bound:1", 1).cause == "not_allowed_here"
        assert refusal_of(client.verify, version="bound:1").cause == "not_allowed_here"
    run_in(at["ohio"], "open:1")
    for machine in (*machines_of(lab, "ohio"), *machines_of(lab, "rented")):
        assert not [path for path in lab.layout.disk(machine).glob("*/*") if "bound" in path.name]

    assert [each.version for each in at["rented"].versions()] == ["open:1"]
    hidden, absent = (refusal_of(at["rented"].get_version, name) for name in ("bound:1", "bound:2"))
    assert hidden.message == absent.message.replace("bound:2", "bound:1")
    for call in (at["rented"].retire, at["rented"].purge, lambda name: at["rented"].publish(name, source)):
        assert refusal_of(call, "open:1").cause == "guest"
