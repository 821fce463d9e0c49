"""Mirrors of a cluster that `init` has made, over TLS."""

import json
import random
import shutil
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.restoring import publish, refusal
from tests.support.origin.seaweed import s3_server
from weightline.records.reasons import WeightlineError

FILES = {"a.bin": 3_000_000}


@pytest.fixture
def real():
    with real_cluster(controllers=1) as cluster:
        yield cluster


def test_the_second_folder_is_the_default_and_a_further_origin_can_take_over(real: RealCluster, tmp_path):
    client = real.client()
    eventually(client.mirrors)
    assert client.publish("m:1", write_model(tmp_path / "1", FILES), warm=0).mirrored
    eventually(lambda: client.status().risks == ("the origin and its mirror lie on one device",))

    assert "mirror add" in real.command("mirror", "prepare", real.host("spare"), "--dir", real.setup)
    home = (real.setup / "mirror2").rename(real.root / "spare")
    for name in ("tokens.toml", "origin-read.token"):
        shutil.copy(real.root / "origin" / name, home)
    real.start("origin", "spare")
    eventually(lambda: "serving" in real.log("spare"))
    client.add_mirror(f"https://{real.host('spare')}:7400", name="spare")
    with pytest.raises(WeightlineError, match="the origin answers"):
        client.promote_mirror("spare")
    eventually(lambda: [each.state for each in client.mirrors()] == ["ready", "ready"])

    real.stop("origin")
    assert "is now the origin" in real.run("mirror", "promote", "spare")
    client.remove_mirror("mirror")
    client.publish("m:2", write_model(tmp_path / "2", FILES, 2), warm=0)
    real.join("m0")
    real.await_ready("m0")
    for name in ("m:1", "m:2"):
        assert [each.state for each in client.wait(client.start(name), 90)] == ["running"]
    assert client.status().risks == (
        "one store, which does not check itself, has m:1, m:2; see `weightline mirror add`",
    )


def test_a_sole_controller_that_has_not_heard_of_a_promotion_finds_it(real: RealCluster, tmp_path):
    client, home, old = real.client(), real.root / "c0", tmp_path / "old"
    real.command("mirror", "prepare", real.host("spare"), "--dir", real.setup)
    spare = (real.setup / "mirror2").rename(real.root / "spare")
    for name in ("tokens.toml", "origin-read.token"):
        shutil.copy(real.root / "origin" / name, spare)
    real.start("origin", "spare")
    eventually(lambda: "serving" in real.log("spare") and client.mirrors())
    client.add_mirror(f"https://{real.host('spare')}:7400", name="spare")
    restart_controllers(real, lambda _: shutil.copytree(home, old))
    real.stop("origin")
    real.run("mirror", "promote", "spare")

    restart_controllers(real, lambda _: (shutil.rmtree(home), shutil.copytree(old, home)))
    eventually(lambda: [each.name for each in client.mirrors() if each.state == "origin"] == ["spare"])
    client.publish("m:1", write_model(tmp_path / "1", FILES), warm=0)


def test_a_cluster_that_loses_its_bucket_and_its_catalog_goes_on_from_its_own_mirror(tmp_path, monkeypatch):
    host = f"127.{random.randint(2, 254)}.{random.randint(0, 255)}.250"
    with ExitStack() as bucket:
        s3 = bucket.enter_context(s3_server(tmp_path))
        s3.make_bucket("weights")
        for name, value in s3.environment.items():
            monkeypatch.setenv(name, value)
        with (
            real_cluster(init=("--origin", "s3://weights/live", "--mirror", host)) as real,
            real.client() as client,
        ):
            real.start("origin", "mirror")
            real.join("m0")
            eventually(client.mirrors)
            for name in ("m:1", "retired:1"):
                publish(real, name)
            eventually(lambda: any("has no versioning" in risk for risk in client.status().risks))
            restart_controllers(real, lambda home: prepend(home / "config.toml", "backup_every_s = 2\n"))
            eventually(lambda: any((real.root / "mirror/data").rglob("*,backups,*.last")))
            client.retire("retired:1")
            lists = (real.root / "mirror/data/objects").glob
            eventually(
                lambda: any(b'"retired":["retired:1"]' in read(path) for path in lists("v1,catalogs,*"))
            )

            bucket.close()
            restart_controllers(real, lambda home: shutil.rmtree(home / "data"), opens=False)

            def oldest() -> str:
                with suppress(AssertionError):
                    return json.loads(real.run("catalog", "backups", "--json"))["items"][-1]["name"]
                return ""

            real.run("catalog", "backup", tmp_path / "file", "--stored", eventually(oldest))
            real.run("catalog", "restore", tmp_path / "file")
            why = refusal(real, "mirror", "promote", "mirror")
            assert "the catalog was lost too" in why and "lacks" not in why
            real.run("mirror", "promote", "mirror", "--force")
            publish(real, "new:1")
            real.await_ready("m0")
            assert [each.version for each in client.versions() if each.retired] == ["retired:1"]
            for name in ("m:1", "new:1"):
                assert [each.state for each in client.wait(client.start(name), 90)] == ["running"]


def restart_controllers(real: RealCluster, change: Callable[[Path], None], opens: bool = True) -> None:
    for name in real.controllers:
        real.stop(name)
        change(real.root / name)
    for name in real.controllers:
        real.start("controller", name)
    if opens:
        real.await_voters()


def prepend(path: Path, line: str) -> None:
    path.write_text(line + path.read_text())


def read(path: Path) -> bytes:
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return b""
