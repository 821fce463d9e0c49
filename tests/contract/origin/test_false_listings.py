"""A gateway's page, which obstore reads as the end of a listing, must not show that anything is absent."""

import asyncio
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support.origin.purges import purge_and_sweep, sweep
from tests.support.origin.stand_in import listing, noise, read_all, save, write_folder
from weightline.controller.recovery import Recovery
from weightline.origin import layout
from weightline.origin.copies import LIST
from weightline.origin.http_server import Reply
from weightline.origin.listing import leave_witness
from weightline.origin.server import StandIn
from weightline.origin.stores import Stores
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

PAGE = b"<html><body><p>We will be back soon.</p></body></html>"
WEEK_ON = time.time() + 8 * 86_400


@pytest.fixture(name="gateway")
def gateway_fixture(monkeypatch, either_listing):
    """A list of rules. A request that one of them matches gets the page, with the status that it returns."""
    rules, answer = [], StandIn.answer

    def before(self, request):
        status = next(filter(None, (rule(request) for rule in rules)), None)
        return Reply(status, PAGE, {"content-type": "text/html"}) if status else answer(self, request)

    monkeypatch.setattr(StandIn, "answer", before)
    for module in ("bucket", "copies", "server"):
        monkeypatch.setattr(f"weightline.origin.{module}.PAGE_KEYS", 2)
    return rules


def listings_from(nth: int, count: float):
    seen = [-1]

    def rule(request):
        seen[0] += (is_listing := "list-type" in request.query or LIST in request.path)
        return is_listing and nth <= seen[0] < nth + count and 200

    return rule


async def three_versions(writer, tmp_path):
    shared = {"shared": noise(100_000)}
    contents = [shared, {"w": noise(100_001), "x": noise(100_002)}, shared]
    saved = [
        await save(writer, f"m:{n}", write_folder(tmp_path / f"{n}", one)) for n, one in enumerate(contents)
    ]
    await leave_witness(writer.bucket)
    return saved, contents


@pytest.mark.parametrize("count", [1, 4, float("inf")])
@pytest.mark.parametrize("nth", range(15))
@pytest.mark.usefixtures("either_way")
async def test_a_purge_spares_other_versions_whichever_listings_fail(origin, gateway, tmp_path, nth, count):
    (old, live, unknown), contents = await three_versions(origin.writer(), tmp_path)
    gateway.append(listings_from(nth, count))
    (outcome,) = await asyncio.gather(origin.writer().purge(old, [live]), return_exceptions=True)
    gateway.clear()
    assert outcome == 0 or outcome.reason.code is Code.ORIGIN_UNAVAILABLE
    assert [await read_all(origin.reader(), one.files) for one in (live, unknown)] == contents[1:]


@pytest.mark.parametrize("count", [1, 4, float("inf")])
@pytest.mark.parametrize("nth", range(26))
async def test_a_sweep_spares_other_versions_whichever_listings_fail(origin, gateway, tmp_path, nth, count):
    (old, live, unknown), contents = await three_versions(origin.writer(), tmp_path)
    await origin.writer().purge(old, [live])
    gateway.append(listings_from(nth, count))
    (outcome,) = await asyncio.gather(sweep(origin.writer(), [live], WEEK_ON), return_exceptions=True)
    gateway.clear()
    assert outcome == 0 or outcome.reason.code is Code.ORIGIN_UNAVAILABLE
    assert [await read_all(origin.reader(), one.files) for one in (live, unknown)] == contents[1:]


@pytest.mark.parametrize("status", [200, 404])
@pytest.mark.usefixtures("either_way")
async def test_a_hold_that_cannot_be_read_stops_a_purge(origin, gateway, tmp_path, status):
    (old, live, _), _ = await three_versions(origin.writer(), tmp_path)
    gateway.append(lambda request: request.command == "GET" and "/holds/" in request.path and status)
    with pytest.raises(WeightlineError):
        await origin.writer().purge(old, [live])
    assert origin.holding(noise(100_000))


async def test_a_purge_spares_the_bytes_of_a_saved_file_whose_record_is_lost(origin, tmp_path):
    (old, live, _), _ = await three_versions(writer := origin.writer(), tmp_path)
    await writer.bucket.delete(*await writer.bucket.sizes(f"{layout.FILES}/{live.files[0].sha256}"))
    await purge_and_sweep(writer, old, [live], WEEK_ON)
    assert origin.holding(noise(100_001))


