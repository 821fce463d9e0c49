"""Authorities near and past their end."""

import time

import pytest

from tests.support.clusters.handshakes import HOSTS, handshake
from tests.support.clusters.local import weightline
from weightline.common import config
from weightline.common.config import ControllerConfig
from weightline.controller.expiry import Expiry
from weightline.install.initialise import initialise
from weightline.net.pki.identity import Credentials
from weightline.records.joining import DAY_S


def test_the_end_is_announced_months_ahead(tmp_path):
    initialise(tmp_path, HOSTS, "s3://weights", {})
    expiry = Expiry(config.load(tmp_path / "c0/config.toml", ControllerConfig))
    assert expiry.notices(time.time() + 3400 * DAY_S) == []
    assert "authorities expire on" in expiry.notices(time.time() + 3500 * DAY_S)[0]
    assert "authorities expired on" in expiry.notices(time.time() + 3700 * DAY_S)[0]


def test_expired_authorities_are_replaced_without_a_controller(tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.net.pki.authority.AUTHORITY_DAYS", -1)
    initialise(tmp_path, ["127.0.0.1:1"], "s3://weights", {})
    old, new = Credentials(tmp_path / "c0/credentials"), Credentials(tmp_path / "update/c0/credentials")
    with pytest.raises(OSError, match="expired"):
        handshake(old.client_context(), old.server_context())
    for step in ("trust", "sign"):
        result = weightline("authorities", step, "--dir", tmp_path)
        assert result.returncode == 0, result.stderr
    assert handshake(new.client_context(), new.server_context())
    assert weightline("authorities", "drop", "--dir", tmp_path).returncode == 0
