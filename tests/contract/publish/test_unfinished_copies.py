"""A copy or a save that was stopped is refused by the file that it leaves."""

import os
import time
from pathlib import Path

import pytest

from tests.support.origin.stand_in import write_folder
from tests.support.publish.model_files import gguf, safetensors
from tests.support.publish.publishing import check, paths
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("name", ["m.gguf.aria2", "n.safetensors.incomplete", "n.bin_.gstmp"])
async def test_an_unfinished_download_is_refused(tmp_path, name):
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await check(tmp_path, {"m.gguf": gguf(), name: b"x"})


@pytest.mark.parametrize(
    "name",
    [
        "model.safetensors.05a8cda8.partial",
        "model.safetensors.6eF5b5dA",
        "unet/.model.safetensors.Xy12Ab",
        ".azDownload-0c9a1b2e-77f3-4d4c-5a61-2b8e9f0d3c41-model.safetensors",
        "._____temp/model.safetensors",
    ],
)
async def test_a_copy_that_was_killed_during_the_weights_is_refused(origin, tmp_path, name):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", name: b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=["*model.safetensors*"]) == ["config.json"]


async def test_a_part_counts_until_it_is_excluded_even_if_its_file_is_there(origin, tmp_path):
    parts = [".m.bin.Xy12Ab", "._____temp/m.bin", "m.bin.05a8cda8.partial"]
    write_folder(tmp_path / "m", dict.fromkeys(parts, b"x"))
    source = write_folder(tmp_path / "m", dict.fromkeys(["m.bin", "n.bin.20260131"], b"xy"))
    for part in parts:
        with pytest.raises(WeightlineError, match=f"{part}' shows that a download is unfinished"):
            await paths(origin, source, exclude=[".*", "*.partial", *(set(parts) - {part})])
    assert await paths(origin, source, exclude=parts) == ["m.bin", "n.bin.20260131"]


@pytest.mark.parametrize("name", [".tmp471Y65", ".b.bin.Xy12Ab"])
async def test_a_checkpoint_that_was_being_written_over_the_last_is_refused(origin, tmp_path, name):
    source = write_folder(tmp_path / "m", {"a.bin": b"new", "b.bin": b"old", name: b"ne"})
    os.utime(f"{source}/{name}", (0, time.time() + 60))
    with pytest.raises(WeightlineError, match="is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=[name]) == ["a.bin", "b.bin"]


async def test_a_part_counts_if_the_patterns_would_take_its_file(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", "m.safetensors.part": b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source, include=["*.safetensors", "*.json"])
    assert await paths(origin, source, include=["*.json"]) == ["config.json"]


@pytest.mark.parametrize("folder", ["", "unet/"])
async def test_weights_that_are_only_in_rsyncs_folder_of_parts_are_refused(origin, tmp_path, folder):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", f"{folder}.rsync-partial/m.bin": b"half"})
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=["*m.bin"]) == ["config.json"]


@pytest.mark.parametrize("part", [".m.bin.Xy12Ab", ".rsync-partial/m.bin", ".partial/m.bin"])
@pytest.mark.parametrize(("begun", "touched"), [(b"new", "m.bin"), (b"same", None)])
async def test_new_rights_do_not_make_a_part_a_leftover(origin, tmp_path, part, begun, touched):
    source = write_folder(tmp_path / "m", {"m.bin": b"same old", part: begun})
    for path in [touched] if touched else [part, "m.bin"]:
        time.sleep(0.05)
        Path(source, path).chmod(0o644)
    with pytest.raises(WeightlineError, match="download is unfinished; if it is left over"):
        await paths(origin, source)
    assert await paths(origin, source, exclude=[part]) == ["m.bin"]


@pytest.mark.parametrize(
    "part",
    [
        ".rank0.engine.xy12ab",
        "m.pth.tar.part",
        "variables.data-00000-of-00001.6eF5b5dA",
        ".weights.Xy12Ab",
        "weights.4e71fda0.partial",
        ".rsync-partial/tokenizer.json",
    ],
)
async def test_a_part_counts_whatever_its_format(origin, tmp_path, part):
    with pytest.raises(WeightlineError, match="download is unfinished"):
        await paths(origin, write_folder(tmp_path / "m", {"config.json": b"{}", part: b"half"}))


async def test_other_files_may_have_the_names_of_parts(origin, tmp_path):
    names = [".env.sample", ".notes.Backup", ".partials/head.html", "head.partial", "notes.tmp"]
    assert await paths(origin, write_folder(tmp_path / "m", dict.fromkeys(names, b"x"))) == names[3:]


@pytest.mark.parametrize(
    "ending",
    [
        "xolufuf8.partial",
        "fb63692.partial",
        "filepart",
        "!qB",
        "_COPYING_",
        "tmp.4711",
        "temp",
        "st",
        "part1",
    ],
)
async def test_a_name_that_extends_that_of_weights_counts_whoever_wrote_it(tmp_path, ending):
    files = dict.fromkeys(("m.safetensors", part := f"m.safetensors.{ending}"), safetensors("a"))
    for patterns in ({}, {"include": "*.safetensors"}):
        with pytest.raises(WeightlineError, match="download is unfinished"):
            await check(tmp_path, files, **patterns)
    assert [finding.path for finding in (await check(tmp_path, {}, accept=part)).accepted] == [part]


async def test_parts_of_every_shard_are_no_series(tmp_path):
    with pytest.raises(WeightlineError, match=r"download is unfinished.*1 more"):
        await check(tmp_path, {f"m-0000{number}-of-00002.bin.part": b"x" for number in (1, 2)})


async def test_companions_and_kept_copies_of_weights_pass(tmp_path):
    endings = "json sha256 md5sum sig bak backup ema fp16 Q4_K_M v2 1 tar.gz index metadata index.fp16.yaml"
    endings += " checksum signature minisig manifest jsonl pbtxt pickle timing.cache"
    await check(tmp_path, {f"m.pt.{ending}": b"x" for ending in endings.split()} | {"api.pb.go": b"x"})


@pytest.mark.parametrize(
    "part",
    [
        "model.safetensors.download/Info.plist",
        "unet/model.safetensors.cyberducksegment/1",
        "model.safetensors2871349105",
        "model.safetensorsk3_x9q1z.part",
        f"blobs/sha256-{'0' * 64}-partial-3",
        ".goutputstream-K2J4W1",
        *(f"model.safetensors.{ending}" for ending in ("td", "xltd", "dl", "down")),
    ],
)
async def test_a_part_may_be_a_folder_or_have_no_ending_of_its_own(tmp_path, part):
    with pytest.raises(WeightlineError, match="is unfinished"):
        await check(tmp_path, {"config.json": b"{}", part: b"half"})
    assert (await check(tmp_path, {}, accept=part)).accepted
