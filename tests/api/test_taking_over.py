"""Whether a new cluster may restore a lost one's backup."""

import asyncio
import errno
import math
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.catalog import until
from tests.support.catalog_model import Model
from weightline.controller.api import catalog
from weightline.controller.recovery import Recovery, _later_id
from weightline.etcd import lasting, takeover
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Enrolled, Kept, Lasting, Serial
from weightline.etcd.supervisor.rejoin import Rejoin
from weightline.records.reasons import Code, WeightlineError


async def test_an_origin_that_is_away_does_not_make_the_backup_another_clusters(monkeypatch):
    away = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use the origin"))
    monkeypatch.setattr("weightline.controller.recovery.whole_sizes", away)
    monkeypatch.setattr(catalog, "versions_in", lambda _: ())
    origin = Mock(claims_beyond=away)
    recovery = Recovery(Mock(), Mock(**{"replica.rejoin.audible.return_value": {}}), origin, Mock())
    recovery._lasting = Lasting("new")
    api = SimpleNamespace(state=Mock(versions={}), core=SimpleNamespace(origin=origin, recovery=recovery))
    with pytest.raises(WeightlineError, match="cannot use the origin"):
        await catalog._check_same_cluster(api, Mock(), BackupInfo(2, 1, 1, 0.0, "lost"))


@pytest.mark.parametrize("is_away", [True, False])
async def test_a_new_cluster_that_has_yet_to_open_needs_the_origins_list_too(monkeypatch, is_away):
    away = WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use the origin")
    listing = AsyncMock(side_effect=away if is_away else None, return_value={})
    monkeypatch.setattr("weightline.controller.recovery.whole_sizes", listing)
    monkeypatch.setattr(catalog, "versions_in", lambda _: ())
    origin = Mock(claims_beyond=listing)
    recovery = Recovery(Mock(), Mock(**{"replica.rejoin.audible.return_value": {}}), origin, Mock())
    replica = Mock(**{"describe.return_value": Mock(serial="ours", may_bootstrap=True)})
    core = SimpleNamespace(origin=origin, recovery=recovery, replica=replica)
    api, info = SimpleNamespace(state=Mock(versions={}), core=core), BackupInfo(2, 1, 1, 0.0, "lost")
    with pytest.raises(WeightlineError, match="cannot use the origin" if is_away else "another cluster's"):
        await catalog._check_same_cluster(api, Mock(), info)
    # A copy of one of the backup's own controllers needs no origin, even if it was made too early.
    await catalog._check_same_cluster(api, Mock(), replace(info, serials={"c0": "ours"}))


async def test_a_backup_that_does_not_fit_on_the_disk_is_refused_with_the_cause(monkeypatch, tmp_path):
    full = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(catalog, "open", Mock(side_effect=full), raising=False)
    with pytest.raises(WeightlineError, match=r"cannot restore.*No space left"):
        await catalog.restore_catalog(Mock(**{"core.replica.disk.folder": tmp_path}), Mock(), Mock())


async def test_a_backup_that_names_no_cluster_gets_the_facts_of_every_list():
    recovery, one = Recovery(Mock(), Mock(), Mock(), Mock()), frozenset({"a:1"})
    listed = Lasting("other", one, frozenset({("m0", "key")}), one, kept={"b:1": Kept(5.0, 2)})
    recovery._every_list = AsyncMock(return_value=[listed])
    facts = await recovery.take_over(Lasting("new"), BackupInfo(1, 1, 1, 0.0))
    assert facts.has_taken_over("") and replace(facts, took_over={}) == replace(listed, cluster="new")


@pytest.mark.parametrize("ahead_s", [3600, -3600])
async def test_a_standby_takes_over_from_generations_that_began_after_its_own(ahead_s):
    """The lost cluster's clock may have been ahead or behind."""
    last = int(time.time()) + ahead_s
    recovery = Recovery(Mock(), Mock(generation=20), Mock(), Mock())
    own = Lasting("standby", enrolled={"new key": Enrolled("m0", False)})
    lost = Lasting("lost", enrolled={"old key": Enrolled("m0", False)})
    recovery._every_list = AsyncMock(return_value=[own, lost])
    facts = await recovery.take_over(own, info := BackupInfo(2, last, 1, last, "lost"))
    assert takeover.is_repeated(facts, info) and (facts.enrolled.keys(), facts.lost_keys) == ({"new key"}, {})