@pytest.mark.parametrize("count", [1, 2, float("inf")])
@pytest.mark.parametrize("nth", range(6))
async def test_a_recovery_finds_every_version_or_fails(origin, gateway, tmp_path, nth, count):
    saved, _ = await three_versions(origin.writer(), tmp_path)
    gateway.append(listings_from(nth, count))
    (outcome,) = await asyncio.gather(origin.writer().claims_beyond([]), return_exceptions=True)
    assert isinstance(outcome, WeightlineError) or {manifest for manifest, _ in outcome} == set(saved)


@pytest.mark.parametrize("status", [200, 404])
async def test_a_claim_that_cannot_be_read_fails_a_recovery(origin, gateway, tmp_path, status):
    await three_versions(origin.writer(), tmp_path)
    gateway.append(lambda request: request.path.endswith(".json") and status)
    with pytest.raises(WeightlineError):
        await origin.writer().claims_beyond([])


async def test_lost_holds_do_not_make_versions_purged(origin, tmp_path):
    (old, live, other), _ = await three_versions(writer := origin.writer(), tmp_path)
    await writer.purge(old, [live, other])
    for path in origin.objects("holds"):
        Path(path).unlink()
    assert {manifest for manifest, _ in await writer.claims_beyond([])} == {live, other}
    assert await writer.claims_beyond([], purged=True) == [(old, 1)]


async def test_a_purge_by_an_earlier_release_is_still_recognised(origin, tmp_path):
    (first, purged, last), _ = await three_versions(writer := origin.writer(), tmp_path)
    await writer.purge(purged, [first, last])
    await writer.bucket.delete(layout.purged_key(purged.version))
    assert await writer.claims_beyond([], purged=True) == [(purged, 1)]


@pytest.mark.parametrize("only_listings", [False, True])
async def test_a_page_is_an_outage_to_a_reader(origin, gateway, tmp_path, only_listings):
    (manifest, *_), _ = await three_versions(origin.writer(), tmp_path)
    gateway.append(listings_from(0, float("inf")) if only_listings else lambda _: 200)
    with pytest.raises(WeightlineError) as error:
        await read_all(origin.reader(), manifest.files)
    assert error.value.reason.code is Code.ORIGIN_UNAVAILABLE


async def test_an_emptied_origin_is_still_seen_to_be_empty(origin, tmp_path):
    (manifest, *_), _ = await three_versions(origin.writer(), tmp_path)
    for path in origin.objects():
        path.unlink()
    with pytest.raises(WeightlineError) as error:
        await read_all(origin.reader(), manifest.files)
    assert error.value.reason.code is Code.ORIGIN_CHANGED


async def test_fresh_bytes_that_a_purge_has_marked_are_not_counted_on(origin, tmp_path):
    """A purge whose clock is a week ahead marks an upload just before its record is written."""
    entries = await upload(write_folder(tmp_path / "m", {"w": noise(100_000)}), writer := origin.writer())
    ((copy,),) = (await writer.copies.find([entries[0].sha256])).values()
    await writer.bucket.put(layout.data_mark_key(copy.id), b"")
    with pytest.raises(WeightlineError, match="no file with"):
        await writer.complete_manifest("m:1", listing(entries))


@pytest.mark.parametrize("fault", ["listing", 200, 404])
async def test_a_recovery_does_not_miss_the_list_of_retirements(origin, gateway, fault):
    writer = origin.writer()
    await leave_witness(writer.bucket)
    await writer.bucket.put("v1/catalogs/ours/c0/1.json", b'{"cluster": "ours", "retired": ["m:1"]}')
    recovery = Recovery(None, Mock(), Stores(writer), None, Mock())
    assert (await recovery.lists_at_origin(["ours"]))["ours"].retired == {"m:1"}
    gateway.append(
        listings_from(0, float("inf")) if fault == "listing" else lambda sent: ".json" in sent.path and fault
    )
    with pytest.raises(WeightlineError):
        await recovery.lists_at_origin(["ours"])
