"""The leader's backups are secret, bounded in number, and never pushed out by a worse catalog's."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.origin.stand_in import origin_in_loop
from weightline.catalog import operations
from weightline.controller.backups import KEPT, KEPT_OF_EARLIER, Backups
from weightline.net.pki.authority import Authority
from weightline.origin import backups
from weightline.records.reasons import WeightlineError

HOUR_S = 3600.0


class Site:
    def __init__(self, origin, tmp_path, monkeypatch) -> None:
        self.now, self.leader, self.bucket = 1e9, "c0", origin.writer().bucket
        Authority.create(tmp_path / "authority")
        state = SimpleNamespace(versions={"m:1": None}, enrolments={})
        self.catalog = SimpleNamespace(
            cluster="own", generation=5, revision=100, recovering=False, state=state, barrier=AsyncMock()
        )
        self.core = SimpleNamespace(
            catalog=self.catalog,
            origin=(own := SimpleNamespace(bucket=self.bucket)),
            stores=SimpleNamespace(origin=own, mirrors=[]),
            config=SimpleNamespace(
                name="c0", mirror=None, backup_every_s=HOUR_S, authority=tmp_path / "authority"
            ),
            recovery=SimpleNamespace(is_drill=False, facts=SimpleNamespace(mirrors={})),
            names=SimpleNamespace(is_guest=False),
            now=lambda: self.now,
            monotonic=lambda: self.now,
            leader=lambda: self.leader,
        )
        self.backups = Backups(self.core)
        monkeypatch.setattr(backups, "PART_BYTES", 10)
        monkeypatch.setattr(operations, "back_up", AsyncMock(side_effect=lambda _: self.blocks()))

    async def blocks(self):
        for block in (b"a secret of revision ", b"%d" % self.catalog.revision):
            yield block

    async def pass_hours(self, hours: int) -> list[str]:
        for _ in range(hours):
            self.now += HOUR_S
            self.catalog.revision += 10
            await self.backups.look()
            await self.backups.look()
        return [each.label.name for each in await self.backups.readable()]

    async def read(self, name: str) -> bytes:
        return b"".join([block async for block in await self.backups.read(name)])


@pytest.fixture
def site(origin, tmp_path, monkeypatch) -> Site:
    return Site(origin, tmp_path, monkeypatch)


async def test_one_is_taken_each_hour_and_the_last_day_is_kept(site):
    names = await site.pass_hours(KEPT + 2)
    assert names == [f"5-{360 - 10 * hour}" for hour in range(KEPT)]
    assert await site.read(names[0]) == b"a secret of revision 360"
    assert (site.backups.age_s, site.backups.notices()) == (0, [])


async def test_a_mirror_gets_each_and_keeps_as_many(site, tmp_path):
    async with origin_in_loop(tmp_path / "mirror") as mirror:
        site.core.stores.mirrors = [SimpleNamespace(bucket=(bucket := mirror.writer().bucket), is_away=False)]
        await site.pass_hours(KEPT + 2)
        assert await backups.listed(bucket) == await backups.listed(site.bucket)


async def test_the_origins_readers_can_neither_read_nor_alter_one(site, tmp_path):
    newer, older = await site.pass_hours(2)
    (first, _), (second, _) = (each.keys for each in await backups.listed(site.bucket))
    sealed = await site.bucket.get(first)
    assert b"secret" not in sealed
    await site.bucket.delete(second)
    await site.bucket.put(second, sealed)
    with pytest.raises(WeightlineError, match="lost or altered"):
        await site.read(newer)
    assert await site.read(older)
    Authority.create(tmp_path / "authority")
    assert await site.backups.readable() == []
    await site.backups.look()
    assert await site.read(newer) == b"a secret of revision 120"


@pytest.mark.parametrize(
    ("generation", "revision"), [(6, 0), (5, 0), (4, 9_000)], ids=["new", "set back", "left out"]
)
async def test_an_outdated_catalog_does_not_push_out_the_good_backups(site, generation, revision):
    good = await site.pass_hours(KEPT)
    site.catalog.generation, site.catalog.revision, site.backups = (
        generation,
        revision + 1,
        Backups(site.core),
    )
    assert {*await site.pass_hours(KEPT - 1)} > {*good}
    names = await site.pass_hours(KEPT)
    stay = good if generation < 5 else good[:KEPT_OF_EARLIER]
    assert {*names} > {*stay} and len(names) == KEPT + len(stay)


@pytest.mark.parametrize("kind", ["empty", "recovering", "drill", "guest", "follower"])
async def test_only_the_leader_of_a_whole_catalog_takes_any(site, kind):
    site.catalog.state.versions = {} if kind == "empty" else site.catalog.state.versions
    site.catalog.recovering, site.leader = kind == "recovering", "c1" if kind == "follower" else "c0"
    site.core.recovery.is_drill, site.core.names.is_guest = kind == "drill", kind == "guest"
    assert await site.pass_hours(5) == []
    assert bool(site.backups.notices()) is (kind in ("recovering", "follower"))


async def test_one_that_breaks_off_is_not_listed_and_is_cleared_away(site, monkeypatch):
    async def broken_off():
        yield b"enough for one part"
        yield b"more"
        raise asyncio.CancelledError

    good = await site.pass_hours(1)
    with monkeypatch.context() as patch:
        patch.setattr(site, "blocks", broken_off)
        for _ in range(4):
            with pytest.raises(asyncio.CancelledError):
                await site.pass_hours(1)
    assert await site.pass_hours(0) == good and len(await backups.listed(site.bucket)) == 2
    assert "4.0 hours old" in site.backups.notices()[0]
    assert len(await site.pass_hours(1)) == len(await backups.listed(site.bucket)) == 2


async def test_one_that_the_origin_does_not_take_lets_compaction_go_on(site, origin, monkeypatch):
    reading = []

    async def blocks():
        reading.append(True)
        try:
            for block in (b"enough for one part", b"more"):
                yield block
        finally:
            reading.clear()

    monkeypatch.setattr(site, "blocks", blocks)
    monkeypatch.setattr(site.bucket, "put", AsyncMock(side_effect=TimeoutError))
    # Its frames stay for as long as the error does, which in a cycle is until the next full collection.
    with pytest.raises(TimeoutError) as kept:
        await site.pass_hours(1)
    assert kept and not reading
