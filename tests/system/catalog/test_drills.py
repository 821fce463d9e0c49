"""A spare cluster restores production's backup on the same origin, while production runs."""

import json
import re
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import RealCluster
from tests.support.clusters.restoring import (
    back_up,
    enrol_again,
    generation_of,
    listed_at_origin,
    objects_at_origin,
    production_cluster,
    refusal,
    restore_over,
    set_up_afresh,
    shown,
    spare_cluster_of,
)
from weightline.net.pki.authority import signing_request
from weightline.records.pods import KeyBody
from weightline.records.reasons import WeightlineError


@pytest.fixture
def production() -> Iterator[RealCluster]:
    with production_cluster() as real:
        yield real


def rehearse(spare: RealCluster, backup: Path) -> None:
    assert "is a drill" in restore_over(spare, backup, "--drill")
    assert shown(spare) == (["m0"], {"m:1": False, "later:1": False})
    spare.join("trial")
    spare.await_ready("trial")
    spare.run("start", "later:1", "--gpus", 1)
    for words in (("declare-dead", "m0"), ("forget", "m0"), ("retire", "m:1")):
        spare.run(*words)
    assert "is a drill" in refusal(spare, "purge", "m:1")


UNTOUCHED = ["m0"], {"m:1": False, "later:1": False}


def lists_that_name_the_mirror(real: RealCluster) -> list[bool]:
    """A new cluster rewrites its list as it records the default mirror."""
    with suppress(FileNotFoundError):
        return [b'"mirrors"' in path.read_bytes() for path in (real.root / "origin/data").rglob("*catalogs*")]
    return []


def know_each_others_seals(real: RealCluster) -> bool:
    """Both clusters have sealed all of their versions, and each has noted the other's seal in its lists."""
    origin = real.root / "origin/data"
    seals = [(path.name.split(",")[2], int(path.name.split(".")[1])) for path in origin.rglob("*,sealed.*")]
    with suppress(FileNotFoundError):
        lists = [json.loads(path.read_bytes()) for path in origin.rglob("*catalogs*")]
        counts = sorted(serial % 1000 for _, serial in seals)
        return (counts, len(lists)) == ([0, len(UNTOUCHED[1])], 4) and all(
            cluster == each["cluster"] or each.get("neighbours", {}).get(cluster) == serial
            for each in lists
            for cluster, serial in seals
        )
    return False


def test_a_drill_writes_nothing_to_the_origin_although_its_credentials_would_let_it(
    production: RealCluster,
) -> None:
    with spare_cluster_of(production, "write") as spare:
        eventually(lambda: lists_that_name_the_mirror(production) == [True] * 4)
        # Each new cluster also vouches for the index, which the spare does before it is a drill.
        eventually(lambda: len([*(production.root / "origin/data").rglob("*uses,complete,*")]) == 2)
        eventually(lambda: know_each_others_seals(production))
        before = objects_at_origin(production)
        rehearse(spare, production.root / "first")
        with spare.client() as client:
            files = [(each.path, each.bytes, each.sha256) for each in client.get_version("later:1").files]
            with pytest.raises(Exception, match="is a drill"):
                client.save_version("copy:1", files)
        # These credentials of the client's are good for the origin, as a bucket's may be.
        file = spare.setup / "cluster.json"
        token = (production.root / "c0/origin-write.token").read_text().strip()
        file.write_text(json.dumps(json.loads(file.read_text()) | {"origin_token": token}))
        with (spare.setup / "ca.pem").open("ab") as trusted:
            trusted.write((production.setup / "ca.pem").read_bytes())
        source = write_model(spare.root / "source", {"a.bin": 1000}, "new")
        assert "is a drill" in refusal(spare, "publish", "new:1", source)
        spare.stop("c0")
        shutil.rmtree(spare.root / "c0/data")
        spare.start("controller", "c0")
        eventually(lambda: json.loads(spare.run("catalog", "status", "--json"))["drill"])
        spare.run("catalog", "restore", production.root / "first", "--drill")
        assert shown(spare)[1] == UNTOUCHED[1]
        assert objects_at_origin(production) == before
        # Production still fills its mirror, so there only the drill's own keys can be told apart.
        mirrored = [path.name for path in (production.root / "origin/mirror-data").rglob("*catalogs*")]
        assert mirrored and not any("drill" in name for name in mirrored)
    restore_over(production, production.root / "first")
    eventually(lambda: shown(production) == UNTOUCHED)


def test_a_drill_is_never_promoted_and_changes_nothing_at_the_real_takeover(production: RealCluster) -> None:
    backup = production.root / "first"
    assert "this cluster's own" in refusal(production, "catalog", "restore", backup, "--drill")
    with spare_cluster_of(production, "read") as spare:
        assert "add --take-over" in refusal(spare, "catalog", "restore", backup)
        rehearse(spare, backup)
        for options in ((), ("--take-over",)):
            assert "never go into service" in refusal(spare, "catalog", "restore", backup, *options)
        spare.join("m0")
        assert "is a drill" in spare.failure("m0")
        with spare.client() as client, pytest.raises(WeightlineError, match="is a drill"):
            request = signing_request("m0", ec.generate_private_key(ec.SECP256R1()))
            client.call("PUT", "/v1/kubernetes/nodes/m0/key", KeyBody, KeyBody(request))
        of_drill = shutil.copy(back_up(spare, "drill"), production.root)
    set_up_afresh(production)
    assert "drill" in refusal(production, "catalog", "restore", of_drill, "--take-over")
    restore_over(production, backup, "--take-over")
    with production.client() as client:
        eventually(lambda: any(each.startswith("m0 must enrol") for each in client.cluster().notices))
    enrol_again(production, "m0")
    assert shown(production) == UNTOUCHED


def test_no_drill_or_takeover_begins_while_the_origin_is_away(production: RealCluster) -> None:
    backup = production.root / "first"
    production.run("retire", "later:1")
    set_up_afresh(production)
    before = generation_of(production)
    production.stop("origin")
    for word in ("--drill", "--take-over"):
        assert "needs the origin" in refusal(
            production, "catalog", "restore", backup, "--discard", before, word
        )
    production.start("origin", "origin")
    assert (generation_of(production), shown(production)) == (before, ([], {}))
    eventually(lambda: production.log("origin").count('"url"') == 3)
    restore_over(production, backup, "--take-over")
    assert shown(production)[1] == {"m:1": False, "later:1": True}


def test_what_must_outlast_a_restore_is_kept_outside_the_catalog_before_it_is_acknowledged(
    production: RealCluster,
) -> None:
    on_disk = next((production.root / "c0").rglob("lasting.json"))

    def is_kept(pattern: str) -> bool:
        return bool(re.search(pattern, on_disk.read_text())) and listed_at_origin(production, pattern)

    production.stop("m0")
    with production.client() as client:
        client.warm("m:1", 1, keep=True)
        assert is_kept('"kept":."m:1"')
        for version in ("later:1", "m:1"):
            client.retire(version)
            assert is_kept(f'"retired":[^]]*"{version}"')
        client.manage("declare-dead", ["m0"])
        client.manage("forget", ["m0"])
        assert is_kept('"revoked":.."m0"')
        client.purge("later:1")
        assert is_kept('"purged":."later:1"')
