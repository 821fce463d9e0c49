"""Purges with and without the index of holds, and the sweep that follows them."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

import pytest

from weightline.origin import uses
from weightline.origin.listing import leave_witness
from weightline.origin.store import Origin
from weightline.records.manifests import Manifest


@pytest.fixture(name="either_way", params=["by listing", "by the index"])
async def either_way_fixture(origin, request):
    if request.param == "by the index":
        await vouch_for_index(origin.writer())


async def vouch_for_index(writer: Origin, cluster: str = "own") -> None:
    await leave_witness(writer.bucket)
    await writer.bucket.put(f"{uses.COMPLETE}/{cluster}", b"")


async def sweep(writer: Origin, others: Iterable[Manifest], now: float) -> int:
    return await writer.sweep(others, now, lambda _: asyncio.sleep(0, ()))


async def purge_and_sweep(writer: Origin, purged: Manifest, others: list[Manifest], now: float) -> int:
    return await writer.purge(purged, others) + await sweep(writer, others, now)


def leftovers(origin) -> set[Path]:
    """All objects but those that stay for good."""
    return set(origin.objects()).difference(*map(origin.objects, ("versions", "witness", "uses,complete")))
