"""The leader's backups are secret, bounded in number, and never pushed out by a worse catalog's."""

import asyncio
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from tests.support.origin.mirrored import mirror_of
from weightline.catalog import operations
from weightline.common.config import OriginAccess
from weightline.controller.backups import KEPT, KEPT_OF_EARLIER, Backups
from weightline.net.pki.authority import Authority
from weightline.origin import backups
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.levels import LEAST_LEVEL, LEVEL
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError

HOUR_S = 3600.0


class Site:
    def __init__(self, origin, tmp_path, monkeypatch) -> None:
        self.stores = Stores(Origin(OriginAccess(url=origin.url), token=origin.admin_token))
        self.now, self.leader, self.bucket = 1e9, "c0", self.stores.origin.bucket
        self._origin, self._folder = origin, tmp_path
        Authority.create(tmp_path / "authority")
        state = SimpleNamespace(versions={"m:1": None}, enrolments={}, own_backups={})
        self.catalog = SimpleNamespace(
            cluster="own",
            generation=5,
            revision=100,
            format=LEVEL,
            recovering=False,
            state=state,
            barrier=AsyncMock(),
        )
        self.core = SimpleNamespace(
            catalog=self.catalog,
            stores=self.stores,
            submit=AsyncMock(side_effect=lambda c: state.own_backups.update(backups=c.records[0])),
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
        return [*(await self.backups.readable())[0]]

    @asynccontextmanager
    async def mirror(self, name: str):
        async with mirror_of(self._origin, self._folder / name) as mirror:
            (records := self.core.recovery.facts.mirrors)[name] = Mirror(name, mirror.url)
            self.stores.follow(records.values())
            yield next(each.bucket for each in self.stores.mirrors if each.record.name == name)

    def snapshot(self):
        """Returns the call that puts the controllers' disks back."""
        revision, entered = self.catalog.revision, dict(self.catalog.state.own_backups)

        def put_back() -> None:
            self.catalog.revision, self.backups = revision + 1, Backups(self.core)
            self.catalog.state.own_backups.clear()
            self.catalog.state.own_backups.update(entered)

        return put_back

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


def failing(bucket, method: str):
    refusal = WeightlineError(Code.ORIGIN_UNAVAILABLE, "the disk is full")
    return patch.object(bucket, method, AsyncMock(side_effect=refusal))


async def test_a_mirror_gets_each_and_keeps_as_many(site):
    async with site.mirror("mirror") as bucket:
        await site.pass_hours(KEPT + 2)
        assert await backups.listed(bucket) == await backups.listed(site.bucket)


@pytest.mark.parametrize("bad", [0, 1], ids=["origin", "first mirror"])
async def test_a_store_that_takes_none_holds_up_no_other_is_named_and_gets_them_later(site, bad):
    async with site.mirror("a") as first, site.mirror("b") as second:
        with failing([site.bucket, first][bad], "put"):
            assert len(await site.pass_hours(5)) == len(await backups.listed(second)) == 5
            (notice,) = site.backups.notices()
            assert ["the origin", "mirror a"][bad] in notice and "the disk is full" in notice
        await site.backups.look()
        assert (
            await backups.listed(site.bucket) == await backups.listed(first) == await backups.listed(second)
        )
        assert site.backups.notices() == []


async def test_a_try_that_broke_off_leaves_no_part_in_the_backup_of_the_next_store(site):
    tries, put = iter(b"12"), site.bucket.put

    async def blocks():
        for block in [bytes([next(tries)]) * 10] * 2:
            yield block

    async def put_only_first_parts(key, *rest):
        if key.endswith(".last"):
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "the disk is full")
        await put(key, *rest)

    site.blocks = blocks
    async with site.mirror("a"):
        with patch.object(site.bucket, "put", put_only_first_parts):
            (name,) = await site.pass_hours(1)
        await site.backups.look()
        assert await site.read(name) == b"2" * 20


async def test_a_mirror_that_hangs_holds_up_no_backup(site):
    async def hang(*_):
        await asyncio.Future()

    site.core.config.backup_every_s = 0.12
    site.backups = Backups(site.core)
    async with site.mirror("a") as hung, asyncio.timeout(60):
        with patch.object(hung, "put", hang):
            assert len(await site.pass_hours(3)) == 3


async def test_backups_are_listed_and_read_from_whichever_store_has_them(site):
    async with site.mirror("a") as mirror:
        newer, older = await site.pass_hours(2)
        first, second = await backups.listed(site.bucket)
        await backups.delete(site.bucket, [second])
        for bucket, key in zip((site.bucket, mirror), first.keys, strict=True):
            await bucket.delete(key)
            await bucket.put(key, b"rotten" * 10)
        assert await site.pass_hours(0) == [newer, older]
        assert [await site.read(each) for each in (older, newer)] == [
            b"a secret of revision 110",
            b"a secret of revision 120",
        ]
        with failing(mirror, "sizes"):
            found, notice = await site.backups.readable()
            assert [*found] == [older] and "mirror a" in notice


@pytest.mark.parametrize("lost_hours", [1, 5])
@pytest.mark.parametrize("has_mirror", [False, True])
async def test_a_rollback_that_the_catalog_has_overtaken_deletes_none_of_the_last_three(
    site, lost_hours, has_mirror
):
    """With a new mirror, the catalog takes backups of its own before it can see the lost ones."""
    await site.pass_hours(2)
    put_back = site.snapshot()
    before = (await site.pass_hours(lost_hours))[:KEPT_OF_EARLIER]
    put_back()
    site.catalog.revision += 1000
    async with site.mirror("new") if has_mirror else nullcontext():
        with failing(site.bucket, "sizes"):
            await site.pass_hours(4 * has_mirror) if has_mirror else None
        names = await site.pass_hours(KEPT + 2)
        assert names[KEPT:] == before
        site.backups = Backups(site.core)
        assert (await site.pass_hours(2))[KEPT:] == before


async def test_two_histories_that_reach_one_revision_have_a_name_each(site):
    put_back = site.snapshot()
    (first,) = await site.pass_hours(1)
    put_back()
    site.catalog.revision -= 1
    second, kept = await site.pass_hours(1)
    assert kept == first != second and await site.read(second)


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
    assert await site.pass_hours(0) == []
    await site.backups.look()
    assert await site.read(newer) == b"a secret of revision 120"


@pytest.mark.parametrize("level", [LEAST_LEVEL, LEVEL])
@pytest.mark.parametrize(
    ("generation", "revision"), [(6, 0), (5, 0), (4, 9_000)], ids=["new", "set back", "left out"]
)
async def test_an_outdated_catalog_does_not_push_out_the_good_backups(site, generation, revision, level):
    site.catalog.format = level
    put_back, good = site.snapshot(), await site.pass_hours(KEPT)
    put_back()
    site.catalog.generation, site.catalog.revision = generation, revision + 1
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
    with pytest.raises(WeightlineError, match="does not answer") as kept:
        await site.pass_hours(1)
    assert kept and not reading
