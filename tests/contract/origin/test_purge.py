"""Purges, alone and racing with publishes."""

import asyncio
import random
import time
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.origin.pauses import Pauses
from tests.support.origin.purges import leftovers, purge_and_sweep, sweep
from tests.support.origin.stand_in import listing, noise, read_all, save, write_folder
from weightline.controller.purging import delete_files
from weightline.etcd.lasting import Lasting
from weightline.origin.layout import Claim, holds_folder, version_key
from weightline.origin.stores import Stores
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Claimant

SHARED = {"large": noise(1_100_000), "tiny": b"tiny"}


@pytest.mark.usefixtures("either_way")
async def test_only_unshared_bytes_go(origin, tmp_path):
    writer = origin.writer()
    old = await save(writer, "m:1", write_folder(tmp_path / "1", SHARED | {"own": noise(2_000_000)}))
    new = await save(writer, "m:2", write_folder(tmp_path / "2", SHARED))
    assert await writer.purge(old, [new]) == 2_000_000
    assert await writer.purge(old, [new]) == 0
    assert await read_all(origin.reader(), new.files) == SHARED
    assert await writer.purge(new, []) == new.bytes
    assert not leftovers(origin)


async def test_a_version_whose_claim_is_lost_is_still_known_by_its_spare(origin, tmp_path):
    writer = origin.writer()
    await save(writer, "m:1", write_folder(tmp_path / "m", SHARED))
    await writer.keep_spare(claim := await writer.claim_of("m:1"))
    await writer.bucket.delete(version_key("m:1"))
    assert await writer.record_of("m:1") == (claim, False)


@pytest.mark.usefixtures("either_way")
async def test_a_version_that_the_catalog_forgot_is_spared_and_found_again(origin, tmp_path):
    writer, source = origin.writer(), write_folder(tmp_path / "m", SHARED)
    old, forgotten, known = [await save(writer, f"m:{n}", source) for n in range(3)]
    assert await writer.purge(old, []) == 0
    assert await writer.claims_beyond([known.version]) == [(forgotten, 1)]
    assert await read_all(origin.reader(), forgotten.files) == SHARED


async def publish(writer, source):
    """As Publisher does: a purge can make the commit fail, but never the second upload."""
    try:
        return await save(writer, "m:2", source)
    except WeightlineError as error:
        assert error.reason.code is Code.CONFLICT
        return await save(writer, "m:2", source)


@pytest.mark.parametrize("seed", range(60))
@pytest.mark.usefixtures("either_way")
async def test_a_publish_that_succeeds_keeps_its_bytes_wherever_either_pauses(origin, tmp_path, seed):
    rng = random.Random(seed)
    source = write_folder(tmp_path / "m", SHARED)
    old = await save(origin.writer(), "m:1", source)
    purger, publisher = origin.writer(), origin.writer()
    parties = [
        (Pauses(purger.bucket, seed % 33), purger.purge(old, [])),
        (Pauses(publisher.bucket, rng.randrange(16)), publish(publisher, source)),
    ]
    rng.shuffle(parties)
    paused = [(pauses, await pauses.run_until_paused(work)) for pauses, work in parties]
    rng.shuffle(paused)
    results = []
    for pauses, task in paused:
        pauses.resume.set()
        results.append(await task)
    (new,) = (result for result in results if not isinstance(result, int))
    assert await read_all(origin.reader(), new.files) == SHARED


@pytest.mark.usefixtures("either_way")
async def test_another_clusters_files_are_not_even_marked(origin, tmp_path):
    writer = origin.writer()
    old = await save(writer, "m:1", write_folder(tmp_path / "1", {"tiny": b"tiny"}))
    theirs = await save(writer, "theirs:1", write_folder(tmp_path / "2", SHARED))
    assert await purge_and_sweep(writer, old, [], time.time() + 8 * 86_400) == 0
    found = await writer.copies.find([file.sha256 for file in theirs.files])
    assert [copy.marked for copies in found.values() for copy in copies] == [False, False]


