"""An operator's steps in a disaster, on a cluster that `init` made."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from weightline.lab.disks import remove_tree


def set_up_afresh(real: RealCluster) -> None:
    """Loses the controller and the folder that `init` made, and keeps the origin's data."""
    for name in ("c0", "origin"):
        real.stop(name)
    data = (real.root / "origin/data").rename(real.root / "data")
    for name in ("c0", "origin", "setup"):
        shutil.rmtree(real.root / name)
    real.command(
        "init", "--dir", real.setup, "--controller", real.host("c0"), "--origin", real.host("origin")
    )
    for name in ("c0", "origin"):
        (real.setup / name).rename(real.root / name)
    data.rename(real.root / "origin/data")
    real.start_control_plane()


def enrol_again(real: RealCluster, name: str) -> None:
    real.stop(name)
    shutil.rmtree(real.root / name / "credentials")
    real.join(name)
    real.await_ready(name)


def back_up(real: RealCluster, name: str) -> Path:
    real.run("catalog", "backup", real.root / name)
    return real.root / name


def generation_of(real: RealCluster) -> int:
    return json.loads(real.run("catalog", "status", "--json"))["generation"]


def restore_over(real: RealCluster, backup: Path, *options: str) -> str:
    return real.run("catalog", "restore", backup, "--discard", generation_of(real), *options)


def listed_at_origin(real: RealCluster, pattern: str) -> bool:
    return subprocess.run(["grep", "-rqsE", pattern, real.root / "origin/data"]).returncode == 0


def share_origin(controller: Path, other_controller: Path, token: str) -> None:
    """Lets a new cluster's controller use another cluster's own origin, with its read or its write token."""
    shutil.copy(other_controller / "credentials/ca.pem", controller / "origin-ca.pem")
    shutil.copy(other_controller / "origin-read.token", controller / "origin-read.token")
    shutil.copy(other_controller / f"origin-{token}.token", controller / "origin-write.token")
    config = controller / "config.toml"
    config.write_text(config.read_text().replace("credentials/ca.pem", "origin-ca.pem"))


@contextmanager
def production_cluster() -> Iterator[RealCluster]:
    """With a server on m0, a backup called "first", and a version that is later than that."""
    with real_cluster(controllers=1) as real:
        real.join("m0")
        real.await_ready("m0")
        publish(real, "m:1")
        real.run("start", "m:1", "--gpus", 1)
        back_up(real, "first")
        publish(real, "later:1")
        eventually(lambda: listed_at_origin(real, '"enrolled".*"m0"'))
        yield real


@contextmanager
def spare_cluster_of(production: RealCluster, token: str) -> Iterator[RealCluster]:
    (root := production.root / "spare").mkdir()
    spare = RealCluster(root, 1, origin=production.host("origin"))
    share_origin(root / "c0", production.root / "c0", token)
    try:
        spare.start("controller", "c0")
        spare.await_voters()
        yield spare
    finally:
        spare.close()
        print(*spare.log("c0").splitlines()[-15:], sep="\n")
        remove_tree(root)


def publish(real: RealCluster, version: str) -> None:
    source = write_model(real.root / f"source-{version}", {"a.bin": 1000}, version)
    real.run("publish", version, source, "--warm", 0)


def shown(real: RealCluster) -> tuple[list[str | None], dict[str, bool]]:
    """The machines with a server, and whether each version is retired."""
    with real.client() as client:
        running = [each.machine for each in client.starts(state="running")]
        return running, {each.version: each.retired for each in client.versions()}


def objects_at_origin(real: RealCluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in (real.root / "origin/data").rglob("*") if path.is_file()}


def refusal(real: RealCluster, *words: object) -> str:
    with pytest.raises(AssertionError) as refused:
        real.run(*words)
    return str(refused.value)
