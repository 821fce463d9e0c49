"""What a node's agent starts with, when it has enrolled before and the world has changed since."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from weightline.cli.csi import node_agent
from weightline.common import config
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role


@pytest.fixture
def settings(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> config.AgentConfig:
    """The API server is away, and the chart names another controller than the node knows."""
    home, run = tmp_path / "agent", Mock()
    Authority.create(tmp_path / "chart").issue(home / "credentials", Role.AGENT, "n1")
    saved = {"name": "n1", "rack": "r7", "dir": str(tmp_path / "store"), "disk_bytes": 10**9, "gpus": 0}
    saved |= {"host": "127.0.0.1", "peer_address": "127.0.0.1:7410", "credentials": str(home / "credentials")}
    saved |= {"controllers": ["old.test:7402"], "api": ["https://old.test:7401"]}
    saved |= {"origin": {"url": "https://origin.test"}}
    config.save(home / config.CONFIG_NAME, config.convert(saved, config.AgentConfig, home))
    monkeypatch.setattr("lightkube.Client", Mock(side_effect=OSError("away")))
    monkeypatch.setattr("weightline.agent.process.run", run)
    for unwanted in ("weightline.install.renewal.keep_renewing", "weightline.common.logs.configure"):
        monkeypatch.setattr(unwanted, Mock())
    paths = {"store": tmp_path / "store", "socket": tmp_path / "s", "ca_file": tmp_path / "chart/ca.pem"}
    node_agent(node="n1", dir=home, join=["new.test:7501"], host="127.0.0.1", rack_label="zone", **paths)
    return run.call_args.args[0]


def test_it_keeps_its_saved_rack(settings: config.AgentConfig) -> None:
    assert settings.rack == "r7"


def test_it_also_dials_the_controllers_that_the_chart_names(settings: config.AgentConfig) -> None:
    assert settings.controllers == ("old.test:7402", "new.test:7502")
