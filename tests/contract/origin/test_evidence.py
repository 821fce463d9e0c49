"""What is asked of each kind of store before a last copy goes, and what that finds."""

import asyncio
import os
import secrets
import time
from contextlib import AsyncExitStack
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec import msgpack, structs

from tests.support.origin.audits import rot
from tests.support.origin.fake_bucket import fake_bucket
from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import noise, origin_in_loop, save, write_folder
from weightline.common.config import OriginAccess
from weightline.lab.cuts.switch import CUT_INBOUND
from weightline.net.network import HOST_NETWORK
from weightline.origin import evidence, layout, mirroring
from weightline.origin.checks import Haste
from weightline.origin.evidence import Evidence
from weightline.origin.examiner import Examiner
from weightline.origin.server import StandIn
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.mirrors import Mirror
from weightline.records.reasons import WeightlineError

LARGE = noise(8_500_000)
FILES = {"large": LARGE, "small": b"small", "empty": b""}


class Judge:
    """An agent's evidence, with the bytes that it has read and those that a store has hashed for it."""

    def __init__(self, stores: Stores, files) -> None:
        self.stores, self.files, self.read, self.hashed, self.reported = stores, files, 0, 0, []
        self.evidence, stores.on_lost = Evidence(stores, self._examiner_of), self.reported.append

    def _examiner_of(self, store: Origin) -> Examiner:
        async def count(what: str, more: int) -> None:
            setattr(self, what, getattr(self, what) + more)

        examiner = Examiner(store.bucket, store.copies, may_mark=False)
        examiner.on_read, examiner.on_hashed = (lambda n: count("read", n)), lambda n: count("hashed", n)
        return examiner

    async def lost(self, haste: Haste | None = Haste.START) -> list[str]:
        self.read = self.hashed = 0
        return [each.path for each in await self.evidence.damage_in(self.files, haste)]

    @property
    def copies(self) -> tuple[int, int]:
        """How often the large file was read, and how often a store hashed it."""
        return self.read // len(LARGE), self.hashed // len(LARGE)


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("seaweed")) as server:
        yield server


@pytest.fixture
async def store(request, tmp_path):
    """`replace` changes the large file's bytes or chunk list behind the store's back, or removes them."""
    kind, store = request.param, SimpleNamespace()
    options = {"checks_itself": "true"} if "declared" in kind else {}
    async with AsyncExitStack() as exits:
        if "origin" in kind:
            origin = await exits.enter_async_context(origin_in_loop(tmp_path / "origin"))
            access, token = OriginAccess(url=origin.url, options=options), origin.admin_token
            if "0.8.0" in kind:
                request.getfixturevalue("whole_reads")
        elif "fake" in kind:
            fake = store.fake = await exits.enter_async_context(fake_bucket())
            access, token = OriginAccess(url="s3://b", options=fake.options | options), None
        else:
            (s3 := request.getfixturevalue("s3")).make_bucket(name := f"b{secrets.token_hex(6)}")
            access, token = OriginAccess(url=f"s3://{name}", options=s3.options | options), None
        writer = store.writer = Origin(access, token=token)
        files = (await save(writer, "m:1", write_folder(tmp_path / "m", FILES))).files
        store.judge = Judge(Stores(Origin(access, HOST_NETWORK, token=token)), files)
        found = await writer.copies.find([file.sha256 for file in files])
        store.copies = {file.path: found[file.sha256][0] for file in files}

        async def replace(key: str, content: bytes | None, is_dated_later: bool = False) -> None:
            if is_dated_later:
                written_at = (await writer.bucket.head(store.copies["large"].key))[
                    "last_modified"
                ].timestamp()
                while time.time() < written_at + 1.05:
                    await asyncio.sleep(0.05)
            await writer.bucket.delete(key)
            if content is not None:
                await writer.bucket.put(key, content)

        async def restore(content: bytes, **fields: object) -> None:
            """As a tool that copies a bucket does: the chunk list comes later, so the dates show nothing."""
            record = await writer.copies.record(copy := store.copies["large"])
            await replace(key := layout.data_key(copy.id), content)
            etag = (await writer.bucket.head(key))["e_tag"]
            fields = {name: (etag,) if value is ... else value for name, value in fields.items()}
            await replace(copy.key, msgpack.encode(structs.replace(record, **fields)))

        # Rot leaves the ETag as it is on record.
        store.replace, store.restore = replace, restore
        store.rot = partial(restore, LARGE[:-3] + b"rot", etags=...)
        yield store


KINDS = {
    "origin": (0, 1),
    "origin of 0.8.0": (1, 0),
    "declared origin": (0, 0),
    "SeaweedFS": (1, 0),
    "declared SeaweedFS": (0, 0),
}


