"""A publisher's pass only adds bytes that match their hash, and a stray object harms nothing."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.clusters.local import eventually
from tests.support.origin.stand_in import (
    listing,
    may_read,
    noise,
    origin_in_loop,
    read_all,
    save,
    write_folder,
)
from weightline.common.chunks import digest_of
from weightline.common.config import OriginAccess
from weightline.controller.pass_holders import note_scope
from weightline.net.pki.tokens import tokens_in
from weightline.origin import layout, server, uses
from weightline.origin.checks import LOOK, Seen
from weightline.origin.errors import Denied, Gone, TooSlow
from weightline.origin.layout import Claim, Kind, ObjectLink, Record
from weightline.origin.listing import leave_witness
from weightline.origin.machine_tokens import machine_token
from weightline.origin.multipart import MultipartUploads
from weightline.origin.passes import pass_for
from weightline.origin.store import Origin
from weightline.publish.publisher import Publisher
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Terms

SIZES = [1_000, 3_000_000, 20_000_000]


def publisher(origin) -> Origin:
    token = machine_token(origin.admin_token, f"{'a' * 32}-{int(time.time()) + 3600}")
    return Origin(OriginAccess(url=origin.url), token=token)


async def saved_copy(by: Origin, folder, size: int, version: str = "m:1"):
    manifest = await save(by, version, write_folder(folder / version, {"w": noise(size)}))
    [[copy]] = (await by.copies.find([manifest.files[0].sha256])).values()
    return manifest, copy


@pytest.mark.parametrize("size", SIZES[1:])
async def test_its_uploader_cannot_delete_a_recorded_file(origin, tmp_path, size):
    await upload(write_folder(tmp_path / "own", {"w": noise(size)}), publisher(origin))
    manifest, copy = await saved_copy(origin.writer(), tmp_path, size)
    for key in layout.data_key(copy.id), copy.key:
        with pytest.raises(Denied):
            await publisher(origin).bucket.delete(key)
    assert await read_all(origin.reader(), manifest.files) == {"w": noise(size)}


async def test_a_pass_that_is_sealed_with_the_read_token_is_no_machines_token(origin):
    [standing] = tokens_in(origin.config.read_token_file)
    assert await may_read(origin.url, machine_token(standing, "a" * 32))
    assert not await may_read(origin.url, pass_for("a" * 32, None, standing, time.time()))


async def test_a_lost_file_cannot_be_replaced_by_other_bytes_even_after_a_restart(tmp_path):
    async with origin_in_loop(tmp_path / "origin") as origin:
        _, copy = await saved_copy(origin.writer(), tmp_path, SIZES[1])
        await origin.writer().bucket.delete(layout.data_key(copy.id))
    async with origin_in_loop(tmp_path / "origin") as origin:
        with pytest.raises(Denied):
            await publisher(origin).bucket.put(layout.data_key(copy.id), noise(SIZES[1], "other"))


@pytest.mark.parametrize("size", SIZES)
async def test_a_copy_with_other_bytes_than_its_hash_is_refused(origin, tmp_path, size):
    manifest, copy = await saved_copy(origin.writer(), tmp_path, size)
    bucket, false, content = publisher(origin).bucket, replace(copy, id=layout.new_id()), noise(size, "other")
    if copy.kind is Kind.STORED:
        await bucket.put(layout.data_key(false.id), content)
        content = await bucket.get(copy.key)
    with pytest.raises(WeightlineError, match="do not have the hashes"):
        await bucket.put(false.key, content)
    assert await read_all(origin.reader(), manifest.files) == {"w": noise(size)}


async def test_a_publisher_waits_while_the_origin_reads_a_large_file(origin, tmp_path, monkeypatch):
    by, slow = publisher(origin), [TooSlow(Code.ORIGIN_UNAVAILABLE, "it does not answer")] * 3
    put = by.bucket.put

    async def put_after_timeouts(key, data):
        if key.startswith(layout.FILES) and slow:
            raise slow.pop()
        await put(key, data)

    monkeypatch.setattr(by.bucket, "put", put_after_timeouts)
    monkeypatch.setattr("weightline.publish.storing._SLOWEST_CHECK_BYTES_PER_S", 1e5)
    await upload(write_folder(tmp_path / "own", {"w": noise(SIZES[2])}), by)
    assert len(origin.objects("data")) == 1


ODD_NAMES = [
    f"inline.{'1' * 28}..65536.{'b' * 64}",
    f"inline.{'1' * 28}.1.x.{'b' * 64}",
    f"inline.{'f' * 28}.1.0.{'b' * 64}",
    f"inline.{'f' * 28}.1.65536.xyz",
    f"stored.late.1.65536.{'b' * 64}",
    "notes.txt",
]


@pytest.mark.parametrize("name", ODD_NAMES)
async def test_an_oddly_named_object_is_refused_and_harms_nothing_if_it_is_there(origin, tmp_path, name):
    admin = origin.writer()
    manifest, copy = await saved_copy(admin, tmp_path, SIZES[0])
    other, _ = await saved_copy(admin, tmp_path, 10, "other:1")
    for sha256 in copy.sha256, "a" * 64:
        with pytest.raises(Denied):
            await publisher(origin).bucket.put(f"{layout.FILES}/{sha256}/{name}", b"x")
        await admin.bucket.put(f"{layout.FILES}/{sha256}/{name}", b"x")
    assert await admin.purge(other, [manifest]) == 10
    assert await read_all(origin.reader(), manifest.files) == {"w": noise(SIZES[0])}
    assert (await saved_copy(admin, tmp_path, SIZES[0], "m:2"))[0].files == manifest.files


async def test_a_record_cannot_make_a_purge_delete_another_object(origin, tmp_path):
    admin = origin.writer()
    kept, kept_copy = await saved_copy(admin, tmp_path, SIZES[1])
    purged, copy = await saved_copy(admin, tmp_path, SIZES[1] + 1, "old:1")
    record = replace(
        await admin.copies.record(copy),
        link=ObjectLink("s3://b", "k", "1"),
        hints=(layout.data_key(kept_copy.id),),
    )
    link = replace(copy, kind=Kind.LINKED, id=layout.new_id())
    await admin.bucket.put(link.key, msgspec.msgpack.encode(record))
    await admin.purge(purged, [kept])
    assert await read_all(origin.reader(), kept.files) == {"w": noise(SIZES[1])}


async def test_a_publishers_hint_is_given_to_nobody_else(origin):
    key, sha256 = layout.hint_key("an object in a bucket"), noise(32)
    await publisher(origin).bucket.create(key, sha256)
    assert await publisher(origin).bucket.get(key) == sha256
    token = pass_for("b" * 32, None, origin.admin_token, time.time())
    for other in origin.writer(), Origin(OriginAccess(url=origin.url), token=token):
        with pytest.raises(Gone):
            await other.bucket.get(key)


async def test_a_publisher_cannot_read_weights_that_it_never_had(origin, tmp_path):
    _, copy = await saved_copy(origin.writer(), tmp_path, SIZES[1], "search/chat:1")
    with pytest.raises((Denied, Gone)):
        await publisher(origin).bucket.get(layout.data_key(copy.id))


async def of_team(origin, team: str) -> Origin:
    await note_scope(origin.writer().bucket, "a" * 32, team, ["ml", "search"])
    return publisher(origin)


@pytest.mark.parametrize("folder", ["", "v1", layout.FILES, layout.DATA, layout.VERSIONS, layout.HINTS])
async def test_a_teams_pass_cannot_find_out_which_files_there_are(origin, tmp_path, folder):
    await saved_copy(origin.writer(), tmp_path, SIZES[2], "search/chat:1")
    await leave_witness(origin.writer().bucket)
    assert set(await (await of_team(origin, "ml")).bucket.sizes(folder)) <= {layout.WITNESS}
    assert set(await (await of_team(origin, "")).bucket.sizes(folder)) > set()


async def test_a_teams_pass_is_not_told_another_publishers_hint(origin):
    await origin.writer().bucket.create(key := layout.hint_key("an object in a bucket"), noise(32))
    with pytest.raises(Gone):
        await (await of_team(origin, "ml")).bucket.get(key)


async def test_a_teams_pass_reads_just_the_versions_that_its_team_may_use(origin, tmp_path):
    admin, names = origin.writer(), ["ml/m:1", "m:1", "vendor/m:1", "search/m:1"]
    for size, name in enumerate(names, SIZES[1]):
        await saved_copy(admin, tmp_path, size, name)
    by = await of_team(origin, "ml")
    for size, name in enumerate(names[:3], SIZES[1]):
        assert await read_all(by, (await by.claim_of(name)).manifest.files) == {"w": noise(size)}
    files = listing((await admin.claim_of("search/m:1")).manifest.files)
    await admin.claim(Claim(await admin.complete_manifest("later/m:1", files), 1, team="later"))
    assert await by.claim_of("search/m:1") is await by.claim_of("later/m:1") is None


@pytest.mark.parametrize("size", SIZES[:2])
async def test_the_hash_of_another_teams_file_shows_nothing(origin, tmp_path, size):
    admin = origin.writer()
    _, copy = await saved_copy(admin, tmp_path, size, "search/m:1")
    by, chunk_list = await of_team(origin, "ml"), noise(32)
    # Nor does a hold on it, or a version of its own with a link that states that hash.
    link = replace(copy, kind=Kind.LINKED, id=layout.new_id(), hash=digest_of(chunk_list))
    await by.bucket.put(link.key, msgspec.msgpack.encode(Record(chunk_list, ObjectLink("s3://b", "k", "1"))))
    manifest = await admin.complete_manifest("ml/m:1", [("w", size, copy.sha256)], also_held=[copy.sha256])
    await admin.claim(Claim(replace(manifest, files=(link.entry("w"),)), 1, team="ml"))
    assert (await by.copies.find([copy.sha256]))[copy.sha256] == [link]
    assert set(msgspec.msgpack.decode(await by.bucket.call(LOOK + copy.sha256), type=Seen).sizes) == {
        link.key
    }
    for key in copy.key, layout.data_key(copy.id):
        with pytest.raises(Gone):
            await by.bucket.get(key)


async def test_a_teams_uploads_stay_in_its_sight_until_they_are_deleted(tmp_path):
    source = write_folder(tmp_path / "m", {"w": noise(SIZES[1]), "c": noise(SIZES[0])})
    for _ in range(2):
        async with origin_in_loop(tmp_path / "origin") as origin:
            await upload(source, await of_team(origin, "ml"))
            assert len(origin.objects("files")) == 2
    async with origin_in_loop(tmp_path / "origin") as origin:
        await origin.writer().purge(await save(origin.writer(), "ml/m:1", source), [])
        assert not origin.objects("uploaders")


@pytest.mark.parametrize("name, count", [("ml/m:1", 60), ("m:1", uses.MOST_ENTRIES)])
async def test_a_teams_pass_uploads_no_file_that_it_may_use_already(origin, tmp_path, name, count):
    files = {str(number): noise(100 + number) for number in range(count)} | {"w": noise(SIZES[2])}
    await save(origin.writer(), name, source := write_folder(tmp_path / "m", files))
    before = origin.objects("files"), origin.objects("data")
    await upload(source, await of_team(origin, "ml"))
    assert (origin.objects("files"), origin.objects("data")) == before


async def test_a_pass_of_which_no_revocation_is_heard_ends_within_a_quarter_of_an_hour(origin):
    assert await may_read(origin.url, pass_for("a" * 32, None, origin.admin_token, time.time() - 590))
    assert not await may_read(origin.url, pass_for("a" * 32, None, origin.admin_token, time.time() - 900))


@pytest.mark.parametrize("is_renewed", [True, False])
async def test_an_upload_outlasts_its_pass_only_while_that_is_renewed(
    origin, tmp_path, monkeypatch, is_renewed
):
    def next_pass() -> str:
        asked_at.append(clock.now)
        if clock.now > began and not is_renewed:
            raise WeightlineError(Code.UNAUTHORIZED, "the token has been revoked")
        return pass_for("a" * 32, None, origin.admin_token, clock.now)

    def take_an_hour(uploads: MultipartUploads, key: str) -> str:
        for _ in range(12):
            clock.now += 300
            eventually(lambda: asked_at.count(clock.now) >= 2)
        return begin(uploads, key)

    def publish() -> list:
        with (by := Publisher(origin.url, next_pass())).renewing(next_pass):
            source = write_folder(tmp_path / "m", {"w": noise(SIZES[2])})
            return by.publish("m:1", source, saved=lambda *_: None, commit=commit, terms=Terms())

    clock, asked_at, begin = SimpleNamespace(now=(began := time.time())), [], MultipartUploads.begin
    commit = Mock(return_value=Mock(folders=()))
    monkeypatch.setattr(server, "time", Mock(wraps=time, time=lambda: clock.now))
    monkeypatch.setattr(MultipartUploads, "begin", take_an_hour)
    monkeypatch.setattr("weightline.publish.publisher.RENEW_S", 0.01)
    if is_renewed:
        await asyncio.to_thread(publish)
        manifest = await origin.writer().complete_manifest("m:1", commit.call_args.args[0])
        assert await read_all(origin.reader(), manifest.files) == {"w": noise(SIZES[2])}
    else:
        with pytest.raises(WeightlineError, match="401"):
            await asyncio.to_thread(publish)
        assert not origin.objects("data")
    assert clock.now == began + 3600
