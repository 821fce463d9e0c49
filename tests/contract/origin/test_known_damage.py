"""Damage at the origin is recorded for every version that has the file, and ends only on proof."""

import asyncio

import pytest
from aiohttp import web
from msgspec import msgpack
from msgspec.structs import replace

from tests.support.origin.audits import WEIGHTS, Controllers, rot
from tests.support.origin.fake_bucket import fake_bucket, refusal
from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import until
from weightline.common.config import OriginAccess
from weightline.origin.examiner import Examiner
from weightline.origin.layout import Kind, ObjectLink
from weightline.origin.proof import Prover
from weightline.origin.store import Origin
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Report
from weightline.records.versions import MAX_DAMAGE


@pytest.fixture
def cluster(origin, tmp_path):
    return Controllers(origin.writer(), tmp_path)


@pytest.fixture
async def leading(cluster, monkeypatch):
    """The leader follows up on news, but its round never comes."""
    monkeypatch.setattr("weightline.controller.leader.audit.POLL_S", 0.01)
    monkeypatch.setattr("weightline.controller.leader.audit.ROUND_PAUSE_S", 3600.0)
    running = asyncio.create_task(cluster.leader.run())
    yield cluster
    running.cancel()
    await asyncio.wait([running])


@pytest.fixture
async def on_s3(tmp_path):
    async with fake_bucket() as bucket:
        origin = Origin(OriginAccess(url="s3://origin/live", options=bucket.options))
        yield bucket, Controllers(origin, tmp_path)


def refusing(code: str, part: str, methods=("GET",)):
    async def fault(request):
        return refusal(403, code) if request.method in methods and part in request.path else None

    return fault


async def test_it_outlasts_the_marks_at_the_origin_and_ends_with_an_upload_that_is_not_read(origin, cluster):
    (file,) = (await cluster.publish("m:1", w=WEIGHTS)).manifest.files
    rot(origin.holding(WEIGHTS))
    await cluster.follower.verify("m:1", ())
    (copy,) = (await cluster.origin.copies.find([file.sha256]))[file.sha256]
    await cluster.origin.bucket.delete(copy.mark_key)
    await cluster.leader.examine("m:1")
    assert cluster.damaged("m:1") == ["w"]

    await cluster.origin.bucket.delete(copy.mark_key)
    await cluster.leader.settle({file.sha256})
    with pytest.raises(WeightlineError, match="no file with the SHA-256"):
        await cluster.origin.complete_manifest("m:2", [("w", file.bytes, file.sha256)])

    await upload(str(cluster.folder / "m:1"), cluster.origin)
    sent = await asyncio.to_thread(origin.counter, "sent")
    await cluster.leader.examine("m:1")
    assert cluster.damaged("m:1") == []
    assert await asyncio.to_thread(origin.counter, "sent") - sent < 10_000


async def test_a_file_that_is_put_back_wrong_stays_damaged(origin, cluster):
    await cluster.publish("m:1", w=(small := noise(1000)))
    (path := origin.holding(small)).rename(away := cluster.folder / "away")
    await cluster.leader.examine("m:1")
    rot(away)
    away.rename(path)
    assert await cluster.leader.examine("m:1")


async def test_an_earlier_read_does_not_clear_a_later_finding(origin, cluster):
    await cluster.publish("m:1", w=WEIGHTS)
    (path := origin.holding(WEIGHTS)).rename(away := cluster.folder / "away")
    assert await cluster.leader.examine("m:1")
    away.rename(path)
    assert not await cluster.leader.examine("m:1")
    rot(path)
    await cluster.follower.verify("m:1", ())
    await cluster.leader.examine("m:1")
    assert cluster.damaged("m:1") == ["w"]


async def test_files_beyond_those_that_the_record_can_name_are_not_forgotten(origin, cluster):
    files = {f"f{n:02}": noise(100, n) for n in range(MAX_DAMAGE + 1)}
    await cluster.publish("m:1", **files)
    paths = {origin.holding(content): content for content in files.values()}
    for path in paths:
        path.rename(cluster.folder / path.name)
    await cluster.leader.examine("m:1")
    for path in paths:
        (cluster.folder / path.name).rename(path)
    rot(path)
    await cluster.leader.examine("m:1")
    assert cluster.damaged("m:1") == [f"f{MAX_DAMAGE}"]


