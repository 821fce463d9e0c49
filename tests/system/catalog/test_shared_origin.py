"""Two live clusters on one origin: nothing that one does takes a version from the other."""

import json
import shutil
from collections.abc import Iterator

import pytest

from tests.support.clusters.local import eventually
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.restoring import (
    back_up,
    listed_at_origin,
    production_cluster,
    publish,
    refusal,
    restore_over,
    set_up_afresh,
    shown,
    spare_cluster_of,
)
from weightline.controller.other_users import users_of
from weightline.etcd.lasting import Lasting
from weightline.origin.neighbours import OUTLIVED
from weightline.records.reasons import WeightlineError
from weightline.records.views import Purged

UNTOUCHED = ["m0"], {"m:1": False, "later:1": False}


@pytest.fixture
def production() -> Iterator[RealCluster]:
    with production_cluster() as real:
        yield real


def save_too(first: RealCluster, second: RealCluster, version: str) -> None:
    with first.client() as client:
        files = [(each.path, each.bytes, each.sha256) for each in client.get_version(version).files]
    with second.client() as client:
        client.save_version(version, files)


def purge(real: RealCluster, version: str) -> Purged:
    with real.client() as client:
        client.retire(version)
        return client.purge(version)


def id_of(real: RealCluster) -> str:
    return json.loads(next((real.root / "c0").rglob("lasting.json")).read_text())["cluster"]


def test_a_second_cluster_on_the_origin_keeps_its_versions_and_retirements_to_itself(
    production: RealCluster,
) -> None:
    with spare_cluster_of(production, "write") as second:
        with production.client() as client:
            files = [(each.path, each.bytes, each.sha256) for each in client.get_version("later:1").files]
        empty = back_up(second, "empty")
        with second.client() as client:
            for name in ("later:1", "theirs:1"):
                client.save_version(name, files)
        second.run("retire", "later:1")
        eventually(lambda: listed_at_origin(production, r'"retired":\["later:1"'))
        assert "in use" in refusal(second, "catalog", "restore", production.root / "first", "--drill")
        restore_over(second, empty)
        assert shown(second)[1] == {"later:1": True, "theirs:1": False}
    restore_over(production, production.root / "first")
    assert "--all" in production.run("catalog", "recover-versions")
    eventually(lambda: shown(production) == UNTOUCHED)
    assert "Saved theirs:1" in production.run("catalog", "recover-versions", "--all")
    restore_over(production, production.root / "first")
    assert shown(production)[1] == UNTOUCHED[1] | {"theirs:1": False}


@pytest.mark.parametrize("first_to_purge", ["the first to save", "the second to save"])
def test_files_go_with_the_last_purge(production: RealCluster, first_to_purge: str) -> None:
    with spare_cluster_of(production, "write") as second:
        back_up(second, "first")
        save_too(production, second, "later:1")
        early, late = (production, second) if "first" in first_to_purge else (second, production)
        spared = purge(early, "later:1")
        assert (spared.freed_bytes, spared.spared_for) == (0, (id_of(late),))
        for real in (early, late):
            restore_over(real, real.root / "first")
            assert shown(real)[1]["later:1"] is (real is early)
        late.join("m1")
        late.await_ready("m1")
        late.run("start", "later:1", "--gpus", 1, "--runtime", "pin")
        late.run("stop", "--version", "later:1", "--wait")
        assert purge(late, "later:1") == Purged("later:1", 1000)


def test_force_deletes_for_all_and_no_further_cluster_saves_a_purged_version(production: RealCluster) -> None:
    with spare_cluster_of(production, "write") as second:
        with production.client() as client:
            files = [(each.path, each.bytes, each.sha256) for each in client.get_version("later:1").files]
            for name in ("both:1", "one:1"):
                client.save_version(name, files)
        assert purge(production, "one:1") == Purged("one:1", 0)
        with pytest.raises(WeightlineError, match="has purged one:1"):
            save_too(production, second, "one:1")
        save_too(production, second, "both:1")
        production.run("retire", "both:1")
        assert "--force" in production.run("purge", "both:1")
        assert purge(production, "later:1") == Purged("later:1", 0)
        assert json.loads(production.run("purge", "both:1", "--force", "--json"))["freed_bytes"] == 1000


def test_a_version_that_only_a_neighbour_has_purged_is_not_recovered_as_purged(
    production: RealCluster,
) -> None:
    with spare_cluster_of(production, "write") as second:
        save_too(production, second, "later:1")
        assert purge(second, "later:1").spared_for
    set_up_afresh(production)
    production.run("catalog", "recover-versions", "--all")
    with production.client() as client:
        assert not client.get_version("later:1").purged


def test_a_restore_keeps_what_was_saved_under_an_interim_id() -> None:
    """The controller's folder comes from a copy that was made before it first voted, so it begins afresh."""
    with real_cluster(controllers=1) as real:
        backup, first = back_up(real, "backup"), id_of(real)
        real.stop("c0")
        (facts := next((real.root / "c0").rglob("lasting.json"))).unlink()
        facts.with_name("bootstrap").touch()
        shutil.rmtree(real.root / "c0/data")
        real.start("controller", "c0")
        real.await_voters()
        publish(real, "interim:1")
        assert id_of(real) != first
        restore_over(real, backup)
        assert (id_of(real), shown(real)[1]) == (first, {"interim:1": False})


def test_a_lost_cluster_that_comes_back_takes_nothing_from_its_heir(production: RealCluster) -> None:
    """Nor does the heir take anything from it."""
    publish(production, "both:1")
    with spare_cluster_of(production, "write") as heir:
        restore_over(heir, production.root / "first", "--take-over")
        backup = back_up(heir, "own")
        assert purge(production, "later:1").freed_bytes == 0
        eventually(lambda: listed_at_origin(production, r'"purged":\["later:1"'))
        heir.run("catalog", "recover-versions")
        restore_over(heir, backup)
        assert shown(heir)[1] == UNTOUCHED[1] | {"both:1": False}
        heir.run("retire", "later:1")
        assert "m0 may serve it" in refusal(heir, "purge", "later:1")
        heir.run("declare-dead", "m0")
        assert purge(heir, "later:1") == Purged("later:1", 1000)
        eventually(lambda: any((production.root / "origin").rglob(f"*{OUTLIVED}*")))
        assert purge(heir, "both:1").spared_for == (id_of(production),)


def lists(**each: Lasting) -> dict[str, Lasting]:
    return each


DONE, HEIR = Lasting(purged=frozenset({"m:1"})), Lasting(predecessors=frozenset({"a"}))


@pytest.mark.parametrize(
    ("savers", "others", "users"),
    [
        pytest.param({"own"}, lists(a=Lasting()), (), id="a neighbour without it"),
        pytest.param({"own", "a"}, lists(), ("a",), id="one that has lost its list"),
        pytest.param({"own", "a"}, lists(a=DONE), (), id="one that has purged it"),
        pytest.param({"own", "a"}, lists(a=Lasting(), b=HEIR), ("b",), id="its heir"),
        pytest.param({"own", "a"}, lists(a=Lasting(), b=HEIR.merged(DONE)), (), id="its heir has purged it"),
        pytest.param({""}, lists(a=Lasting(), b=DONE), ("a",), id="a claim that names nobody"),
        pytest.param({""}, lists(), (), id="the same, alone"),
    ],
)
def test_whose_version_it_still_is(savers: set[str], others: dict[str, Lasting], users: tuple) -> None:
    assert users_of("m:1", savers, others, {"", "own"}) == users