def purge_in_cluster(name: str, writer, manifest, heir_of=(), force=False, **lists: Lasting):
    async def lists_at_origin(but, origin):
        return {cluster: each for cluster, each in lists.items() if cluster not in but}

    facts = Lasting(name, predecessors=frozenset(heir_of))
    recovery = AsyncMock(saver_ids=lambda: {"", name, *heir_of}, lists_at_origin=lists_at_origin, facts=facts)
    core = SimpleNamespace(
        origin=writer, stores=Stores(writer), recovery=recovery, sites=SimpleNamespace(me=None)
    )
    version = SimpleNamespace(claimant=Claimant())
    core.catalog = SimpleNamespace(cluster=name, state=SimpleNamespace(versions={manifest.version: version}))
    return delete_files(core, manifest, [], force)


@pytest.mark.parametrize("is_the_heir", [True, False])
@pytest.mark.parametrize("would_tell", [True, False], ids=["0.8.0", "0.7.0"])
async def test_a_lost_cluster_that_would_come_back_unseen_keeps_its_files_until_force(
    origin, tmp_path, would_tell, is_the_heir
):
    writer = origin.writer()
    files = listing(await upload(write_folder(tmp_path / "m", SHARED), writer))
    claim = Claim(await writer.complete_manifest("m:1", files), 1, cluster="lost", at=1)
    manifest, lists = (
        (await writer.claim(claim)).manifest,
        {"lost": Lasting("lost", has_noted_all=would_tell)},
    )
    if not is_the_heir:
        lists["heir"] = Lasting("heir", purged=frozenset({"m:1"}), predecessors=frozenset({"lost"}))
    purge = partial(purge_in_cluster, "own", writer, manifest, ["lost"] * is_the_heir, **lists)
    assert (await purge()).spared_for == (() if would_tell else ("lost",))
    if not would_tell:
        assert await read_all(origin.reader(), manifest.files) == SHARED
        assert (await purge(force=True)).freed_bytes == manifest.bytes


@pytest.mark.parametrize("requests", range(12))
async def test_another_cluster_that_saves_the_version_meanwhile_is_refused_or_keeps_it(
    origin, tmp_path, requests
):
    purger, saver = origin.writer(), origin.writer()
    files = listing(await upload(write_folder(tmp_path / "m", {"w": b"w"}), saver))
    manifest = (
        await saver.claim(Claim(await saver.complete_manifest("m:1", files), 1, cluster="first"))
    ).manifest
    pauses = Pauses(purger.bucket, requests)
    purge = await pauses.run_until_paused(purge_in_cluster("first", purger, manifest))
    saved = None
    with suppress(WeightlineError):
        saved = (
            await saver.claim(Claim(await saver.complete_manifest("m:1", files), 1, cluster="second"))
        ).manifest
    pauses.resume.set()
    assert (await purge).spared_for == ("second",) * bool(saved)
    assert (await saver.record_of("m:1"))[1] is (saved is None)
    assert saved is None or await read_all(origin.reader(), saved.files) == {"w": b"w"}


async def test_the_audit_notes_a_version_that_two_clusters_saved_under_the_last_release(origin, tmp_path):
    writer = origin.writer()
    files = listing(await upload(write_folder(tmp_path / "m", SHARED), writer))
    manifest = (
        await writer.claim(Claim(await writer.complete_manifest("m:1", files), 1, cluster="first"))
    ).manifest
    await writer.mend_claim(Claim(manifest, 1), "second")
    assert (await purge_in_cluster("first", writer, manifest)).spared_for == ("second",)


