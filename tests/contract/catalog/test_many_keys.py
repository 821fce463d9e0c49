"""However many keys the catalog has, all are counted, and no request makes etcd go over all of them."""

import asyncio
from pathlib import Path

import pytest

from tests.support.catalog.replicas import running_replicas
from weightline.catalog.image import CatalogImage
from weightline.etcd import census, client, codec
from weightline.records.manifests import Manifest
from weightline.records.versions import Version


async def fill(etcd: client.Etcd, keys: list[bytes]) -> int:
    request = client.rpc.TxnRequest()
    for key in keys:
        client.add_put(request, key, codec.seal(key, 0))
    return (await etcd.call(etcd.kv.Txn, request, 60)).header.revision


def counts_of(etcd: client.Etcd, monkeypatch: pytest.MonkeyPatch, revision: int) -> list[int]:
    """How many keys etcd goes over for each later request at that revision."""
    counts, ask = [], etcd.kv.Range

    async def counting(request, **options):
        reply = await ask(request, **options)
        counts.extend([reply.count] * (request.revision == revision))
        return reply

    monkeypatch.setattr(etcd.kv, "Range", counting)
    return counts


@pytest.mark.parametrize("name", [b"team/model:step-%d", b"team/model-%d:v1"])
async def test_reading_small_pages_takes_time_in_proportion_to_the_keys(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: bytes
) -> None:
    keys = [b"purged/" + name % number for number in range(20_000)] + [b"purged/team/model\xff\xffx"]
    async with running_replicas(tmp_path, 1) as replicas:
        etcd = replicas.catalogs["c0"].connection()
        counts = counts_of(etcd, monkeypatch, revision := await fill(etcd, keys))
        pages = etcd.pages(codec.prefix_range(b"purged/"), revision)
        assert [pair.key async for page in pages for pair in page] == sorted(keys)
        assert sum(counts) < 50 * len(keys) and len(counts) < len(keys) / 16


async def test_the_census_of_a_large_catalog_counts_every_key_in_slices(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(census, "KEYS_A_COUNT", 300, raising=False)
    async with running_replicas(tmp_path, 1) as replicas:
        etcd = replicas.catalogs["c0"].connection()
        for first in 0, 2_000:
            keys = [b"request/start/job-%d" % number for number in range(first, first + 2_000)]
            revision = await fill(etcd, keys)
            etcd.used_bytes = 2**32
            await census.take_census(etcd, revision)
        taken = census._decode(await etcd.get(codec.CENSUS_KEY))
        assert sum(taken.counts.values()) == await census._count(etcd, codec.ALL_KEYS, taken.revision) > 4_000
        counts = counts_of(etcd, monkeypatch, revision)
        await census.take_census(etcd, revision)
        assert max(counts) <= 300 and len(taken.counts) < 30


async def test_a_check_of_every_value_gives_way_to_the_load_of_an_image(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(*(Version(f"m:{n}", Manifest(1, f"m:{n}", ()), 1, 0.0) for n in range(3_000)))
        etcd, image = replicas.catalogs["c0"].connection(), CatalogImage()
        following = asyncio.create_task(image._follow(etcd))
        while not (etcd.being_read or image.loaded):
            await asyncio.sleep(0)
        checked_meanwhile = [not image.loaded async for _ in etcd.checked_pairs(0)]
        following.cancel()
        assert len(checked_meanwhile) > 90 and not any(checked_meanwhile)
