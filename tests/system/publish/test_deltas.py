"""`publish --base`: the delta rebuilds the version, is small however the files lie, and is never needed."""

import asyncio
import json
import os
import pickle
import struct
from itertools import accumulate, count
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import weightline
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.publish.deltas import nudged
from tests.support.publish.model_files import zipped
from tests.support.transfer.delta_codec import DeltaCodec
from weightline.client import ClusterFile
from weightline.common.config import OriginAccess
from weightline.lab.weights import weights, with_changes
from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.errors import Passing
from weightline.origin.store import Origin
from weightline.publish.deltas import coding
from weightline.publish.deltas.making import Deltas
from weightline.publish.deltas.options import BaseOption
from weightline.publish.formats.archives import TORCH_MAGICS
from weightline.publish.formats.tensors import tensors_in
from weightline.publish.upload import upload
from weightline.records.parts import part_manifests
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import VersionView
from weightline.transfer.delta_batch import BatchMaker, FailedTrial
from weightline.transfer.delta_files import DeltaIndex

MB = 1_000_000
Files = dict[str, bytes]
OLD = {f"layers.{n}.weight": weights("bf16", 2 * MB + 64 * (n % 2), n) for n in range(6)}
NEW = {name: nudged(data, 0.01) for name, data in OLD.items()}
FLAT_OLD, FLAT_NEW = b"".join(OLD.values()), b"".join(NEW.values())
SMALL = 0.0075 * len(FLAT_NEW)
"""The places and signs of these changes have an entropy of 0.57% of the bytes."""
_models = count()


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=1, controllers=1)


class Model:
    def __init__(self, cluster, client, folder: Path) -> None:
        self.name, self.client, self.folder = f"m{next(_models)}", client, folder
        access = ClusterFile.load(cluster.layout.cluster_file)
        self.origin = Origin(OriginAccess(url=access.origin), token=access.origin_token or access.token)

    def publish(self, tag: int, files: Files, base: int | None = None, **options) -> VersionView:
        source = write_folder(self.folder / str(tag), files)
        named = None if base is None else f"{self.name}:{base}"
        return self.client.publish(f"{self.name}:{tag}", source, warm=0, base=named, **options)

    def claim(self, tag: int) -> layout.Claim:
        return asyncio.run(self.origin.claim_of(f"{self.name}:{tag}"))

    def read(self, file) -> bytes:
        return asyncio.run(read_all(self.origin, [file]))[file.path]

    def rebuilt(self, rank: int | None = None) -> Files:
        """Tag 2, from no more than a holder of tag 1 would have and fetch."""
        old, new = (
            each.manifest if rank is None else part_manifests(each.manifest, each.terms.parts)[rank]
            for each in (self.claim(1), self.claim(2))
        )
        held, wanted = {file.digest: self.read(file) for file in old.files}, new.distinct_files()
        for patch in (patch for patch in self.claim(2).delta.patches if patch.target in wanted):
            data, bases = self.read(patch.file), {each: old.distinct_files()[each] for each in patch.bases}
            held[patch.target] = data if patch.is_whole else applied(data, wanted[patch.target], bases, held)
        return {file.path: held[file.digest] for file in new.files}

    def purge(self, tag: int) -> int:
        self.client.retire(f"{self.name}:{tag}")
        return self.client.purge(f"{self.name}:{tag}").freed_bytes

    def overwrite(self, file, data: bytes) -> None:
        for copy in asyncio.run(self.origin.copies.find([file.sha256]))[file.sha256]:
            asyncio.run(self.origin.bucket.delete(layout.data_key(copy.id)))
            asyncio.run(self.origin.bucket.put(layout.data_key(copy.id), data))


def applied(delta: bytes, target, bases, held: Files) -> bytes:
    index = DeltaIndex.read(lambda at, length: delta[at : at + length], len(delta), target, bases)
    chunks, codec = [], DeltaCodec()
    for spans, start, length in map(index.recipe, range(len(index.offsets) - 1)):
        chunks.append(bytearray().join(held[d][at : at + n] if d else bytes(n) for d, at, n in spans))
        codec.apply(chunks[-1], delta[start : start + length], memoryview(chunks[-1]))
    return b"".join(chunks)


