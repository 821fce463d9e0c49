"""The runbooks for lost controllers work as they are written, and stop no server."""

import shutil
import tomllib
from pathlib import Path

import pytest

from tests.support.manual.hosts import CONTROLLERS, MACHINES, Hosts, installed


@pytest.fixture
def hosts():
    with installed() as hosts, hosts.no_server_stops():
        hosts.follow("back-up-and-restore.md", "## Back up")
        hosts.start_cold("since-the-backup:v1")
        yield hosts
        with hosts.nodes.client() as client:
            assert "since-the-backup:v1" in [each.version for each in client.versions()]
        hosts.nodes.await_ready(*MACHINES)
        hosts.start_cold("afterwards:v1")


def lose_the_controllers(hosts: Hosts) -> None:
    for name in CONTROLLERS:
        hosts.nodes.stop(name)
        shutil.rmtree(hosts.folder(name))


def keys_and_settings(origin: Path) -> dict[str, bytes]:
    """Every file of an origin's folder, other than what it stores."""
    settings = tomllib.loads((origin / "config.toml").read_text())
    stored = {origin / settings[key] for key in ("dir", "mirror_dir")}
    files = (path for path in origin.rglob("*") if stored.isdisjoint(path.parents) and path.is_file())
    return {str(path.relative_to(origin)): path.read_bytes() for path in files}


def test_restoring_and_then_reopening_without_a_controller_and_replacing_one(hosts):
    lose_the_controllers(hosts)
    hosts.follow("back-up-and-restore.md", "## Restore", "After a restore")
    hosts.nodes.await_voters()

    for name in CONTROLLERS:
        hosts.nodes.stop(name)
    for name in CONTROLLERS[:2]:
        hosts.start_controller(name)
    hosts.follow("reopen-the-catalog.md")
    hosts.follow("back-up-and-restore.md", "After a restore")
    hosts.start_controller("ctl3")
    hosts.nodes.await_voters()

    hosts.install_package("ctl4")
    hosts.follow("replace-a-controller.md")


def test_promoting_a_mirror(hosts):
    hosts.nodes.stop("origin")
    shutil.rmtree(hosts.folder("origin") / "data/objects")
    hosts._systemctl("origin", ["start", "weightline-origin"])
    hosts.follow("promote-a-mirror.md")


def test_a_drill_and_then_a_takeover(hosts):
    hosts.install_package("spare")
    hosts.follow("drill.md")

    lose_the_controllers(hosts)
    shutil.rmtree(hosts.nodes.setup)
    origin = hosts.folder("origin")
    (origin / "config.toml").write_text(f"# Edited.\n{(origin / 'config.toml').read_text()}")
    hosts.follow("install.md", "Make the keys", "Start the controllers")
    wanted = keys_and_settings(hosts.nodes.setup / "origin")
    wanted |= {
        kept: (origin / kept).read_bytes() for kept in ("config.toml", "store-folder", "mirror-folder")
    }
    hosts.follow("take-over.md")
    assert keys_and_settings(origin) == wanted
    hosts.follow("machines.md", "Enrol a machine again")
    hosts.follow("back-up-and-restore.md", "After a restore")
