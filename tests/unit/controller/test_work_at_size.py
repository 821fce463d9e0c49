"""A status and a restore cost what has changed, and not what the catalog has."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import manifest
from weightline.controller.lost_names import LostNames
from weightline.controller.mirrors import Mirrors
from weightline.controller.restoring import plan_restore
from weightline.controller.store_risks import StoreRisks
from weightline.etcd import codec
from weightline.etcd.backup import BackupInfo, write_backup
from weightline.etcd.lasting import Lasting
from weightline.origin import layout
from weightline.origin.store import Saved
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.mirrors import ORIGIN, Mirror, Stored
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Version

VERSIONS = [Version(f"m:{number}", manifest(f"m:{number}"), 1, 0.0) for number in range(6)]
MIRROR = Mirror("second", "s3://second")


class Stores:
    """The two parts of a controller that speak of the stores in a status."""

    def __init__(self) -> None:
        self.state, store = CatalogState(), SimpleNamespace(id=MIRROR.id, record=MIRROR)
        self.stores = stores = Mock(every=[SimpleNamespace(id=ORIGIN), store], mirrors=[store])
        stores.origin.bucket.checks_itself = False
        core = Mock(catalog=Mock(state=self.state), stores=stores, names=Mock(is_guest=False))
        self.mirrors = Mirrors(core)
        self.risks = StoreRisks(core, self.mirrors)
        self.commit(*VERSIONS, *(Stored(each.name, whole_in=(ORIGIN, MIRROR.id)) for each in VERSIONS))

    def commit(self, *changes) -> None:
        transitions = list(map(self.state.apply, changes))
        self.mirrors.catalog_changed(transitions)
        self.risks.catalog_changed(transitions)

    def said(self) -> str:
        return "; ".join([*self.risks.found(), *self.mirrors.notices()])


def test_a_status_of_healthy_stores_looks_at_no_version():
    stores = Stores()
    assert not stores.said()
    stores.commit(Stored("m:1", whole_in=(ORIGIN,), problem="full"))
    stores.commit(Stored("m:1", whole_in=(ORIGIN, MIRROR.id)))
    stores.state.versions = stores.state.stored = None
    assert not stores.said()


def test_a_status_follows_every_change_of_what_the_stores_have():
    stores = Stores()
    assert not stores.said()
    stores.commit(Stored("m:4", whole_in=(ORIGIN,), problem="full"), Stored("m:2", whole_in=(MIRROR.id,)))
    for part in ("has m:2, m:4;", "lacks 1 versions: m:4: full", "files of 1 versions, such as m:2"):
        assert part in stores.said()
    stores.commit(replace(VERSIONS[4], purged=True), Deletion(Stored, "m:4"))
    stores.commit(Stored("m:2", whole_in=(ORIGIN, MIRROR.id)))
    assert not stores.said()
    stores.stores.every.pop()
    assert "has m:0, m:1, m:2 and 2 more" in stores.said()


async def test_a_restore_reads_only_the_claims_that_its_controller_cannot_confirm(tmp_path):
    async def pages():
        yield list(map(codec.write_of, VERSIONS))

    blocks = write_backup(BackupInfo(5, 1, 1, 0.0, "own"), pages())
    (backup := tmp_path / "backup").write_bytes(b"".join([block async for block in blocks]))
    lost_names, other = LostNames(Mock(), Mock(), Mock()), manifest("m:1", content="other")
    lost_names.catalog_changed([(None, each) for each in (*VERSIONS[2:], Version("m:1", other, 1, 0.0))])
    await lost_names._write(tmp_path / "note")
    core = Mock(catalog=Mock(state=CatalogState()), lost_names=lost_names)
    core.recovery = Mock(facts=Lasting("own"), lists_at_origin=AsyncMock(return_value={}))
    core.origin.saved_beyond = AsyncMock(
        return_value=[Saved(layout.Claim(other, 1), False, frozenset(), True)]
    )
    with pytest.raises(WeightlineError, match="m:1 with other bytes"):
        await plan_restore(core, backup, drill=False, take_over=False)
    assert core.origin.saved_beyond.call_args.kwargs["among"] == {layout.hashed("m:0"), layout.hashed("m:1")}