async def test_it_reaches_a_version_that_no_machine_holds(origin, leading):
    for tag in "12":
        await leading.publish(f"m:{tag}", w=WEIGHTS, c=tag.encode())
    rot(origin.holding(WEIGHTS))
    await leading.follower.verify("m:1", ())
    await until(lambda: leading.damaged("m:2") == ["w"])


async def test_rot_that_an_agent_has_met_is_read_and_recorded(origin, leading):
    (file,) = (await leading.publish("m:1", w=WEIGHTS)).manifest.files
    rot(origin.holding(WEIGHTS))
    leading.reports["m0"] = Report("m0", 1, 1, 0, 0, lost_files=(file.sha256,))
    await until(lambda: leading.damaged("m:1") == ["w"])


async def test_a_refusal_neither_flags_nor_clears_a_file_nor_hides_another(on_s3):
    bucket, cluster = on_s3
    await cluster.publish("m:1", w=WEIGHTS, c=b"small")

    async def examine_while_refused() -> list[str]:
        bucket.fault = refusing("AccessDenied", "/data/", ("GET", "HEAD"))
        with pytest.raises(WeightlineError, match="403"):
            await cluster.leader.examine("m:1")
        bucket.fault = None
        return cluster.damaged("m:1")

    assert await examine_while_refused() == []
    bucket.objects = {key: data for key, data in bucket.objects.items() if data != b"small"}
    assert await examine_while_refused() == ["c"]
    bucket.objects = {key: data for key, data in bucket.objects.items() if data != WEIGHTS}
    await cluster.leader.examine("m:1")
    assert await examine_while_refused() == ["c", "w"]


async def test_an_archived_file_is_damaged_and_no_new_version_counts_on_it(on_s3):
    bucket, cluster = on_s3
    (file,) = (await cluster.publish("m:1", w=WEIGHTS)).manifest.files
    bucket.fault = refusing("InvalidObjectState", "/data/")
    with pytest.raises(WeightlineError, match="no file with the SHA-256"):
        await cluster.origin.complete_manifest("m:2", [("w", file.bytes, file.sha256)])
    await cluster.leader.examine("m:1")
    assert cluster.damaged("m:1") == ["w"]


@pytest.mark.parametrize(
    ("right", "wrong"), [(b'"config"', b'"confif"'), (b'{"manifest"', b""), (b'"gpus":1', b'"gpus":3')]
)
async def test_a_damaged_record_of_a_name_is_not_believed_and_is_written_again(origin, cluster, right, wrong):
    version = await cluster.publish("m:1", config=b"settings")
    (path,) = origin.objects("versions")
    path.write_bytes(path.read_bytes().replace(right, wrong))
    assert await cluster.origin.claims_beyond(()) == [] and cluster.origin.damaged_claims
    await cluster.follower.verify("m:1", ())
    assert await cluster.origin.claims_beyond(()) == [(version.manifest, 1)]


async def publish_in_place(bucket, cluster: Controllers, name="m:1", weights=WEIGHTS) -> ObjectLink:
    (file,) = (await cluster.publish(name, w=weights)).manifest.files
    (copy,) = (await cluster.origin.copies.find([file.sha256]))[file.sha256]
    link = ObjectLink("s3://models", f"theirs/{file.sha256}", "version-1")
    record = replace(await cluster.origin.copies.record(copy), link=link)
    await cluster.origin.bucket.delete(copy.key)
    await cluster.origin.bucket.put(replace(copy, kind=Kind.LINKED).key, msgpack.encode(record))
    bucket.objects[link.key] = weights
    return link


