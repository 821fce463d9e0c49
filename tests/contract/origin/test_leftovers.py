"""What a failed publish leaves at the origin harms no other version, and is cleared in the end."""

import asyncio
import time
import urllib.request
from xml.etree import ElementTree

import pytest

from tests.support.origin.fake_bucket import refusal
from tests.support.origin.pauses import Pauses
from tests.support.origin.purges import leftovers, sweep
from tests.support.origin.stand_in import listing, noise, read_all, save, write_folder
from tests.support.publish.publishing import as_origin, bucket, s3
from weightline.common.config import OriginAccess
from weightline.origin import layout
from weightline.origin.layout import Claim
from weightline.publish.abandoned import abort_old_uploads
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

__all__ = ["bucket", "s3"]

FILES = {"w": noise(100_000)}
WEEK_ON = time.time() + 8 * 86_400


async def test_a_link_to_a_closed_bucket_does_not_hide_a_sound_one(bucket):
    origin, content = as_origin(bucket), noise(2_000_000)
    bucket.objects |= {"base/w": content, "team/w": content}
    bucket.headers["x-amz-version-id"] = "1"
    manifest = await save(origin, "base:1", "s3://b/base", in_place=True)
    await asyncio.sleep(0.002)
    await upload("s3://b/team", origin, in_place=True)

    async def close(request):
        return refusal(403, "AccessDenied") if "/team/" in request.path else None

    bucket.fault = close
    assert await read_all(as_origin(bucket), manifest.files) == {"w": content}
    assert (await origin.complete_manifest("again:1", listing(manifest.files))).files == manifest.files
    del bucket.objects["base/w"]
    with pytest.raises(WeightlineError, match="403"):
        await read_all(as_origin(bucket), manifest.files)


async def test_an_interrupted_publish_holds_its_files_for_a_week(origin, tmp_path):
    manifest = await save(writer := origin.writer(), "chat:1", write_folder(tmp_path / "m", FILES))
    await writer.complete_manifest("caht:1", listing(manifest.files))
    assert await writer.purge(manifest, []) == 0
    assert await sweep(writer, [], WEEK_ON) == 100_000
    assert not leftovers(origin)


@pytest.mark.parametrize("requests", range(32))
async def test_a_publish_whose_hold_seems_old_keeps_its_files_or_fails(origin, tmp_path, requests):
    old = await save(writer := origin.writer(), "m:1", write_folder(tmp_path / "m", FILES))
    new = await writer.complete_manifest("m:2", listing(old.files), (), hold := layout.new_id())
    await writer.purge(old, [])
    pauses = Pauses((purger := origin.writer()).bucket, requests)
    purge = await pauses.run_until_paused(sweep(purger, [], WEEK_ON))
    await writer.claim(Claim(new, 1))
    (failure,) = await asyncio.gather(writer.confirm_hold("m:2", hold), return_exceptions=True)
    pauses.resume.set()
    await purge
    if failure:
        assert requests > 3 and failure.reason.code is Code.CONFLICT
    else:
        assert await read_all(origin.reader(), new.files) == FILES


async def test_only_old_uploads_of_our_own_are_aborted(s3):
    s3.make_bucket("parts")
    old, fresh = "0" * 28, layout.new_id()
    keys = [f"live/{layout.data_key(old)}", f"live/{layout.data_key(fresh)}", f"other/{layout.data_key(old)}"]
    for key in keys:
        s3._request("POST", f"parts/{key}?uploads")
    await abort_old_uploads(OriginAccess(url="s3://parts/live", options=s3.options), time.time())
    with urllib.request.urlopen(f"{s3.endpoint}/parts?uploads") as reply:
        left = [key.text for key in ElementTree.parse(reply).iterfind("{*}Upload/{*}Key")]
    assert sorted(left) == keys[1:]


async def test_an_origin_that_falls_silent_gets_no_second_attempt(bucket, tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.origin.bucket._CLIENT_SILENCE_S", 2.0)
    monkeypatch.setattr("weightline.publish.storing._SILENCE_S", 0, raising=False)
    monkeypatch.setattr("weightline.publish.storing._CLEAN_UP_S", 0.5)
    unanswered = []

    async def fall_silent(request):
        if unanswered or "partNumber" in request.query:
            unanswered.append(request.method)
            await asyncio.Event().wait()

    bucket.fault = fall_silent
    with pytest.raises(WeightlineError, match="does not answer"):
        await upload(write_folder(tmp_path / "m", {"w": noise(20_000_000)}), as_origin(bucket))
    assert unanswered[-1] == "HEAD" and "GET" not in unanswered
