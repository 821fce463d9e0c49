"""Which file a backup may replace."""

import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support.clusters.local import Up, weightline, weightline_json
from weightline.controller.api import catalog
from weightline.etcd.backup import check_backup
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_pipe_is_refused_and_stays(cluster, tmp_path: Path, command: str) -> None:
    os.mkfifo(pipe := tmp_path / "pipe")
    assert "name a plain file" in weightline("catalog", command, pipe, cluster=cluster).stderr
    assert pipe.is_fifo()


def test_a_link_stays_and_leads_to_the_newest_backup(cluster, tmp_path: Path) -> None:
    (link := tmp_path / "latest").symlink_to(target := tmp_path / "elsewhere")
    for _ in ("while it leads nowhere", "over an older backup"):
        revision = weightline_json("catalog", "backup", link, cluster=cluster)["revision"]
        assert link.is_symlink() and check_backup(target).revision == revision


@pytest.fixture(scope="module")
def cluster(shared_up: Up):
    return shared_up(machines=0, controllers=1)


async def test_a_backup_that_does_not_fit_on_the_disk_is_refused_with_the_cause(monkeypatch, tmp_path):
    full = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(catalog, "open", Mock(side_effect=full), raising=False)
    with pytest.raises(WeightlineError, match=r"cannot restore.*No space left"):
        await catalog.restore_catalog(Mock(**{"core.replica.disk.folder": tmp_path}), Mock(), Mock(), Mock())
