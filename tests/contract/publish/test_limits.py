"""Each fault that the manual says the files cannot show passes inspection, and `--check` refuses it."""

import hashlib
import json
import sys

import pytest

from tests.support.origin.stand_in import write_folder
from tests.support.publish.model_files import array, index, safetensors, zipped
from tests.support.publish.publishing import check, published
from weightline.records.reasons import WeightlineError

SHARD = safetensors("a")
NEXT_SHARD = SHARD[:-100] + bytes(100)
SHARDED = {"model.safetensors.index.json": index(a="1.safetensors"), "1.safetensors": SHARD}
COMPARES = (
    f"assert hashlib.sha256(read('1.safetensors')).hexdigest() == '{hashlib.sha256(SHARD).hexdigest()}'"
)
RANKS = {f"model-rank-{rank}-part-0.safetensors": SHARD for rank in (0, 1)}
SETTINGS = {"config.json": json.dumps({"architectures": ["Chat"]}).encode(), "tokenizer.json": b"{}"}
ARRAYS = {f"{name}.npy": array("'<f4'", (4,), 16) for name in "ab"}
PROGRAM = {f"m/data/aotinductor/model/a.{kind}": b"x" for kind in ("wrapper.cpp", "so")}
PROGRAM |= {"m/archive_format": b"pt2", "m/.data/version": b"1", "m/byteorder": b"little"}
WEIGHTS = {"m/data/weights/weight_0": b"x", "m/data/weights/model_weights_config.json": b"{}"}


def shards(*steps: bytes) -> dict[str, bytes]:
    """Their tensors end with the step that saved them."""
    return {f"m-{n}-of-2.safetensors": SHARD[:-1] + step for n, step in enumerate(steps, 1)}


FAULTS = {  # A sound model, the same with the fault, and what its loader does.
    "wrong bytes in a tensor": (SHARDED, SHARDED | {"1.safetensors": NEXT_SHARD}, COMPARES),
    "shards of two checkpoints": (
        shards(b"1", b"1"),
        shards(b"2", b"1"),
        "assert read('m-1-of-2.safetensors')[-1] == read('m-2-of-2.safetensors')[-1]",
    ),
    "a lost last rank": (RANKS, dict([*RANKS.items()][:1]), "read('model-rank-1-part-0.safetensors')"),
    "a download that stopped between files": (
        SETTINGS | {"model.safetensors": SHARD},
        SETTINGS,
        "read('model.safetensors')",
    ),
    "an archive that was closed early": (
        {"m.npz": zipped(ARRAYS)},
        {"m.npz": zipped({"a.npy": ARRAYS["a.npy"]})},
        "zipfile.ZipFile('m.npz').read('b.npy')",
    ),
    "a compiled package that stopped before its first weight": (
        {"m.pt2": zipped(PROGRAM | WEIGHTS)},
        {"m.pt2": zipped(PROGRAM)},
        "zipfile.ZipFile('m.pt2').read('m/data/weights/weight_0')",
    ),
}
PRELUDE = "import hashlib, os, zipfile; os.chdir('{model_dir}'); read = lambda path: open(path, 'rb').read()"


@pytest.mark.parametrize(("sound", "broken", "loading"), FAULTS.values(), ids=FAULTS)
async def test_only_a_loader_tells(origin, tmp_path, sound, broken, loading):
    loader = [sys.executable, "-c", f"{PRELUDE}; {loading}"]
    assert not (await check(tmp_path / "broken", broken)).findings
    with pytest.raises(WeightlineError, match="--check exited with status 1"):
        await published(origin, str(tmp_path / "broken"), check=loader)
    assert origin.objects() == []
    assert await published(origin, write_folder(tmp_path / "sound", sound), check=loader) == sound
