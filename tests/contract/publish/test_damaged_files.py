"""A file that is cut short or damaged is refused, in each format and under any name."""

import pickle
import random
import struct

import pytest

from tests.support.origin.stand_in import noise, write_folder
from tests.support.publish.images import tar
from tests.support.publish.model_files import (
    MIB,
    external,
    field,
    gguf,
    hdf5,
    index,
    legacy_torch,
    onnx,
    safetensors,
    tensors,
    torch_zip,
)
from tests.support.publish.publishing import check, paths
from weightline.publish.formats import archives
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import FileView, VersionView

POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"a" * 64 + b"\nsize 269060552\n"


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"m.safetensors": safetensors("a", "b")[:-1]}, "cut short: it has"),
        ({"m.safetensors": safetensors(*map(str, range(500)))[:-1]}, "cut short: it has"),
        ({"m.safetensors": safetensors("a")[:30]}, "cut short inside its header"),
        ({"m.safetensors": safetensors("a") + b"x"}, "too long"),
        (
            {"m.safetensors": safetensors("a").replace(b"data_offsets", b"dataXoffsets")},
            "damaged safetensors",
        ),
        ({"m.safetensors": b""}, "is empty"),
        ({"m.safetensors": POINTER}, "LFS pointer"),
        ({"tokenizer.model": POINTER}, "LFS pointer"),
        ({"m.gguf": b"<!DOCTYPE html><html>Sign in</html>"}, "error page"),
        ({"m.bin": b'<?xml version="1.0"?>\n<Error><Code>AccessDenied</Code></Error>'}, "error page"),
        ({"s/m.index.json": index(a="1.bin", b="2.bin"), "s/1.bin": b"1"}, "'s/2.bin', which is missing"),
        ({"m.index.json": index(a="1.bin")[:-5], "1.bin": b"1"}, "damaged shard index"),
        ({"m.index.json": index(b="1.safetensors"), "1.safetensors": safetensors("a")}, "no such tensor"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_a_broken_model_is_refused_before_any_upload(origin, tmp_path, files, cause):
    with pytest.raises(WeightlineError, match=cause) as refusal:
        await paths(origin, write_folder(tmp_path / "m", files | {"other": noise(2 * MIB)}))
    assert refusal.value.reason.code is Code.BAD_SOURCE
    assert origin.objects() == []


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


async def test_a_pickle_is_never_run(tmp_path):
    call = b"\x80\x02cos\nmkdir\n(V" + str(tmp_path / "ran").encode() + b"\ntR."
    await check(tmp_path / "m", {"m.pt": archives.TORCH_MAGICS[0] + call * 4})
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


@pytest.mark.parametrize(
    ("name", "whole"),
    [
        *((name, gguf()) for name in ("model", "llama-3.1-8b", "m.Q4_K_M", "m.gguf?download=true", "qwen1")),
        ("weights", safetensors("a", "b")),
        ("checkpoint", torch_zip()),
        ("model_best.tar", legacy_torch()),
        ("net", hdf5()),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_cut_weights_are_refused_under_any_name(tmp_path, name, whole):
    await check(tmp_path, {name: whole, "qwen2": gguf()})
    with pytest.raises(WeightlineError, match="is cut short"):
        await check(tmp_path, {name: whole[:-1]})
    await check(tmp_path, {}, allow_incomplete=True)


async def test_other_files_may_begin_like_weights(tmp_path):
    await check(tmp_path, {"FORMAT": b"GGUF\n", "data": b"PK\x03\x04" + noise(500), "raw": bytes(5000)})


def old_torch(protocol: int) -> bytes:
    parts = 0x1950A86A20F9469CFC6C, 1001, {}, dict.fromkeys(range(500)), []
    return b"".join(pickle.dumps(part, protocol) for part in parts)


def hdf5_after(user_block: int) -> bytes:
    superblock = b"\x89HDF\r\n\x1a\n\x02\x08\x08\x00" + struct.pack("<3Q", user_block, 0, 9000)
    return (bytes(user_block) + superblock).ljust(9000, b"x")


SOUND = {
    "__0_0.distcp": tensors(),
    **{f"protocol-{protocol}.pt": old_torch(protocol) for protocol in (3, 4, 5)},
    **{f"block-{size}.h5": hdf5_after(size) for size in (512, 4096)},
    "sha256-" + "a" * 64: b"GGUF\x03\0\0\0" + struct.pack("<3Q", 0, 1, 200) + b"k" * 200 + bytes(5 + 27),
}


@pytest.mark.parametrize("name", SOUND)
async def test_a_file_passes_only_while_it_is_whole(origin, tmp_path, name):
    files = {".metadata": b"x"} if name.endswith(".distcp") else {}
    assert await paths(origin, write_folder(tmp_path / "m", files | {name: SOUND[name]})) == [*files, name]
    with pytest.raises(WeightlineError, match="cut short"):
        await paths(origin, write_folder(tmp_path / "m", {name: SOUND[name][:-100]}))


@pytest.mark.parametrize("at", [5, 8])
async def test_a_flipped_bit_in_the_first_bytes_of_safetensors_is_seen(origin, tmp_path, at):
    content = bytearray(safetensors("a"))
    content[at] ^= 1
    with pytest.raises(WeightlineError, match="damaged safetensors header"):
        await paths(origin, write_folder(tmp_path / "m", {"m.safetensors": content}))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("m.safetensors", safetensors("a")[:7]),
        ("m.gguf", b"GGU"),
        ("m.pt", b"PK"),
        *(("m.safetensors", tar({"m.safetensors": safetensors("a")}, mode)) for mode in ("w", "w:gz")),
    ],
    ids=range(5),
)
async def test_a_stump_or_an_archive_is_not_taken_for_weights(origin, tmp_path, name, content):
    with pytest.raises(WeightlineError, match=r"cut short|archive"):
        await upload(write_folder(tmp_path / "m", {name: content}), origin.writer())
