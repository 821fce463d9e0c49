"""The leader's slow look at the origin, with a real origin and the scheduler's own rules."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from tests.support.policy.scheduling import manifest
from tests.support.transfer.rig import until
from weightline.controller.leader.audit import Audit
from weightline.origin.evidence import plain_examiner
from weightline.origin.stores import Stores
from weightline.policy.scheduler import versions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.commands import RecordDamage
from weightline.records.machines import Inventory
from weightline.records.reasons import Code, Reason
from weightline.records.sites import Site
from weightline.records.versions import Damage, Version

FILES = {"a": noise(200_000, "a"), "b/a": noise(200_000, "b")}


@pytest.fixture
async def leader(origin, tmp_path, monkeypatch):
    for name in ("POLL_S", "ROUND_PAUSE_S", "FILE_PAUSE_S"):
        monkeypatch.setattr(f"weightline.controller.leader.audit.{name}", 0.01)
    cache, writer = SchedulerCache(), origin.writer()

    async def submit(command):
        versions.record_damage(cache, command)

    catalog = SimpleNamespace(state=cache.state, loaded=True, format=2, cluster="")
    audit = Audit(catalog, plain_examiner, submit, lambda: True, time.time, {}, Stores(writer))
    for kind in cache.state.tables:
        cache.listen(kind, lambda old, new: audit.catalog_changed([(old, new)]))
    manifest = await save(writer, "m:1", write_folder(tmp_path / "m", FILES))
    cache.write(Version("m:1", manifest, 1, time.time()))
    cache.write(Inventory("m0", 1, 1, ("m:1",), ""))
    running = asyncio.create_task(audit.run())
    yield cache
    running.cancel()
    await asyncio.wait([running])


async def test_overlapping_verifications_share_a_pass_that_began_after_their_calls():
    state, passes = SchedulerCache(), []
    state.write(Version("m:1", manifest("m:1"), 1, 0.0))

    async def damage_in(files, read, known):
        passes.append(answer := asyncio.get_running_loop().create_future())
        return await answer

    catalog = SimpleNamespace(state=state.state, cluster="")
    audit = Audit(
        catalog,
        lambda _: SimpleNamespace(damage_in=damage_in),
        AsyncMock(),
        lambda: True,
        time.time,
        {},
        AsyncMock(),
    )
    first = asyncio.create_task(audit.verify("m:1", ()))
    await until(lambda: len(passes) == 1)
    later = [asyncio.create_task(audit.verify("m:1", ())) for _ in range(10)]
    await asyncio.sleep(0)
    passes[0].set_result([])
    await until(lambda: len(passes) == 2)
    passes[1].set_result(found := [Damage("weights", "")])
    assert await asyncio.gather(first, *later) == [({"m:1": []}, None, 0)] + [({"m:1": found}, None, 0)] * 10


def report(cache: SchedulerCache, message: str) -> None:
    versions.suspect(cache, "m:1", Reason(Code.ORIGIN_CHANGED, message))


def damaged(cache: SchedulerCache) -> list[str]:
    return [each.path for each in cache.version("m:1").damage]


async def test_one_rotten_file_has_the_others_read(origin, leader):
    for content in FILES.values():
        origin.holding(content).write_bytes(bytes(200_000))
    report(leader, "b/a has changed at the origin")
    assert damaged(leader) == ["b/a"]
    await until(lambda: damaged(leader) == ["a", "b/a"])


@pytest.mark.parametrize("message", ["a has changed at the origin", "names no file"])
async def test_a_false_report_is_cleared_by_reading(leader, message):
    report(leader, message)
    assert leader.version("m:1").origin_broken
    await until(lambda: not leader.version("m:1").origin_broken)


async def test_an_examination_does_not_clear_a_later_report(leader):
    report(leader, "a has changed at the origin")
    before = leader.version("m:1").damage
    report(leader, "'b/a' is gone at the origin")
    versions.record_damage(leader, RecordDamage("m:1", before, ()))
    assert damaged(leader) == ["b/a"] and leader.version("m:1").origin_broken


async def test_a_file_is_looked_at_again_once_another_site_withdraws_its_finding(monkeypatch):
    monkeypatch.setattr("weightline.controller.leader.audit.POLL_S", 0.01)
    monkeypatch.setattr("weightline.controller.leader.audit.ROUND_PAUSE_S", 3600)
    cache, saved = SchedulerCache(), manifest("m:1")
    cache.write(Version("m:1", saved, 1, 0.0))
    lost = [Damage(saved.files[0].path, saved.files[0].sha256)]
    examiner = SimpleNamespace(damage_in=AsyncMock(side_effect=lambda *_, **__: list(lost)))
    submit = AsyncMock(side_effect=lambda command: versions.record_damage(cache, command))
    catalog = SimpleNamespace(state=cache.state, loaded=True, cluster="")
    audit = Audit(catalog, lambda _: examiner, submit, lambda: True, time.time, {}, AsyncMock())
    audit.found_elsewhere = lambda: {("paris", each.sha256) for each in lost}
    running = asyncio.create_task(audit.run())
    try:
        await until(lambda: cache.version("m:1").origin_broken)
        lost.clear()
        await until(lambda: not cache.version("m:1").origin_broken)
    finally:
        running.cancel()
        await asyncio.wait([running])


async def test_a_hundred_sites_audit_no_faster_than_eight(monkeypatch):
    async def pause_s(sites: int) -> float:
        cache.state.sites.update({f"s{number}": Site(f"s{number}") for number in range(sites)})
        await audit._go_round(lambda: ["m:1"])
        return sleep.await_args.args[0]

    (cache := SchedulerCache()).write(Version("m:1", manifest("m:1"), 1, 0.0))
    audit = Audit(
        SimpleNamespace(state=cache.state), AsyncMock(), AsyncMock(), lambda: True, time.time, {}, None
    )
    audit._try = AsyncMock()
    monkeypatch.setattr("weightline.controller.leader.audit.asyncio", Mock(sleep=(sleep := AsyncMock())))
    assert 0 < await pause_s(1) == await pause_s(8) == await pause_s(100) * 8 / 100


async def test_another_sites_repair_is_found_while_the_round_is_busy_with_other_versions(monkeypatch):
    for name in ("POLL_S", "ROUND_PAUSE_S", "FILE_PAUSE_S"):
        monkeypatch.setattr(f"weightline.controller.leader.audit.{name}", 0.01)
    cache, saved = SchedulerCache(), manifest("m:1")
    cache.write(Version("m:1", saved, 1, 0.0))
    cache.write(Version("other:1", other := manifest("other:1"), 1, 0.0))
    cache.write(Inventory("m0", 1, 1, ("other:1",), ""))
    busy = asyncio.Event()

    async def damage_in(files, read, known):
        if files[0] == other.files[0]:
            busy.set()
            await asyncio.Event().wait()
        return list(lost)

    lost, looks = list[Damage](), AsyncMock(side_effect=damage_in)
    submit = AsyncMock(side_effect=lambda command: versions.record_damage(cache, command))
    catalog = SimpleNamespace(state=cache.state, loaded=True, cluster="")
    examiner = SimpleNamespace(damage_in=looks)
    audit = Audit(catalog, lambda _: examiner, submit, lambda: True, time.time, {}, AsyncMock())
    cache.listen(Version, lambda old, new: audit.catalog_changed([(old, new)]))
    running = asyncio.create_task(audit.run())
    try:
        await until(busy.is_set)
        lost.append(Damage(saved.files[0].path, "of no other version"))
        await audit.examine("m:1")
        before = looks.await_count
        await until(lambda: looks.await_count > before + 2)
        assert cache.version("m:1").origin_broken
        lost.clear()
        await until(lambda: not cache.version("m:1").origin_broken)
    finally:
        running.cancel()
        await asyncio.wait([running])
