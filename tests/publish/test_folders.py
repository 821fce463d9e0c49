"""Publishing from a folder: what is taken, what is refused, and what is not sent twice."""

import asyncio
import json
import os

import pytest

from tests.support.origin import noise, read_all, write_folder
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

MIB = 1024 * 1024
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"a" * 64 + b"\nsize 269060552\n"


def safetensors(*names: str, size: int = 1000) -> bytes:
    tensors = {
        name: {"dtype": "U8", "shape": [size], "data_offsets": [n * size, (n + 1) * size]}
        for n, name in enumerate(names)
    }
    header = json.dumps({"__metadata__": {"format": "pt"}} | tensors).encode()
    return len(header).to_bytes(8, "little") + header + noise(size * len(names))


def index(**shards: str) -> bytes:
    return json.dumps({"metadata": {}, "weight_map": shards}).encode()


async def paths(origin, source, **patterns) -> list[str]:
    return [file.path for file in await upload(source, origin.writer(), **patterns)]


async def test_a_snapshot_of_links_gives_the_bytes_of_their_targets(origin, tmp_path):
    cache = tmp_path / "models--org--m"
    write_folder(cache / "blobs", {"1": noise(2 * MIB), "2": b"{}"})
    (snapshot := cache / "snapshots" / "abc").mkdir(parents=True)
    (snapshot / "model.dat").symlink_to("../../blobs/1")
    (snapshot / "config.json").symlink_to("../../blobs/2")
    entries = await upload(str(snapshot), origin.writer())
    assert await read_all(origin.reader(), entries) == {"config.json": b"{}", "model.dat": noise(2 * MIB)}
    (snapshot / "vocab.json").symlink_to("../../blobs/3")
    with pytest.raises(WeightlineError, match=r"'vocab\.json' is a broken link"):
        await paths(origin, str(snapshot))
    assert await paths(origin, str(snapshot), exclude=["vocab.json"]) == ["config.json", "model.dat"]
    for mistake in (cache, cache / "blobs", cache / "snapshots", snapshot / ".."):
        with pytest.raises(WeightlineError, match="not one model"):
            await paths(origin, str(mistake))


async def test_a_download_into_a_folder_draws_no_warning_about_its_bookkeeping(origin, tmp_path, caplog):
    source = write_folder(tmp_path / "m", {"w": b"w", ".cache/huggingface/download/w.lock": b""})
    assert await paths(origin, source) == ["w"]
    assert "Left out" not in caplog.text
    write_folder(tmp_path / "m", {".cache/other": b"x"})
    assert await paths(origin, source) == ["w"]
    assert "Left out as hidden: '.cache'" in caplog.text


@pytest.mark.parametrize(
    ("patterns", "expected"),
    [
        ({}, ".gitattributes a.json a.pth original/b.pth sub/a.json"),
        ({"include": ["*.json"]}, "a.json sub/a.json"),
        ({"include": "**/*.json", "exclude": ["sub"]}, "a.json"),
        ({"exclude": ["original/", ".*"]}, "a.json a.pth sub/a.json"),
        ({"exclude": ["./original/*", "a.json"]}, ".gitattributes a.pth"),
    ],
)
async def test_patterns(origin, tmp_path, patterns, expected):
    names = ".git/config .cache/huggingface/x .gitattributes a.json a.pth original/b.pth sub/a.json"
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    assert await paths(origin, source, **patterns) == expected.split()


@pytest.mark.parametrize(
    ("patterns", "taken", "told"),
    [
        ({}, "ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"include": ["*", "*.env"]}, "ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"include": ["*", "sub/.env"], "exclude": ".aws"}, "ckpt/.metadata sub/.env w", "'.env'"),
        ({"include": ["w", ".aws"]}, ".aws/keys .aws/region w", "'.aws/.old', '.env', 'sub/.env'"),
        ({"include": ["*", ".*"]}, ".aws/.old .aws/keys .aws/region .env ckpt/.metadata sub/.env w", None),
        ({"include": ["*", ".aws/region"]}, ".aws/region ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"exclude": ".*"}, "w", None),
    ],
)
async def test_hidden_files_are_taken_only_by_name(origin, tmp_path, caplog, patterns, taken, told):
    names = ".env .aws/keys .aws/region .aws/.old sub/.env ckpt/.metadata w"
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    assert await paths(origin, source, **patterns) == taken.split()
    assert [message.split(". To take")[0] for message in caplog.messages] == (
        [f"Left out as hidden: {told}"] if told else []
    )


