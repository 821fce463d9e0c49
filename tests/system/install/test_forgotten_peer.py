"""A machine that was forgotten reads nothing from its peers, whatever restarts."""

from tests.support.clusters.local import eventually
from tests.support.clusters.real import real_cluster
from weightline.lab.addresses import is_listening


def test_an_agent_serves_no_peer_until_it_knows_who_was_forgotten():
    with real_cluster(controllers=1) as real:
        for name in ("holder", "other"):
            real.join(name)
        real.await_ready("holder", "other")

        def serves() -> bool:
            return real.admits(real.root / "other/credentials", "holder", 7410)

        assert serves()
        real.stop("c0")
        real.stop("holder")
        real.start("agent", "holder")
        eventually(lambda: is_listening(f"{real.host('holder')}:7410"))
        assert not serves()
        real.start("controller", "c0")
        eventually(serves)
