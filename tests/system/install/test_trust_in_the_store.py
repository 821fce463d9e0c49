"""An agent skips the check for rot only while the controller's `origin` allows that, and its own does too."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.clusters.real import RealCluster, real_cluster
from weightline.common import config
from weightline.common.config import AgentConfig, ControllerConfig


@pytest.fixture(scope="module")
def cluster() -> Iterator[RealCluster]:
    with real_cluster(controllers=1) as cluster:
        cluster.join("gpu1")
        cluster.await_ready("gpu1")
        cluster.stop("gpu1")
        yield cluster


def declare(path: Path, kind: type, **words: str | None) -> None:
    settings = config.load(path, kind)
    for table, word in words.items():
        options = {"checks_itself": word} if word else {}
        settings = replace(settings, **{table: replace(getattr(settings, table), options=options)})
    config.save(path, settings)


@pytest.mark.parametrize(
    ("controller", "for_agents", "agent", "outcome"),
    [
        ("false", "true", "false", "false"),
        ("false", None, None, "false"),
        (None, "true", "true", None),
        ("true", "true", "false", "false"),
        ("true", "false", "true", "false"),
        ("true", None, "true", "true"),
    ],
)
def test_a_renewal_undoes_no_declaration(
    cluster: RealCluster, controller, for_agents, agent, outcome
) -> None:
    cluster.stop("c0")
    declare(cluster.root / "c0/config.toml", ControllerConfig, origin=controller, agent_origin=for_agents)
    declare(own := cluster.root / "gpu1/config.toml", AgentConfig, origin=agent)
    cluster.start("controller", "c0")
    cluster.await_voters()
    cluster.command("agent", "--dir", own.parent, "--renew")
    assert config.load(own, AgentConfig).origin.options.get("checks_itself") == outcome
