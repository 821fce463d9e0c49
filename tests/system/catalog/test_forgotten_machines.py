"""A forgotten machine stays out after a power cut and a restore from old folders, with the origin away."""

import shutil
from contextlib import suppress

from tests.support.clusters.local import eventually
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import back_up
from weightline.agent import proofs
from weightline.install.addresses import AGENT_PORT


def test_no_peer_serves_it_and_one_that_remembers_tells_the_controller() -> None:
    with real_cluster(controllers=1) as real, real.client() as client:
        for name in (machines := ("witness", "unaware", "stolen")):
            real.join(name)
        real.await_ready(*machines)
        backup, home, stolen = back_up(real, "backup"), real.root / "c0", real.root / "stolen/credentials"
        old = shutil.copytree(home, real.root / "old", ignore=shutil.ignore_patterns("data"))
        assert real.admits(stolen, "unaware", AGENT_PORT)
        for name in ("unaware", "stolen"):
            real.stop(name)
        real.run("declare-dead", "stolen")
        real.run("forget", "stolen")
        eventually(lambda: proofs.load(real.root / "witness/credentials"))
        for name in ("witness", "origin", "c0"):
            real.stop(name)
        shutil.rmtree(home)
        old.rename(home)
        real.start("controller", "c0")
        real.start("agent", "unaware")

        def is_restored() -> bool:
            with suppress(AssertionError):
                return bool(real.run("catalog", "restore", backup))
            return False

        eventually(is_restored)
        eventually(lambda: real.log("unaware").count("connected to the controller") > 1)
        assert not real.admits(stolen, "unaware", AGENT_PORT)
        real.start("agent", "witness")
        eventually(lambda: "stolen" not in {machine.name for machine in client.machines()})
        real.start("origin", "origin")
        eventually(lambda: real.admits(real.root / "witness/credentials", "unaware", AGENT_PORT))
        assert not real.admits(stolen, "unaware", AGENT_PORT)
