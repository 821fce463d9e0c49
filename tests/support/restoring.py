"""An operator's steps in a disaster, on a cluster that `init` made."""

import json
import shutil
import subprocess
from pathlib import Path

from tests.support.real_cluster import RealCluster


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


def restore_over(real: RealCluster, backup: Path, *options: str) -> str:
    generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
    return real.run("catalog", "restore", backup, "--discard", generation, *options)


def listed_at_origin(real: RealCluster, pattern: str) -> bool:
    return subprocess.run(["grep", "-rqsE", pattern, real.root / "origin/data"]).returncode == 0


def share_origin(controller: Path, other_controller: Path, token: str) -> None:
    """Lets a new cluster's controller use another cluster's own origin, with its read or its write token."""
    shutil.copy(other_controller / "credentials/ca.pem", controller / "origin-ca.pem")
    shutil.copy(other_controller / "origin-read.token", controller / "origin-read.token")
    shutil.copy(other_controller / f"origin-{token}.token", controller / "origin-write.token")
    config = controller / "config.toml"
    config.write_text(config.read_text().replace("credentials/ca.pem", "origin-ca.pem"))