@pytest.fixture
def model(cluster, tmp_path):
    with cluster.client() as client:
        yield Model(cluster, client, tmp_path)


def safetensors(tensors: Files, note: str = "") -> bytes:
    ends = accumulate(map(len, tensors.values()))
    table = {
        name: {"dtype": "BF16", "shape": [len(data) // 2], "data_offsets": [end - len(data), end]}
        for (name, data), end in zip(tensors.items(), ends, strict=True)
    }
    header = json.dumps({"__metadata__": {"note": note}} | table).encode()
    return struct.pack("<Q", len(header)) + header + b"".join(tensors.values())


def gguf(tensors: Files, note: str = "") -> bytes:
    def text(value: str) -> bytes:
        return struct.pack("<Q", len(value)) + value.encode()

    head = (
        b"GGUF" + struct.pack("<IQQ", 3, len(tensors), 1) + text("general.name") + b"\x08\0\0\0" + text(note)
    )
    for (name, data), end in zip(tensors.items(), accumulate(map(len, tensors.values())), strict=True):
        head += text(name) + struct.pack("<IQIQ", 1, len(data) // 2, 30, end - len(data))
    return head + bytes(-len(head) % 32) + b"".join(tensors.values())


def state_dict(tensors: Files) -> bytes:
    def text(value: object) -> bytes:
        return b"X" + struct.pack("<I", len(str(value))) + str(value).encode()

    pickled = b"\x80\x02}"
    for key, (name, data) in enumerate(tensors.items()):
        pickled += text(name) + b"ctorch._utils\n_rebuild_tensor_v2\n((" + text("storage")
        pickled += b"ctorch\nBFloat16Storage\n" + text(key) + text("cpu")
        pickled += b"J" + struct.pack("<i", len(data) // 2) + b"tQtRs"
    return pickled + b"."


def torch_zip(tensors: Files, note: str = "") -> bytes:
    members = {f"data/{key}": data for key, data in enumerate(tensors.values())}
    members = {"data.pkl": state_dict(tensors)} | members | {"version": b"3"}
    return zipped({f"step{note}/{name}": data for name, data in members.items()})


def legacy_torch(tensors: Files, note: str = "") -> bytes:
    head = TORCH_MAGICS[0] + pickle.dumps(1001, 2) + pickle.dumps({"note": note}, 2) + state_dict(tensors)
    head += pickle.dumps(list(map(str, range(len(tensors)))), 2)
    return head + b"".join(struct.pack("<Q", len(data) // 2) + data for data in tensors.values())


@pytest.mark.parametrize(
    ("path", "write"),
    [("w.safetensors", safetensors), ("w.gguf", gguf), ("w.pt", torch_zip), ("w.bin", legacy_torch)],
)
def test_a_longer_header_and_another_order_cost_nothing(model, path, write):
    model.publish(1, {path: write(OLD)})
    files = {path: write(dict(reversed(NEW.items())), "of an odd length!"), "notes.txt": b"new"}
    saved = model.publish(2, files, base=1, base_dir=model.folder / "1")
    assert saved.base == f"{model.name}:1" and saved.delta_bytes < SMALL
    assert model.rebuilt() == files


def test_new_shards_cost_nothing_and_a_new_tensor_its_packed_size(model):
    old, new = list(OLD.items()), [*NEW.items(), ("head", weights("bf16", MB, 9))]
    model.publish(1, {f"{name}.safetensors": safetensors(dict(old[n::3])) for n, name in enumerate("xyz")})
    files = {"a.safetensors": safetensors(dict(new[:2])), "b.safetensors": safetensors(dict(new[2:]))}
    assert model.publish(2, files, base=1).delta_bytes < SMALL + 0.72 * MB
    assert model.rebuilt() == files


@pytest.mark.parametrize(
    ("path", "before", "after"), [("w.dat", b"", b""), ("w.dat", b"odd", b""), ("step-2.dat", b"", b"more")]
)
def test_a_file_in_no_known_format_is_lined_up_with_one_like_it(model, path, before, after):
    other = {"other.dat": noise(len(FLAT_OLD))}
    model.publish(1, {"w.dat": FLAT_OLD} | other)
    files = {path: before + FLAT_NEW + after, "twin.dat": before + FLAT_NEW + after, "empty": b""} | other
    assert model.publish(2, files, base=1).delta_bytes < SMALL
    assert model.rebuilt() == files


def test_each_rank_rebuilds_its_part_from_its_own_part_of_the_base(model):
    a, b, c, d, *_ = OLD.values()
    old = {"r-0.safetensors": {"w": a, "moves": c[:200_000]}, "r-1.safetensors": {"w": b}}
    new = {"r-0.safetensors": {"w": nudged(a, 0.01)}}
    new["r-1.safetensors"] = {"w": nudged(b, 0.01), "moves": c[:200_000]}
    model.publish(1, {path: safetensors(each) for path, each in old.items()} | {"all": d}, part="r-{rank}.*")
    files = {path: safetensors(each) for path, each in new.items()} | {"all": nudged(d, 0.01)}
    assert model.publish(2, files, base=1, part="r-{rank}.*").delta_bytes < SMALL + 200_000
    for rank in (0, 1):
        assert model.rebuilt(rank) == {path: files[path] for path in ("all", f"r-{rank}.safetensors")}


@pytest.mark.parametrize("size", [MB, 12 * MB, 40 * MB])
def test_a_file_that_differs_everywhere_travels_whole(model, caplog, size):
    model.publish(1, {"dense": noise(size), "sparse": noise(MB, "sparse")})
    files = {"dense": noise(size, 2), "sparse": with_changes(noise(MB, "sparse"), 0.01, 0)}
    assert size < model.publish(2, files, base=1).delta_bytes < size + 0.02 * MB
    assert [patch.is_whole for patch in model.claim(2).delta.patches] == [True, False]
    assert model.rebuilt() == files and not caplog.text
    assert model.publish(3, {"dense": noise(size, 3)}, base=1).base is None
    assert "too much differs" in caplog.text


@pytest.mark.parametrize("fault", ["flipped", "short", "missing", "pipe", "the new files"])
def test_a_wrong_base_dir_is_named_and_the_origin_read_instead(model, caplog, fault):
    model.publish(1, {"w.dat": FLAT_OLD})
    files = {"w.dat": nudged(FLAT_OLD, 0.01, len(fault))}
    (path := model.folder / "1/w.dat").unlink()
    flipped = FLAT_OLD[: 9 * MB] + bytes([FLAT_OLD[9 * MB] ^ 1]) + FLAT_OLD[9 * MB + 1 :]
    if wrong := {"flipped": flipped, "short": FLAT_OLD[:-1], "the new files": files["w.dat"]}.get(fault):
        path.write_bytes(wrong)
    elif fault == "pipe":
        os.mkfifo(path)
    assert model.publish(2, files, base=1, base_dir=path.parent).delta_bytes < SMALL
    assert model.rebuilt() == files
    assert "--base-dir does not have 'w.dat' as saved" in caplog.text


def test_a_base_that_is_damaged_at_the_origin_costs_only_the_delta_unless_a_folder_has_it(model, caplog):
    model.publish(1, {"w.dat": (old := noise(9 * MB, "damaged"))})
    model.overwrite(model.claim(1).manifest.files[0], old[:-1] + bytes([old[-1] ^ 1]))
    assert model.publish(2, {"w.dat": nudged(old, 0.01)}, base=1, base_dir=model.folder / "1/w.dat").base
    assert not caplog.text
    assert model.publish(3, {"w.dat": nudged(old, 0.02)}, base=1).base is None
    assert "'w.dat' has changed at the origin" in caplog.text


@pytest.mark.parametrize("fault", ["in its trial", "No such file"])
def test_a_delta_that_fails_its_trial_or_has_no_room_is_not_saved(model, caplog, monkeypatch, fault):
    spool = coding.SpooledTemporaryFile
    if fault == "in its trial":
        monkeypatch.setattr(BatchMaker, "make", Mock(side_effect=FailedTrial(fault)))
    else:
        monkeypatch.setattr(coding, "SpooledTemporaryFile", lambda _: spool(1, dir=model.folder / "none"))
    model.publish(1, {"w.dat": FLAT_OLD})
    assert model.publish(2, {"w.dat": (new := nudged(FLAT_OLD, 0.02, len(fault)))}, base=1).base is None
    assert model.read(model.claim(2).manifest.files[0]) == new
    assert fault in caplog.text


def test_a_delta_is_no_part_of_a_versions_identity(cluster, model, caplog):
    model.publish(1, {"w.dat": FLAT_OLD})
    saved = model.publish(2, files := {"w.dat": FLAT_NEW}, base=1)
    assert model.publish(2, files) == model.publish(2, files, base=1) == saved and not caplog.text
    whole = model.publish(3, files)
    assert model.publish(3, files, base=1) == whole and "with no delta" in caplog.text
    assert model.claim(2).manifest.files == model.claim(3).manifest.files
    body = Http(cluster)("GET", f"/v1/versions/{saved.version}").body
    assert Http(cluster)("PUT", f"/v1/versions/{saved.version}", body).body == body


def test_a_purge_removes_a_delta_with_the_last_version_that_has_it(model, caplog):
    model.publish(1, {"w.dat": (old := noise(9 * MB, "purged"))})
    for tag in (2, 3):
        saved = model.publish(tag, {"w.dat": nudged(old, 0.02)}, base=1)
    (patch,) = model.claim(2).delta.patches
    assert (model.purge(1), model.purge(2)) == (len(old), 0)
    assert len(model.read(patch.file)) == saved.delta_bytes
    assert model.purge(3) == len(old) + saved.delta_bytes
    assert asyncio.run(model.origin.copies.find([patch.file.sha256])) == {patch.file.sha256: []}
    assert model.publish(4, {"w.dat": nudged(old, 0.01)}, base=1).base is None
    assert "has been purged" in caplog.text


@pytest.mark.parametrize("in_place", [False, True])
async def test_a_bucket_is_read_once_for_the_version_and_its_delta(
    origin, s3, tmp_path, monkeypatch, in_place
):
    await save(origin.writer(), "m:1", write_folder(tmp_path / "old", {"w.safetensors": safetensors(OLD)}))
    s3.make_bucket(name := f"bucket{in_place:d}", versioned=True)
    s3.put(f"{name}/m/w.safetensors", safetensors(NEW))
    monkeypatch.delattr(Deltas, "_read_again")
    patches, options = [], {"base": BaseOption("m:1"), "in_place": in_place}
    await upload(f"s3://{name}/m", origin.writer(), on_patches=patches.extend, **options)
    assert [(patch.path, patch.bytes < SMALL) for patch in patches] == [("w.safetensors", True)]


@pytest.mark.parametrize("write", [safetensors, gguf, torch_zip, legacy_torch])
def test_a_damaged_header_gives_only_tensors_that_lie_within_the_file(write):
    whole, random = write({"a": noise(64), "b": noise(32)}), Random(1)
    found = tensors_in(len(whole), lambda start, end: whole[start:end])
    assert {name: whole[start:end] for name, start, end in found}.items() >= {
        ("a", noise(64)),
        ("b", noise(32)),
    }
    for _ in range(3000):
        data = bytearray(whole[: random.choice([len(whole), random.randrange(1, len(whole))])])
        data[random.randrange(len(data))] = random.randrange(256)
        ends = [at for each in tensors_in(len(data), lambda a, b, data=data: data[a:b]) for at in each[1:]]
        assert [0, *ends, len(data)] == sorted([0, *ends, len(data)])


def test_an_upload_that_begins_again_begins_its_delta_again(model, monkeypatch):
    model.publish(1, {"w.dat": FLAT_OLD})

    async def fail_once(bucket, key, parts, *_):
        monkeypatch.undo()
        await anext(parts)
        raise Passing(Code.ORIGIN_UNAVAILABLE, "the connection was lost")

    monkeypatch.setattr(Bucket, "put_parts", fail_once)
    assert model.publish(2, files := {"w.dat": nudged(FLAT_OLD, 0.005)}, base=1).delta_bytes < SMALL
    assert model.rebuilt() == files and Bucket.put_parts is not fail_once


def test_a_repair_makes_the_delta_again(model):
    model.publish(1, {"w.dat": FLAT_OLD})
    saved = model.publish(2, files := {"w.dat": nudged(FLAT_OLD, 0.03)}, base=1)
    model.overwrite(model.claim(2).delta.patches[0].file, bytes(saved.delta_bytes))
    model.publish(2, files, base=1, repair=True)
    assert model.rebuilt() == files


def test_mistaken_options_are_refused_before_anything_is_saved(model):
    model.publish(1, {"w.dat": b"1"})
    for options, words in (
        ({"base": 7}, "is not a saved version"),
        ({"base": 2}, "its own --base"),
        ({"base_dir": model.folder}, "needs --base"),
        ({"base": 1, "base_dir": model.folder / "typo"}, "not a folder that exists"),
    ):
        with pytest.raises(WeightlineError, match=words):
            model.publish(2, {"w.dat": b"2"}, **options)
    assert model.claim(2) is None


def test_the_api_refuses_patches_that_do_not_fit(cluster, model):
    (file,) = model.publish(1, {"w.dat": b"1"}).files
    listed = {"path": file.path, "bytes": file.bytes, "sha256": file.sha256}
    patch, base = listed | {"bases": ["w.dat"]}, f"{model.name}:1"
    for fields, code in (
        ({"patches": [patch]}, "bad_request"),
        ({"patches": [patch], "base": "none:1"}, "unknown_version"),
        ({"patches": [patch, patch], "base": base}, "bad_request"),
        ({"patches": [patch | {"path": "other"}], "base": base}, "bad_request"),
        ({"patches": [patch | {"bases": ["other"]}], "base": base}, "bad_request"),
        ({"patches": [patch | {"sha256": "0" * 64}], "base": base}, "conflict"),
    ):
        assert (
            Http(cluster)("PUT", f"/v1/versions/{model.name}:2", {"files": [listed]} | fields).refusal[1]
            == code
        )
    assert model.claim(2) is None


def test_the_command_line_shows_the_delta(cluster, model):
    first = model.publish(1, {"w.dat": FLAT_OLD}).version
    source = write_folder(model.folder / "2", {"w.dat": FLAT_NEW})
    options = "--base", first, "--base-dir", model.folder / "1", "--warm=0"
    said = weightline("publish", f"{model.name}:2", source, *options, cluster=cluster)
    assert f"Its delta from {first} has" in said.stdout and not said.stderr
    headings, row, *_ = weightline("versions", f"{model.name}:2", cluster=cluster).stdout.splitlines()
    assert row[headings.index("BASE") :].startswith(first)


def test_another_site_publishes_on_a_base_that_it_never_used_and_finds_and_purges_a_delta(up, tmp_path):
    lab = up(sites=2, controllers=1, machines=1)
    with lab.client("s0") as first, lab.client("s1") as second:
        first.publish("m:1", write_folder(tmp_path / "1", {"w.dat": FLAT_OLD}), warm=0)
        saved = second.publish("m:2", write_folder(tmp_path / "2", {"w.dat": FLAT_NEW}), base="m:1", warm=0)
        assert (first.get_version("m:2").base, first.retire("m:2").delta_bytes) == ("m:1", saved.delta_bytes)
        assert first.purge("m:2").freed_bytes == saved.bytes + saved.delta_bytes
