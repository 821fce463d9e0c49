"""A file that calls for another is refused without it, unless it is a remnant beside a whole model."""

import json

import pytest

from tests.support.origin.stand_in import noise
from tests.support.publish.model_files import safetensors
from tests.support.publish.publishing import check
from weightline.records.reasons import WeightlineError

KINDS = {"": "Transformer", "1_Pooling": "Pooling", "2_Normalize": "Normalize"}
MODULES = [{"path": path, "type": f"sentence_transformers.models.{kind}"} for path, kind in KINDS.items()]
OTHER_FORM = {"model.safetensors": safetensors("a")}
SENTENCES = OTHER_FORM | {"modules.json": json.dumps(MODULES).encode(), "1_Pooling/config.json": b"{}"}
SHARDS = {f"params_shard_{n}.bin": noise(500, n) for n in range(3)}
CACHE = {"records": [{"dataPath": name, "nbytes": 500} for name in SHARDS]}
MLC = SHARDS | {"ndarray-cache.json": json.dumps(CACHE).encode()}
OPENVINO = {"openvino/openvino_model.xml": b"<net/>", "openvino/openvino_model.bin": noise(500, 1)}
TENSORFLOW = {"model.ckpt-7.index": noise(50, 1), "model.ckpt-7.data-00000-of-00001": noise(500, 2)}


def without(files: dict[str, bytes], name: str) -> dict[str, bytes]:
    return {path: content for path, content in files.items() if path != name}


@pytest.mark.parametrize(
    ("whole", "lost"),
    [
        (SENTENCES, "1_Pooling/config.json"),
        (MLC, "params_shard_2.bin"),
        (OPENVINO, "openvino/openvino_model.bin"),
        *((TENSORFLOW, name) for name in TENSORFLOW),
    ],
)
async def test_the_lack_of_a_file_that_another_calls_for_is_named(tmp_path, whole, lost):
    with pytest.raises(WeightlineError, match=f"'{lost.removesuffix('/config.json')}', which is missing"):
        await check(tmp_path, without(whole, lost))
    await check(tmp_path, whole)


async def test_a_shard_that_is_shorter_than_its_index_says_is_refused(tmp_path):
    with pytest.raises(WeightlineError, match="has 200 bytes, and its index says 500"):
        await check(tmp_path, MLC | {"params_shard_2.bin": noise(200, 2)})


@pytest.mark.parametrize(
    "files",
    [
        OTHER_FORM | without(OPENVINO, "openvino/openvino_model.bin"),
        OTHER_FORM | {"model.ckpt.index": noise(50, 1)},
        {"passages.index": noise(500, 1)},
        OTHER_FORM | {"modules.json": b'[{"path": "gone", "type": "plugin"}]'},
        OTHER_FORM | {"modules.json": b'{"names": []}'},
    ],
)
async def test_remnants_and_other_programs_files_pass(tmp_path, files):
    await check(tmp_path, files)


async def test_a_module_may_be_left_out(tmp_path):
    await check(tmp_path, SENTENCES, exclude=["1_Pooling"])
