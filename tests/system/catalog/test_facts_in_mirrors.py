"""An origin that is put back undoes no retirement or revocation that a mirror has."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.restoring import back_up, publish, restore_over, set_up_afresh
from weightline.client import Client
from weightline.records.reasons import WeightlineError


def put_back(copy: Path, folder: Path) -> None:
    shutil.rmtree(folder) if folder.is_dir() else folder.unlink()
    copy.rename(folder)


def in_mirror(real: RealCluster, word: bytes) -> bool:
    try:
        return any(
            word in path.read_bytes() for path in (real.root / "origin/mirror-data").rglob("*catalogs*")
        )
    except FileNotFoundError:
        return False


@pytest.fixture
def real() -> Iterator[RealCluster]:
    """Its backup and the copies of c0 and the origin are older than a retirement and a revocation."""
    with real_cluster(controllers=1) as real:
        publish(real, "m:1")
        with real.client() as client:
            eventually(lambda: client.get_version("m:1").mirrored)
            (real.root / "token").write_text(client.make_token("leaver", "admin").token)
        back_up(real, "backup")
        for name in ("c0", "origin"):
            real.stop(name)
        shutil.copytree(real.root / "c0", real.root / "old-c0", symlinks=True)
        shutil.copytree(real.root / "origin/data", real.root / "old-origin")
        real.start_control_plane()
        real.run("retire", "m:1")
        real.run("token", "leaver", "--revoke")
        eventually(lambda: in_mirror(real, b"leaver"))
        yield real


def both_hold(real: RealCluster) -> bool:
    file = json.loads((real.setup / "cluster.json").read_text())
    token = (real.root / "token").read_text()
    with real.client() as admin, Client(file["api"], token, ca_file=f"{real.setup}/ca.pem") as leaver:
        try:
            list(leaver.versions())
        except WeightlineError as error:
            return error.reason.code == "unauthorized" and admin.get_version("m:1").retired
    return False


@pytest.mark.parametrize("mirror_is_away", [False, True])
def test_a_takeover_honours_the_mirrors_records(real: RealCluster, mirror_is_away: bool) -> None:
    real.stop("origin")
    folder = real.root / "origin/mirror-data"
    mirror = folder.rename(real.root / "old-mirror")
    put_back(real.root / "old-origin", real.root / "origin/data")
    real.start("origin", "origin")
    set_up_afresh(real)

    def restart_origin_with(second_folder: Path) -> None:
        real.stop("origin")
        put_back(second_folder, folder)
        served = real.log("origin").count('"url"')
        real.start("origin", "origin")
        eventually(lambda: real.log("origin").count('"url"') > served)

    (no_folder := real.root / "no-folder").touch()
    restart_origin_with(no_folder if mirror_is_away else mirror)
    restore_over(real, real.root / "backup", "--take-over")
    if mirror_is_away:
        restart_origin_with(mirror)
    eventually(lambda: both_hold(real), 60)


def test_a_controller_on_an_old_folder_takes_them_from_the_mirror(real: RealCluster) -> None:
    for name in ("c0", "origin"):
        real.stop(name)
    put_back(real.root / "old-c0", real.root / "c0")
    put_back(real.root / "old-origin", real.root / "origin/data")
    real.start_control_plane()
    eventually(lambda: both_hold(real), 60)
