"""Whether a new cluster may restore a lost one's backup."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from weightline.controller.api import catalog
from weightline.controller.recovery import Recovery
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Lasting
from weightline.records.reasons import Code, WeightlineError


async def test_an_origin_that_is_away_does_not_make_the_backup_another_clusters(monkeypatch):
    away = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use the origin"))
    monkeypatch.setattr("weightline.controller.recovery.whole_sizes", away)
    monkeypatch.setattr(catalog, "versions_in", lambda _: ())
    origin = Mock(claims_beyond=away)
    recovery = Recovery(Mock(), Mock(), origin, Mock())
    recovery._lasting = Lasting("new")
    api = SimpleNamespace(state=Mock(versions={}), core=SimpleNamespace(origin=origin, recovery=recovery))
    with pytest.raises(WeightlineError, match="cannot use the origin"):
        await catalog._check_same_cluster(api, Mock(), BackupInfo(2, 1, 1, 0.0, "lost"))
