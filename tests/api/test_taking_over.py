"""Whether a new cluster may restore a lost one's backup."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from weightline.controller.api import catalog
from weightline.controller.recovery import Recovery
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Kept, Lasting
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


async def test_a_backup_that_names_no_cluster_gets_the_facts_of_every_list():
    recovery, one = Recovery(Mock(), Mock(generation=1), Mock(), Mock()), frozenset({"a:1"})
    listed = Lasting("", one, frozenset({("m0", "key")}), one, kept={"b:1": Kept(5.0, 2)})
    recovery._facts_of_every_cluster = AsyncMock(return_value=listed)
    assert await recovery.take_over(Lasting(), 1, is_named=False) == replace(listed, keys_since=2)
