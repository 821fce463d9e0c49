"""A file that was split for `cat` is judged as the file that its pieces make."""

import subprocess
from string import ascii_lowercase

import pytest

from tests.support.publish.model_files import gguf, legacy_torch, safetensors, tensors, torch_zip
from tests.support.publish.publishing import check
from weightline.publish.pieces import series_from
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    "files",
    [{"m.gguf.001": gguf()[:-500], "m.gguf.002": gguf()[-500:-100]}, {"__0_0.distcp": tensors()}],
    ids=["last piece cut", "no .metadata"],
)
async def test_a_set_of_files_that_no_loader_could_use_is_refused(tmp_path, files):
    with pytest.raises(WeightlineError):
        await check(tmp_path, files)


@pytest.mark.parametrize("whole", [gguf(), safetensors("a", "b"), torch_zip(), legacy_torch()], ids=len)
@pytest.mark.parametrize("options", ["-n 3", "-n 30", "-n 12 -d", "-n 20 -x", "-n 12 --numeric-suffixes=1"])
async def test_what_split_makes_passes_only_while_every_piece_is_whole(tmp_path, whole, options):
    (tmp_path / "whole").write_bytes(whole)
    (folder := tmp_path / "m").mkdir()
    subprocess.run(["split", *options.split(), "../whole", "m.part-"], cwd=folder, check=True)
    await check(folder, {})
    for piece in sorted(folder.iterdir())[-2:]:
        content = piece.read_bytes()
        with pytest.raises(WeightlineError, match=r"with the pieces up to .* --allow-incomplete"):
            await check(folder, {piece.name: content[:-1]})
        await check(folder, {}, allow_incomplete=True)
        piece.unlink()
        with pytest.raises(WeightlineError, match="--allow-incomplete"):
            await check(folder, {})
        piece.write_bytes(content)


async def test_a_piece_may_be_named_like_weights(tmp_path):
    subprocess.run(["split", "-b", "500", "-", "m."], input=gguf(), cwd=tmp_path, check=True)
    assert (tmp_path / "m.pt").exists()
    await check(tmp_path, {})


@pytest.mark.parametrize(
    "counters",
    [
        [str(number) for number in range(1, 12)],
        [*(f"{number:02}" for number in range(90)), "9000", "9001"],
        [*(a + b for a in ascii_lowercase[:-1] for b in ascii_lowercase), "zaaa", "zaab"],
    ],
    ids=len,
)
def test_counters_may_grow_longer(counters):
    names = [f"q4_0/m-1.{counter}" for counter in counters]
    assert list(series_from(names[0], {*names, "q4_0/m-1.sha256", "q4_0/m-1.20260131"})) == [names]


@pytest.mark.parametrize(
    "names",
    [
        "m.gguf.part1of2 m.gguf.part2of2",
        "m.gguf-split-a m.gguf-split-b",
        "xaa xab",
        "m.gguf.part_1_of_2 m.gguf.part_2_of_2",
        "m.00.chunk m.01.chunk",
        "m.00 m.01",
    ],
)
async def test_a_file_that_was_split_into_pieces_is_not_cut_short(tmp_path, names):
    await check(tmp_path, dict(zip(names.split(), (gguf()[:-500], gguf()[-500:]), strict=True)))