@pytest.mark.parametrize(("store", "copies"), KINDS.items(), indirect=["store"], ids=KINDS)
async def test_each_store_is_read_as_its_row_says_and_each_time(store, copies):
    judge = store.judge
    for haste in Haste:
        assert (await judge.lost(haste), judge.copies) == ([], copies)
    await store.rot()
    assert await judge.lost(None) == []
    assert await judge.lost() == ["large"] * any(copies)


@pytest.mark.parametrize("store", ["origin", "origin of 0.8.0", "declared SeaweedFS"], indirect=True)
@pytest.mark.parametrize(
    "harm", ["deleted", "shortened", "overwritten", "condemned", "no chunk list", "wrong chunk list", "small"]
)
async def test_a_look_finds(store, harm):
    large, small = store.copies["large"], store.copies["small"]
    assert await store.judge.lost(None) == []
    match harm:
        case "deleted" | "shortened":
            await store.replace(layout.data_key(large.id), LARGE[:-1] if harm == "shortened" else None)
        case "overwritten":
            await store.replace(layout.data_key(large.id), bytes(len(LARGE)), is_dated_later=True)
        case "condemned":
            await store.rot()
            await store.writer.bucket.put(large.mark_key, b"")
        case "no chunk list" | "wrong chunk list":
            record = await store.writer.bucket.get(large.key)
            await store.replace(large.key, record[:50] + bytes(8) + record[58:] if "wrong" in harm else None)
        case "small":
            await store.replace(small.key, b"smell")
    assert await store.judge.lost(None) == ["small" if harm == "small" else "large"]


@pytest.mark.parametrize("store", ["declared origin", "declared SeaweedFS"], indirect=True)
async def test_a_look_finds_an_object_that_was_restored_with_wrong_bytes(store):
    await store.restore(bytes(len(LARGE)))
    assert await store.judge.lost() == ["large"]


@pytest.mark.parametrize("store", ["declared origin", "declared SeaweedFS"], indirect=True)
@pytest.mark.parametrize("etags", [("another",), ()], ids=["changed", "of 0.9.0"])
async def test_an_etag_that_is_not_on_record_costs_one_read_and_then_counts(store, etags):
    judge, writer = store.judge, store.writer
    await store.restore(LARGE, etags=etags)
    assert (await judge.lost(), sum(judge.copies)) == ([], len(etags))
    assert await mirroring.sound_copies(writer, judge.files, [store.copies["large"].sha256])
    later = Judge(judge.stores, judge.files)
    assert (await later.lost(), later.copies) == ([], (0, 0))
    await store.restore(bytes(len(LARGE)))
    assert await later.lost() == ["large"]


@pytest.mark.parametrize("store", ["declared origin", "declared SeaweedFS"], indirect=True)
async def test_with_no_etag_on_record_a_look_goes_by_the_dates(store):
    await store.restore(LARGE, etags=())
    await store.replace(layout.data_key(store.copies["large"].id), bytes(len(LARGE)), is_dated_later=True)
    assert await store.judge.lost() == ["large"]


async def victims(writer: Origin, folder, count: int) -> list:
    """Each has four files of weights and two small ones."""
    sizes = [100_000] * 4 + [100] * 2
    contents = [{f"f{n}": noise(size, (v, n)) for n, size in enumerate(sizes)} for v in range(count)]
    folders = [write_folder(folder / f"v{v}", files) for v, files in enumerate(contents)]
    return [(await save(writer, f"v:{v}", source)).files for v, source in enumerate(folders)]


async def test_ten_victims_take_one_request_at_the_own_origin(origin, tmp_path, monkeypatch):
    every, asked, answer = await victims(origin.writer(), tmp_path, 10), [], StandIn.answer
    for record in origin.objects(
        "files"
    ):  # Or a small file's bytes may be dated a second later, and be hashed.
        os.utime(record)
    origin.holding(noise(100_000, (3, 1))).unlink()
    judge = Evidence(Stores(Origin(origin.access, HOST_NETWORK)))
    monkeypatch.setattr(StandIn, "answer", lambda self, request: asked.append(1) or answer(self, request))
    assert await asyncio.gather(*map(judge.look, every[4:] + every[:3])) == [[]] * 9 and len(asked) == 1
    found = await asyncio.gather(*map(judge.look, every))
    assert [[each.path for each in damage] for damage in found] == [[]] * 3 + [["f1"]] + [[]] * 6


