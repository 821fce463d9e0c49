"""Models that are cut short or lack a part, in each format and each way of naming shards."""

import io
import json
import pickle
import random
import struct
import zipfile

import pytest

from tests.publish.test_folders import index, safetensors
from tests.support.origin import noise, write_folder
from weightline.publish.formats import archives
from weightline.publish.inspection import inspect
from weightline.publish.selection import Selection
from weightline.publish.sources.folder import Folder
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError
from weightline.records.views import FileView, VersionView


def gguf(order="<", version=3, **metadata: int) -> bytes:
    count = "I" if version == 1 else "Q"

    def text(value: str) -> bytes:
        return struct.pack(order + count, len(value)) + value.encode()

    tokens = b"".join(text(f"token {n}") for n in range(9000))
    head = b"GGUF" + struct.pack(f"{order}I2{count}", version, 2, len(metadata) + 1)
    head += text("tokenizer.ggml.tokens") + struct.pack(f"{order}II{count}", 9, 8, 9000) + tokens
    for key, value in metadata.items():
        head += text(key.replace("_", ".")) + struct.pack(f"{order}IH", 2, value)
    # 1,024 floats, and then 512 rows of Q4_K.
    head += text("a") + struct.pack(f"{order}I{count}IQ", 1, 1024, 0, 0)
    head += text("b") + struct.pack(f"{order}I2{count}IQ", 2, 256, 512, 12, 4096)
    return head + bytes(-len(head) % 32) + noise(4096 + 512 * 144)


def field(number: int, content: bytes) -> bytes:
    size, encoded = len(content), b""
    while size >= 0x80:
        size, encoded = size >> 7, encoded + bytes([size & 0x7F | 0x80])
    return bytes([number << 3 | 2]) + encoded + bytes([size]) + content


def external(**facts: object) -> bytes:
    pairs = (field(1, key.encode()) + field(2, str(value).encode()) for key, value in facts.items())
    return b"".join(field(13, pair) for pair in pairs) + b"\x70\x01"


def onnx(graph: bytes) -> bytes:
    return b"\x08\x09" + field(2, b"test") + field(7, graph)


def torch_zip() -> bytes:
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("archive/data.pkl", pickle.dumps({}))
        archive.writestr("archive/data/0", noise(200_000))
    return buffer.getvalue()


def legacy_torch() -> bytes:
    storage = b"(U\x07storagectorch\nHalfStorage\nU\x010U\x03cpuM\x10\x27NtQ"
    weights = (
        b"\x80\x02ccollections\nOrderedDict\n)RU\x01wctorch._utils\n_rebuild_tensor_v2\n(" + storage + b"tRs."
    )
    before, after = pickle.dumps(1001, 2) + pickle.dumps({}, 2), pickle.dumps(["0"], 2)
    return archives.TORCH_MAGIC + before + weights + after + struct.pack("<Q", 10_000) + noise(20_000)


def hdf5() -> bytes:
    return (archives.HDF5_MAGIC + b"\x02\x08\x08\x00" + struct.pack("<3Q", 0, 0, 9000)).ljust(9000, b"x")


async def check(folder, files, left_out=(), **options) -> None:
    source = Folder(write_folder(folder, files), Selection(str(folder)))
    await inspect(source, await source.files(), left_out, **options)


WHOLE = {
    "m.gguf": gguf(),
    "big-endian.GGUF": gguf(">"),
    "first-version.bin": gguf(version=1),
    "m.onnx": onnx(field(5, field(9, noise(100_000))) * 3),
    "pytorch_model.bin": torch_zip(),
    "m.ckpt": torch_zip(),
    "legacy.pth": legacy_torch(),
    "m.h5": hdf5(),
    "m.safetensors": safetensors("a", "b"),
}