async def test_an_object_in_place_is_lost_only_if_its_store_says_so(on_s3):
    bucket, cluster = on_s3
    link = await publish_in_place(bucket, cluster)

    async def gateway(request):
        return web.Response(status=404, text="404 page not found") if link.key in request.path else None

    bucket.fault = gateway
    with pytest.raises(WeightlineError, match="a proxy"):
        await cluster.leader.examine("m:1")
    assert not cluster.damaged("m:1")
    bucket.fault = None
    del bucket.objects[link.key]
    assert await cluster.leader.examine("m:1")


async def denied_in_place(on_s3, right: str | None, may_list: bool, to_all: bool) -> None:
    """Denies m:1's object in place, or all of that bucket's."""
    bucket, cluster = on_s3
    await publish_in_place(bucket, cluster, "other:1", noise(len(WEIGHTS), "other"))
    link = await publish_in_place(bucket, cluster)
    assert not await cluster.leader.examine("other:1")
    message = (
        f"User: arn:aws:iam::1:role/n is not authorized to perform: {right}" if right else "Access Denied"
    )

    async def fault(request):
        is_denied = not may_list if "list-type" in request.query else to_all or link.key in request.path
        text = f"<Error><Code>AccessDenied</Code><Message>{message}</Message></Error>"
        return web.Response(status=403, text=text) if is_denied and "/models" in request.path else None

    bucket.fault = fault


@pytest.mark.parametrize(("right", "to_all"), [(None, False), ("s3:ListBucket", True)])
async def test_an_object_in_place_that_a_denial_hides_is_lost_until_it_is_read(on_s3, right, to_all):
    bucket, cluster = on_s3
    await denied_in_place(on_s3, right, False, to_all)
    assert await cluster.leader.examine("m:1")
    bucket.fault = None
    assert not await cluster.leader.examine("m:1")


@pytest.mark.parametrize(
    ("right", "may_list", "to_all"),
    [
        ("kms:Decrypt", False, False),
        ("s3:GetObjectVersion", False, False),
        (None, True, False),
        (None, False, True),
    ],
)
async def test_a_lack_of_rights_to_an_object_in_place_is_no_loss(on_s3, right, may_list, to_all):
    bucket, cluster = on_s3
    await denied_in_place(on_s3, right, may_list, to_all)
    with pytest.raises(WeightlineError, match=right or "Access Denied"):
        await cluster.leader.examine("m:1")
    assert not cluster.damaged("m:1") and not any("doomed" in key for key in bucket.objects)
    # Nor does the check that comes before the eviction of a last copy pass.
    manifest = (await cluster.origin.claim_of("m:1")).manifest
    with pytest.raises(WeightlineError, match=right or "Access Denied"):
        await Prover(Examiner(cluster.origin.bucket, cluster.origin.copies)).look(manifest.files)


async def test_a_404_in_the_midst_of_a_read_is_not_remembered_as_wrong_bytes(on_s3):
    bucket, cluster = on_s3
    (file,) = (await cluster.publish("m:1", w=WEIGHTS)).manifest.files

    async def missing(request):
        is_read = "/data/" in request.path and request.headers.get("range", "bytes=0-0") != "bytes=0-0"
        return refusal(404, "NoSuchKey") if is_read else None

    bucket.fault = missing
    assert await cluster.leader.examine("m:1", [file.sha256]) and await cluster.leader.examine("m:1")
    bucket.fault = None
    assert not await cluster.leader.examine("m:1")


@pytest.mark.parametrize("examined", [True, False])
async def test_damage_that_a_restore_has_dropped_is_found_again_by_its_mark(origin, cluster, examined):
    backed_up = await cluster.publish("m:1", w=WEIGHTS)
    await cluster.publish("sound:1", w=b"other")
    rot(origin.holding(WEIGHTS))
    await cluster.follower.verify("m:1", ())
    restored = Controllers(cluster.origin, cluster.folder)
    for version in (backed_up, cluster.cache.version("sound:1")):
        restored.cache.write(version)
    restored.leader._catalog.recovering = False
    restored.leader.recall_marks()
    await restored.leader._follow_marks()
    if examined:
        await restored.leader._follow_up()
    assert (restored.damaged("m:1"), restored.damaged("sound:1")) == (["w"], [])