def beside(*others: tuple[str, str], tmp_path: Path) -> Recovery:
    """A controller of the cluster "ours" that hears others with these ids and predecessors. No origin."""
    rejoin = Rejoin("c0", Model(0, 3).membership, False, str)
    rejoin.stretch = math.inf
    for number, (cluster, lost) in enumerate(others, 1):
        rejoin.hear(f"c{number}", replace(rejoin.own, cluster=cluster, took_over={lost: 7.0}), 0.0)
    config = Mock(etcd_credentials=tmp_path)
    recovery = Recovery(config, Mock(replica=Mock(rejoin=rejoin), loaded=False), Mock(), Mock())
    lasting.remember(config, Lasting("ours"))
    recovery._lasting = Lasting("ours")
    return recovery


async def test_any_controller_knows_of_a_takeover_without_the_origin(monkeypatch, tmp_path):
    """Otherwise a second restore of the lost cluster's backup brings its machines' old keys back."""
    away = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use the origin"))
    monkeypatch.setattr("weightline.controller.recovery.whole_sizes", away)
    recovery = beside(("ours", "lost"), ("another", "unrelated"), tmp_path=tmp_path)
    assert (await recovery.known_facts("ours")).took_over == {"lost": 7.0}
    monkeypatch.setattr(recovery, "_keep_at_origin", AsyncMock())
    monkeypatch.setattr(recovery, "_recover_while_leading", AsyncMock())
    running = asyncio.create_task(recovery.run())
    await until(lambda: lasting.recall(recovery._config).took_over == {"lost": 7.0})
    running.cancel()
    assert recovery._catalog.replica.rejoin.own.took_over == {"lost": 7.0}


def test_a_controller_that_never_saw_the_id_has_that_of_the_others(tmp_path):
    recovery = beside(("ours", "lost"), tmp_path=tmp_path)
    recovery._lasting = Lasting()
    assert recovery.cluster == "ours"


def drilled_standby(monkeypatch, own: Lasting, listing: AsyncMock) -> SimpleNamespace:
    monkeypatch.setattr("weightline.controller.recovery.whole_sizes", listing)
    monkeypatch.setattr(catalog, "versions_in", lambda _: ())
    recovery = Recovery(Mock(), Mock(**{"replica.rejoin.audible.return_value": {}}), Mock(), Mock())
    recovery._lasting = own
    return SimpleNamespace(state=Mock(versions={"m:1": Mock()}), core=SimpleNamespace(recovery=recovery))


DRILLED = Lasting("standby", took_over={"production": 7.0})
TRIAL_MACHINE = pytest.mark.xfail(
    strict=True, reason="drilled_standby_forgets_later_revocations: it seems in use"
)


@pytest.mark.parametrize(
    "enrolled", [{}, pytest.param({"key": Enrolled("trial", False)}, marks=TRIAL_MACHINE)]
)
async def test_a_drilled_standby_needs_the_origin_for_what_production_did_since(monkeypatch, enrolled):
    away = AsyncMock(side_effect=WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use the origin"))
    api = drilled_standby(monkeypatch, own := replace(DRILLED, enrolled=enrolled), away)
    await catalog._check_same_cluster(api, Mock(), BackupInfo(2, 1, 1, 0.0, "standby"), own)
    with pytest.raises(WeightlineError, match="cannot use the origin"):
        await catalog._check_same_cluster(api, Mock(), BackupInfo(2, 1, 1, 0.0, "production"), own)


@pytest.mark.xfail(strict=True, reason="drilled_standby_refuses_the_successors_backup: it has another id")
async def test_a_drilled_standby_takes_the_backup_of_productions_successor(monkeypatch):
    api = drilled_standby(monkeypatch, DRILLED, AsyncMock(return_value={"list": 1}))
    api.core.recovery._download = AsyncMock(return_value=Lasting("next", took_over={"production": 9.0}))
    await catalog._check_same_cluster(api, Mock(), BackupInfo(2, 1, 1, 10.0, "next"), DRILLED)


@pytest.mark.parametrize(("serial", "expected"), [("ours", "later"), ("another's", "")])
def test_an_old_copy_goes_on_under_the_id_of_a_later_takeover_that_its_controller_ran(serial, expected):
    later = Lasting("later", took_over={"production": 9.0}, serials={"c0": Serial((1, 1), serial)})
    assert _later_id(DRILLED, [DRILLED, later], "ours") == expected