@pytest.mark.parametrize(("at", "saves", "may_have_it"), [(0, 1, True), (1, 2, True), (1, 1, False)])
async def test_a_missing_note_counts_only_once_the_neighbour_has_written_all_of_its_own(
    origin, tmp_path, at, saves, may_have_it
):
    writer = origin.writer()
    files = listing(await upload(write_folder(tmp_path / "m", {"w": b"w"}), writer))
    manifest, *_ = [await writer.complete_manifest("m:1", files) for _ in range(saves)]
    await writer.claim(Claim(manifest, 1, cluster="first", at=at))
    purged = await purge_in_cluster("first", writer, manifest, second=Lasting("second"))
    assert purged.spared_for == ("second",) * may_have_it
    noted = Lasting("second", has_noted_all=True)
    assert not (await purge_in_cluster("first", writer, manifest, second=noted)).spared_for


@pytest.mark.parametrize("requests", range(1, 33, 2))
@pytest.mark.usefixtures("either_way")
async def test_a_purge_that_crashed_is_finished_by_the_next(origin, tmp_path, requests):
    manifest = await save(origin.writer(), "m:1", write_folder(tmp_path / "m", SHARED))
    purger = origin.writer()
    crashed = await Pauses(purger.bucket, requests).run_until_paused(purger.purge(manifest, []))
    crashed.cancel()
    with suppress(asyncio.CancelledError):
        await crashed
    await origin.writer().purge(manifest, [])
    assert [
        path.name for path in origin.objects() if path.stat().st_size and "versions" not in path.name
    ] == []


async def test_an_unfinished_publish_is_cleared_only_once_it_is_old(origin, tmp_path, monkeypatch):
    writer = origin.writer()
    old = await save(writer, "m:1", write_folder(tmp_path / "1", {"w": b"old"}))
    forgotten = await save(writer, "m:2", write_folder(tmp_path / "2", SHARED))
    await upload(write_folder(tmp_path / "3", {"w": noise(2_000_000)}), writer)
    assert await purge_and_sweep(writer, old, [], time.time()) == 3
    monkeypatch.setattr("weightline.origin.purge.ABANDONED_S", -1)
    assert await sweep(writer, [], time.time()) == 2_000_000
    assert await read_all(origin.reader(), forgotten.files) == SHARED


@pytest.mark.parametrize("requests", [None, *range(4, 28)])
async def test_bytes_with_no_record_are_cleared_unless_the_record_comes_first(
    origin, tmp_path, monkeypatch, requests
):
    """A publisher whose clock is eight days slow makes a fresh upload look abandoned."""
    writer, purger = origin.writer(), origin.writer()
    old = await save(writer, "m:1", write_folder(tmp_path / "1", {"w": b"old"}))
    with monkeypatch.context() as slow:
        slow.setattr("weightline.origin.layout.time.time_ns", lambda: int((time.time() - 8 * 86_400) * 1e9))
        entries = await upload(write_folder(tmp_path / "2", {"w": noise(100_000)}), writer)
    ((copy,),) = (await writer.copies.find([entries[0].sha256])).values()
    record = await writer.bucket.get(copy.key)
    await writer.bucket.delete(copy.key)
    if requests is None:
        assert await purge_and_sweep(purger, old, [], time.time()) == 100_003
        assert not leftovers(origin)
        return
    await purger.purge(old, [])
    pauses = Pauses(purger.bucket, requests)
    purge = await pauses.run_until_paused(sweep(purger, [], time.time()))
    await writer.bucket.put(copy.key, record)
    saved = None
    with suppress(WeightlineError):
        saved = await writer.complete_manifest("m:2", listing(entries))
    pauses.resume.set()
    await purge
    assert saved is None or await read_all(origin.reader(), saved.files) == {"w": noise(100_000)}


async def test_a_mended_record_holds_its_files_against_a_neighbours_purge(origin, tmp_path):
    writer, folder = origin.writer(), write_folder(tmp_path / "m", {"w": noise(50_000, 1)})
    repaired, trial = [await save(writer, name, folder) for name in ("m:1", "trial:1")]
    for hold in await writer.bucket.sizes(holds_folder("m:1")):
        await writer.bucket.delete(hold)
    await writer.mend_claim(Claim(repaired, 1))
    assert await writer.bucket.sizes(holds_folder("m:1")) and await writer.purge(trial, []) == 0