@pytest.mark.parametrize("name", WHOLE)
async def test_a_whole_file_passes_and_every_cut_of_it_is_refused(tmp_path, name):
    whole = WHOLE[name]
    await check(tmp_path, {name: whole})
    for size in (16, len(whole) - 1, *random.Random(name).sample(range(16, len(whole)), 25)):
        with pytest.raises(WeightlineError, match=f"'{name}' is cut short"):
            await check(tmp_path, {name: whole[:size]}, allow_incomplete=True)


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        *(({name: bytes(100_000)}, "only zeros") for name in ("m.safetensors", "m.gguf", "m.onnx", "m.pt")),
        ({"pytorch_model-00001-of-00001.bin": b""}, "is empty"),
        ({"m.pt": torch_zip()[:1000] + torch_zip()[2000:]}, "missing from, or added to, its middle"),
        ({"m.pt": torch_zip()[:1000].ljust(300_000, b"\0")}, "lacks the directory"),
        ({"m.gguf": gguf()[:5000].ljust(300_000, b"\0")}, "damaged GGUF"),
        ({"m.safetensors": b"Entry not found"}, "error page"),
        ({"m.safetensors.index.json": b""}, "damaged shard index"),
        (
            {"m.onnx": onnx(field(5, external(location="w", offset=100, length=50))), "w": noise(149)},
            "'w' is cut short",
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_damage_is_refused_whatever_the_flag(tmp_path, files, cause):
    with pytest.raises(WeightlineError, match=cause):
        await check(tmp_path, files, allow_incomplete=True)


@pytest.mark.parametrize(
    ("pattern", "numbers"),
    [
        ("m-{:05}-of-00003.gguf", (1, 2, 3)),
        ("sub/model-{:05}-of-000003.safetensors", (1, 2, 3)),
        ("diffusion_pytorch_model-{:05}-of-00003.fp16.safetensors", (1, 2, 3)),
        ("llama-3.1_{}_of_3.bin", (1, 2, 3)),
        ("m.gguf.part{}of3", (1, 2, 3)),
        ("variables/variables.data-{:05}-of-00003", (0, 1, 2)),
    ],
)
async def test_any_part_of_a_stated_total_is_missed(tmp_path, pattern, numbers):
    names = [pattern.format(number) for number in numbers]
    await check(tmp_path / "whole", dict.fromkeys(names, b"synthetic"))
    for number, lost in enumerate(names):
        files = {name: b"synthetic" for name in names if name != lost}
        with pytest.raises(WeightlineError, match=r"which is missing.*--allow-incomplete"):
            await check(tmp_path / str(number), files)
        await check(tmp_path / str(number), files, allow_incomplete=True)


NESTED = field(1, field(5, field(6, field(5, external(location="data/w")))))


@pytest.mark.parametrize(
    ("files", "lost"),
    [
        ({f"consolidated.0{n}.pth": b"x" for n in range(2)}, "consolidated.00.pth"),
        ({f"mp_rank_0{n}/model.pt": b"x" for n in range(3)}, "mp_rank_01/model.pt"),
        ({f"m.gguf.00{n}": b"x" for n in (1, 2, 3)}, "m.gguf.001"),
        ({f"__{n}_0.distcp": b"x" for n in range(3)} | {".metadata": b"x"}, "__1_0.distcp"),
        ({f"{'ab'[n]}.gguf": gguf(split_no=n, split_count=2) for n in range(2)}, "b.gguf"),
        ({"onnx/m.onnx": onnx(field(5, external(location="./w"))), "onnx/w": b"x"}, "onnx/w"),
        ({"m.onnx": onnx(NESTED), "data/w": b"x"}, "data/w"),
        ({"m.bin.index.fp16.json": index(a="a.bin", b="b.bin"), "a.bin": b"x", "b.bin": b"x"}, "b.bin"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_a_part_that_names_or_headers_call_for_is_missed(tmp_path, files, lost):
    await check(tmp_path / "whole", files)
    with pytest.raises(WeightlineError, match="is missing"):
        await check(tmp_path / "less", {path: data for path, data in files.items() if path != lost})


@pytest.mark.parametrize("name", ["m.gguf.aria2", "n.safetensors.incomplete", "n.bin_.gstmp"])
async def test_an_unfinished_download_is_refused(tmp_path, name):
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await check(tmp_path, {"m.gguf": gguf(), name: b"x"})


async def test_numbers_that_are_no_gap(tmp_path):
    names = ["epoch-1.pt", "epoch-3.pt", "shard-2.bin", "page-7-of-2.txt", "a-1-of-3.bin", "a-3-of-3.bin"]
    names += ["rank8/adapter.pt", "rank64/adapter.pt", "figure-1-of-3.png"]
    files = dict.fromkeys(names, b"x") | {"a.bin.index.json": index(a="a-1-of-3.bin", b="a-3-of-3.bin")}
    await check(tmp_path, files | {"search.index.json": json.dumps([1]).encode()})


async def test_a_pickle_is_never_run(tmp_path):
    call = b"\x80\x02cos\nmkdir\n(V" + str(tmp_path / "ran").encode() + b"\ntR."
    await check(tmp_path / "m", {"m.pt": archives.TORCH_MAGIC + call * 4})
    assert not (tmp_path / "ran").exists()


async def test_a_broken_model_that_is_already_saved_can_be_published_again(origin, tmp_path):
    disguised = write_folder(tmp_path / "a", {"m": gguf()[:-1]})
    (entry,) = await upload(disguised, origin.writer(), allow_incomplete=True)
    files = (FileView("m.gguf", entry.bytes, entry.sha256),)
    saved = VersionView("m:1", entry.bytes, 1, files, 0.0, 0, 0, False, False, False)
    source = write_folder(tmp_path / "b", {"m.gguf": gguf()[:-1]})
    assert len(await upload(source, origin.writer(), saved=saved)) == 1
    with pytest.raises(WeightlineError, match="cut short"):
        await upload(source, origin.writer())