@pytest.mark.parametrize("source", ["m", "./m/", "~/m", "{home}/m"])
@pytest.mark.parametrize("typed", ["m/sub/keys", "./m/sub/", "~/m/sub/k*", "{home}/m/sub/keys"])
async def test_a_pattern_may_spell_out_the_way_to_the_source(origin, tmp_path, monkeypatch, source, typed):
    write_folder(tmp_path / "m", {"sub/keys": b"x", "w": b"w"})
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    source, typed = source.format(home=tmp_path), typed.format(home=tmp_path)
    assert await paths(origin, source, exclude=typed) == ["w"]
    assert await paths(origin, source, include=typed) == ["sub/keys"]


async def test_a_subfolder_with_the_sources_name_is_not_the_source(origin, tmp_path, monkeypatch):
    write_folder(tmp_path / "m", {"m/inner.bin": b"i", "outer.bin": b"o", "keys": b"x"})
    monkeypatch.chdir(tmp_path)
    assert await paths(origin, "m", include="m/*") == ["m/inner.bin"]
    assert await paths(origin, "m", exclude=["m/*.bin", "m/keys"]) == ["outer.bin"]


async def test_patterns_for_another_format_make_no_version_without_weights(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", "model.bin": b"w"})
    with pytest.raises(WeightlineError, match=r"'\*\.safetensors' matches nothing.*'model\.bin'"):
        await paths(origin, source, include=["*.safetensors", "*.json"])
    assert await paths(origin, source, include="*.json") == ["config.json"]
    assert len(await paths(origin, source, include=["*.safetensors", "*.bin", "*.json"])) == 2


MODEL = "config.json model.bin model.pth onnx/model.onnx private/keys.txt shard-2.dat w-Q4_K_M.dat w-f16.dat"


@pytest.mark.parametrize(
    ("typed", "meant"),
    [
        *(
            (slip, "private/keys.txt")
            for slip in ("privte", "privates", "pirvate", "prevate/*", "prevate*", "Private")
        ),
        *((other, "private/keys.txt") for other in ("private\\keys.txt", "runs,private", "'private'")),
        *((other, "model.bin") for other in (".bin", "*.{h5,bin}", "*.h5 *.bin", "*.BIN")),
        ("onxx", "onnx/model.onnx"),
    ],
)
async def test_a_mistyped_pattern_publishes_nothing(origin, tmp_path, typed, meant):
    source = write_folder(tmp_path / "m", dict.fromkeys(MODEL.split(), b"x"))
    with pytest.raises(WeightlineError, match=f"matches nothing, so '{meant}' would be published"):
        await paths(origin, source, exclude=typed)
    with pytest.raises(WeightlineError, match=f"matches nothing, so '{meant}' would be left out"):
        await paths(origin, source, include=["*.pth", typed])


async def test_patterns_that_serve_other_models_are_only_mentioned(origin, tmp_path, caplog):
    source = write_folder(tmp_path / "m", dict.fromkeys(MODEL.split(), b"x"))
    others = ["runs", "*.pt", "tf_model.h5", "shard-3.dat", "*hart*", "*.jsonl", "*Q4_K_L.dat", "*bf16.dat"]
    assert await paths(origin, source, exclude=[*others, ".git"]) == MODEL.split()
    assert caplog.messages == [f"Nothing in the source matches --exclude {', '.join(map(repr, others))}."]


async def test_a_folder_is_hidden_even_if_a_model_might_have_a_file_of_its_name(origin, tmp_path):
    source = write_folder(tmp_path / "m", {".metadata/passwords": b"x", "w": b"w"})
    assert await paths(origin, source) == ["w"]


async def test_naming_only_a_hidden_file_does_not_make_a_version_of_it_alone(origin, tmp_path):
    source = write_folder(tmp_path / "m", {".vocabulary": b"x", "w": b"w"})
    with pytest.raises(WeightlineError, match="only hidden files"):
        await paths(origin, source, include=".vocabulary")


async def test_sources_that_are_no_model(origin, tmp_path):
    (folder := tmp_path / "m").mkdir()

    async def refused(cause, source=str(folder), **patterns):
        with pytest.raises(WeightlineError, match=cause):
            await paths(origin, source, **patterns)

    await refused("has no files")
    await refused("hf://ORG/REPO", "org/repo")
    await refused("not a folder or file that exists", "")
    await refused("cannot read ftp://", "ftp://127.0.0.1/m")
    (folder / "a").write_bytes(b"a")
    await refused("select none", include=["*.safetensors"])
    os.mkfifo(folder / "pipe")
    await refused("'pipe' is not a regular file")
    (folder / "loop").symlink_to(".")
    await refused("'loop' is a link to a folder that holds it")
    (folder / os.fsdecode(b"caf\xe9")).write_bytes(b"a")
    await refused("not UTF-8", exclude=["pipe", "loop"])
    assert origin.objects() == []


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


async def test_sound_and_synthetic_weights_pass_and_a_second_format_can_be_left_out(origin, tmp_path):
    files = {f"random-{n}.safetensors": noise(n * 50, n) for n in range(1, 100)}
    files |= {
        "1.safetensors": safetensors("a"),
        "zeros.dat": bytes(1000),
        "2.bin": b"2",
        "1.bin": b"1",
    }
    files |= {"m.safetensors.index.json": index(a="1.safetensors", b="random-1.safetensors")}
    source = write_folder(tmp_path / "m", files | {"m.bin.index.json": index(a="1.bin", b="2.bin")})
    assert len(await paths(origin, source, exclude=["*.bin"])) == len(files) - 1
    with pytest.raises(WeightlineError, match=r"'2\.bin', which the patterns leave out"):
        await paths(origin, source, exclude=["2.bin"])


@pytest.mark.parametrize("change", ["rewritten", "truncated", "added"])
async def test_a_folder_that_changes_meanwhile_is_refused_and_poisons_nothing(origin, tmp_path, change):
    source = write_folder(tmp_path / "m", {"w": noise(40 * MIB)})

    def meddle(progress):
        if progress.done_bytes == 8 * MIB:
            new = noise(40 * MIB, "new")
            write_folder(
                tmp_path / "m",
                {"rewritten": {"w": new}, "truncated": {"w": b""}, "added": {"x": b""}}[change],
            )

    with pytest.raises(WeightlineError, match="changed while"):
        await upload(source, origin.writer(), on_progress=meddle)
    assert origin.drafts() == []
    entries = await upload(write_folder(tmp_path / "n", {"w": noise(40 * MIB)}), origin.writer())
    assert await read_all(origin.reader(), entries) == {"w": noise(40 * MIB)}


async def test_only_what_the_origin_lacks_is_sent(origin, tmp_path):
    files = {"big": noise(20 * MIB), "small": noise(500_000), "config.json": b"1"}
    await upload(write_folder(tmp_path / "1", files), origin.writer())
    before = await asyncio.to_thread(origin.counter, "received")
    seen = []
    await upload(
        write_folder(tmp_path / "2", files | {"config.json": b"22"}), origin.writer(), (), (), seen.append
    )
    assert await asyncio.to_thread(origin.counter, "received") - before == 2
    assert seen[-1].done_bytes == seen[-1].total_bytes == 20 * MIB + 500_002


async def test_a_file_that_only_resembles_a_stored_one_is_sent(origin, tmp_path):
    await upload(write_folder(tmp_path / "1", {"w": noise(20 * MIB)}), origin.writer())
    similar = {"w": b"different" + noise(20 * MIB)[9:]}
    entries = await upload(write_folder(tmp_path / "2", similar), origin.writer())
    assert await read_all(origin.reader(), entries) == similar


async def test_a_cancelled_upload_leaves_no_parts(origin, tmp_path):
    source = write_folder(tmp_path / "m", {str(n): bytes(60 * MIB) for n in range(3)})
    task = asyncio.create_task(
        upload(source, origin.writer(), on_progress=lambda now: now.done_bytes == 64 * MIB and task.cancel())
    )
    with pytest.raises(asyncio.CancelledError):
        await task
    assert origin.objects() == origin.drafts() == []


async def test_a_folder_that_git_keeps_with_a_hidden_file_is_an_empty_folder(origin, tmp_path):
    names = ["e/1/.gitkeep", "e/.gitkeep", "full/.gitkeep", "full/w", "logs/.gitkeep"]
    folders = []
    source = write_folder(tmp_path / "m", dict.fromkeys(names, b""))
    await upload(source, origin.writer(), exclude=["logs"], on_folders=folders.extend)
    assert folders == ["e/1"]