@pytest.mark.parametrize("store", ["declared fake"], indirect=True)
async def test_a_bucket_is_asked_everything_in_two_round_trips(store, tmp_path):
    every, waves = await victims(store.writer, tmp_path, 2), [asyncio.Barrier(12), asyncio.Barrier(20)]
    asked = []

    async def wait_for_the_others(request):
        asked.append(request.path)
        await waves["list-type" not in request.query].wait()

    store.fake.fault = wait_for_the_others
    judge = Evidence(Stores(Origin(store.writer.bucket.access)))
    assert await asyncio.wait_for(asyncio.gather(*map(judge.damage_in, every)), 20) == [[], []]
    assert len(asked) == 32


@pytest.mark.parametrize("is_declared", [False, True])
async def test_a_version_in_place_is_judged_by_the_bucket_that_it_lies_in(
    s3, tmp_path, monkeypatch, is_declared
):
    for name, value in s3.environment.items():
        monkeypatch.setenv(name, value)
    s3.make_bucket(theirs := f"b{secrets.token_hex(6)}", versioned=True)
    s3.put(f"{theirs}/m/large", LARGE)
    async with origin_in_loop(tmp_path / "origin") as origin:
        files = (await save(writer := origin.writer(), "m:1", f"s3://{theirs}/m", in_place=True)).files
        access = OriginAccess(url=origin.url, options={"checks_itself": str(is_declared).lower()})
        judge = Judge(Stores(Origin(access, HOST_NETWORK, token=origin.admin_token)), files)
        s3.put(f"{theirs}/m/large", b"a later version of the object")
        assert (await judge.lost(), judge.copies) == ([], (1, 0))
        place = await writer.copies.place((await writer.copies.find([files[0].sha256]))[files[0].sha256][0])
        s3._request("DELETE", f"{theirs}/m/large?versionId={place.version}")
        assert await judge.lost(None) == ["large"]


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    """An origin and a mirror on another device, neither of which has been hashed."""
    monkeypatch.setattr(evidence, "ANSWER_S", 600)
    async with (
        origin_in_loop(tmp_path / "origin") as origin,
        origin_in_loop(tmp_path / "mirror", tokens_file=origin.config.tokens_file) as mirror,
    ):
        writer, node = (
            Stores(Origin(OriginAccess(url=origin.url), network, token=origin.admin_token))
            for network in (None, HOST_NETWORK)
        )
        for stores in (writer, node):
            stores.follow([Mirror("second", mirror.url)])
        files = (await save(writer, "m:1", write_folder(tmp_path / "m", FILES))).files

        async def hash_both() -> None:
            for each in writer.every:
                await mirroring.hash_once(each, files)

        yield SimpleNamespace(
            both=(origin, mirror), judge=Judge(node, files), writer=writer, hash_both=hash_both
        )


async def test_two_stores_need_only_a_look_once_both_have_been_hashed(pair):
    judge = pair.judge
    await mirroring.hash_once(pair.writer.origin, judge.files)
    assert (await judge.lost(), judge.copies) == ([], (0, 1))
    await pair.hash_both()
    assert (await judge.lost(), judge.copies) == ([], (0, 0))


@pytest.mark.parametrize("which", [0, 1], ids=["origin", "mirror"])
@pytest.mark.parametrize("trouble", ["away", "damaged"])
async def test_with_one_store_in_trouble_the_other_is_judged_alone(pair, monkeypatch, which, trouble):
    monkeypatch.setattr(evidence, "ANSWER_S", 0.05)
    await pair.hash_both()
    judge, troubled, other = pair.judge, pair.both[which], pair.both[1 - which]
    troubled.set_switch(CUT_INBOUND) if trouble == "away" else troubled.holding(LARGE).unlink()
    assert (await judge.lost(), judge.copies) == ([], (0, 1))
    rot(other.holding(LARGE))
    if trouble == "away":
        with pytest.raises(WeightlineError, match="does not answer"):
            await judge.lost()
    else:
        assert await judge.lost() == ["large"]


async def test_what_only_the_origin_lacks_is_reported_so_that_it_is_mended(pair):
    pair.both[0].holding(LARGE).unlink()
    assert await pair.judge.lost() == [] and pair.judge.reported == [pair.judge.files[1].sha256]


async def test_rot_that_a_read_has_found_outweighs_the_marks_of_earlier_reads(pair):
    stored = [each.holding(LARGE) for each in pair.both]
    await pair.hash_both()
    marks = [each.rename(each.parent.with_name(each.name)) for each in pair.both[1].objects("files,*,hashed")]
    for each in stored:
        rot(each)
    assert await pair.judge.lost() == ["large"]
    for each in marks:
        each.rename(each.parent / "objects" / each.name)
    assert await pair.judge.lost() == ["large"]


async def test_a_copy_stays_while_each_store_lacks_another_of_its_files(pair):
    pair.both[0].holding(LARGE).unlink()
    pair.both[1].holding(b"small").unlink()
    with pytest.raises(WeightlineError, match="each store lacks"):
        await pair.judge.lost()
