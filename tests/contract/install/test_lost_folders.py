"""What an operator is told whose controllers have lost their folders."""

import socket

import pytest

from tests.support.clusters.local import weightline
from weightline.cli import catalog
from weightline.client.catalog import CatalogClient
from weightline.records.reasons import WeightlineError


def test_a_controller_without_its_folder_names_each_way_back(tmp_path):
    result = weightline("controller", "--dir", tmp_path)
    assert result.returncode == 1
    for advice in (str(tmp_path / "config.toml"), "copy back", "catalog replace", "weightline init"):
        assert advice in result.stderr


def test_a_restore_that_finds_no_controller_names_the_way_back(tmp_path, monkeypatch):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with CatalogClient(f"http://127.0.0.1:{closed.getsockname()[1]}", "token", timeout_s=0.3) as client:
            monkeypatch.setattr(catalog, "_connect", lambda _: client)
            monkeypatch.setattr("weightline.etcd.backup.check_backup", lambda _: None)
            with pytest.raises(WeightlineError, match=r"start the controllers first.*weightline init"):
                catalog.restore(tmp_path / "backup")
