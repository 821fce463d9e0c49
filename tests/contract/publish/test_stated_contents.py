"""A model is refused for every lack that its own files show, and for no other."""

import json

import pytest

from tests.support.origin.stand_in import noise
from tests.support.publish.model_files import gguf, safetensors, zipped
from tests.support.publish.publishing import check
from weightline.publish.division import Divider
from weightline.publish.plan import Incomplete
from weightline.records.reasons import WeightlineError

WHOLE = safetensors("a", "b", "c")
MODEL = {"model.safetensors": WHOLE}


def text(value: object) -> bytes:
    return json.dumps(value).encode()


@pytest.mark.parametrize(
    ("sound", "damaged"),
    [(b"[1000]", b"[1001]"), (b"[1000, 2000]", b"[1001, 2001]"), (b"dtype", b"etype"), (b'"U8"', b'"U9"')],
)
async def test_a_header_that_contradicts_itself_is_damaged(tmp_path, sound, damaged):
    with pytest.raises(WeightlineError, match="damaged safetensors header"):
        await check(tmp_path, {"model.safetensors": WHOLE.replace(sound, damaged, 1)})


@pytest.mark.parametrize(
    ("kind", "size"), [("BOOL", 8), ("F4", 4), ("F6_E2M3", 6), ("BF16", 16), ("C64", 64)]
)
async def test_every_type_of_tensor_has_its_own_size(tmp_path, kind, size):
    header = text(
        {
            "a": {"dtype": kind, "shape": [2, 4], "data_offsets": [0, size]},
            "empty": {"dtype": kind, "shape": [0], "data_offsets": [0, 0]},
        }
    )
    plan = await check(tmp_path, {"m.safetensors": len(header).to_bytes(8, "little") + header + bytes(size)})
    assert plan.files[0].evidence == ("header",)


async def test_noise_in_place_of_a_header_shows_unless_the_rest_is_noise_too(tmp_path):
    whole = safetensors(*map(str, range(200)))
    with pytest.raises(Incomplete, match="noise"):
        await check(tmp_path, {"model.safetensors": noise(4096) + whole[4096:]})
    await check(tmp_path, {"model.safetensors": noise(len(whole))})


@pytest.mark.parametrize(
    "files",
    [
        {"adapter_config.json": text({"peft_type": "LORA"}), "adapter_model.safetensors": safetensors()},
        {
            "adapter_config.json": text({"peft_type": "LORA"}),
            "adapter_model.safetensors": safetensors("q.lora_A.weight", size=0),
        },
        {"config.json": text({"architectures": ["Chat"]}), "model.safetensors": safetensors()},
    ],
)
async def test_weights_must_have_values(tmp_path, files):
    with pytest.raises(Incomplete, match="holds no values"):
        await check(tmp_path, files)


@pytest.mark.parametrize("name", ["vocab.json", "modules.json", "generation_config.json", "config.json"])
@pytest.mark.parametrize("content", [b'[{"a": 1, "', b"Invalid username or password.", b'{"error": "gone"}'])
async def test_every_file_of_settings_must_have_arrived(tmp_path, name, content):
    with pytest.raises(Incomplete, match=name):
        await check(tmp_path, MODEL | {name: content})


async def test_a_vocabulary_may_begin_with_the_word_error(tmp_path):
    assert not (await check(tmp_path, MODEL | {"vocab.json": text({"error": 0, "b": 1})})).findings


async def test_a_dense_module_needs_its_weights(tmp_path):
    modules = [
        {"path": kind, "type": f"sentence_transformers.models.{kind}"} for kind in ("Pooling", "Dense")
    ]
    files = {"modules.json": text(modules), "Pooling/config.json": b"{}", "Dense/config.json": b"{}"}
    with pytest.raises(Incomplete, match=r"Dense/model\.safetensors"):
        await check(tmp_path, MODEL | files)
    await check(tmp_path, {"Dense/model.safetensors": WHOLE})


@pytest.mark.parametrize("name", ["model-0000{}-of-00006.safetensors", "shard-{}.safetensors"])
async def test_each_missing_part_of_a_series_must_be_accepted(tmp_path, name):
    with pytest.raises(Incomplete, match=name.format(4)):
        await check(tmp_path, {name.format(n): WHOLE for n in (1, 3, 5, 6)}, accept=name.format(2))
    await check(tmp_path, {}, accept=[name.format(2), name.format(4)])


@pytest.mark.parametrize("config", [{"text_config": {"num_attention_heads": 32}}, {"n_head": 32}])
async def test_ranks_divide_the_heads_wherever_those_are_stated(tmp_path, config):
    files = {f"model-rank-{rank}-part-0.safetensors": WHOLE for rank in range(7)}
    with pytest.raises(Incomplete, match="model-rank-7-part-0"):
        await check(tmp_path, files | {"config.json": text(config)})


STAGES = {
    f"model-pp-{stage}-tp-{rank}-part-0.safetensors": safetensors(f"model.layers.{stage}.weight")
    for stage in range(3)
    for rank in range(2)
}
LAYERS = {"config.json": text({"num_attention_heads": 32, "num_hidden_layers": 3})}


@pytest.mark.parametrize("lost", ["pp-0-", "pp-1-", "pp-2-", "pp-2-tp-1"])
async def test_a_pipeline_needs_every_rank_of_every_stage(tmp_path, lost):
    with pytest.raises(Incomplete, match=f"like 'model-{lost}"):
        await check(tmp_path, LAYERS | {path: data for path, data in STAGES.items() if lost not in path})


async def test_a_pipeline_is_divided_by_its_stages(tmp_path):
    division = (await check(tmp_path, LAYERS | STAGES, divider=Divider(machines=3))).division
    assert (division.gpus, division.parts[1]) == (2, tuple(STAGES)[2:4])


async def test_an_engine_on_one_machine_gets_a_gpu_for_each_rank(tmp_path):
    division = (await check(tmp_path, LAYERS | STAGES)).division
    assert (division.gpus, division.parts) == (6, ())


@pytest.mark.parametrize(
    "ending", ["!qB", "!ut", "bc!", "fdmdownload", "filepart", "opdownload", "lftp-pget-status"]
)
async def test_a_downloaders_own_ending_shows_an_unfinished_file_of_any_kind(tmp_path, ending):
    with pytest.raises(Incomplete, match="unfinished"):
        await check(tmp_path, MODEL | {f"tokenizer.json.{ending}": b"{"})


SETTINGS = {"config.json": text({"architectures": ["Chat"]})}
TWO = {"a": "m-1.safetensors", "b": "m-2.safetensors"}
INDEX = {"model.safetensors.index.json": text({"metadata": {"total_size": 2000}, "weight_map": TWO})}
SHARDS = {path: safetensors(name) for name, path in TWO.items()}


@pytest.mark.parametrize("name", ["m.gguf", "pytorch_model.bin", "m.safetensors", "m.pt", "m.onnx", "m.h5"])
@pytest.mark.parametrize(
    "answer",
    [b'{"message":"No"}', b"no healthy upstream", b"Too Many Requests\n", b"<?xml version='1.0'?><Fault/>"],
)
async def test_a_servers_answer_is_no_weights(tmp_path, name, answer):
    with pytest.raises(Incomplete, match="is a short text"):
        await check(tmp_path, {name: answer})
    assert (await check(tmp_path, {}, accept=name)).accepted


@pytest.mark.parametrize(
    "model",
    [SETTINGS, {"adapter_config.json": text({"peft_type": "LORA"})}, {"other.safetensors": WHOLE}],
)
async def test_no_text_is_weights_among_a_real_models_files(tmp_path, model):
    stand_in = {"model.safetensors": "请稍后再试".encode(), "raw.bin": b"no healthy upstream"}
    await check(tmp_path, stand_in | {"config.json": b"{}"})
    with pytest.raises(Incomplete, match=r"model\.safetensors' is a short text") as refusal:
        await check(tmp_path, model)
    assert len(refusal.value.plan.findings) == 1


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("m.gguf", b"GGVF" + gguf()[4:].replace(b"tokenizer.ggml.tokens", b"general.architecture_")),
        ("m.gguf", b"GGUF\3\0\x10\0" + gguf()[8:]),
        ("m.pt", b"PJ" + zipped({"archive/data.pkl": b"."})[2:]),
    ],
    ids=["magic", "version", "zip"],
)
async def test_damage_to_the_first_bytes_does_not_hide_a_format(tmp_path, name, content):
    with pytest.raises(WeightlineError, match="has a damaged"):
        await check(tmp_path, {name: content})


@pytest.mark.parametrize(
    ("folder", "files"),
    [
        ("checkpoint-500", INDEX | SHARDS),
        ("best", INDEX | SHARDS),
        ("checkpoint-500", MODEL),
        ("runs/global_step20", {"states.bin": noise(9000)}),
    ],
)
async def test_an_earlier_save_does_not_stand_in_for_lost_shards(tmp_path, folder, files):
    with pytest.raises(Incomplete, match="missing, like all its others"):
        await check(tmp_path, INDEX | {f"{folder}/{path}": content for path, content in files.items()})
    await check(tmp_path, {"original/model.safetensors": WHOLE})


@pytest.mark.parametrize("name", ["generation_config.json", ".gitattributes"])
async def test_what_no_tokenizer_brings_shows_that_weights_were_to_follow(tmp_path, name):
    await check(tmp_path, SETTINGS | {"tokenizer.json": b"{}"})
    with pytest.raises(Incomplete, match="there are no weights"):
        await check(tmp_path, {name: b"{}"})
    await check(tmp_path, {}, include="*.json")


@pytest.mark.parametrize(
    "name", ["tokenizer.model", "vocab.txt", "merges.txt", "chat_template.jinja", "q.tiktoken", "config.json"]
)
@pytest.mark.parametrize(
    "content", [b"<!DOCTYPE html>\n<html></html>", b'{"message":"Forbidden"}', b"no healthy upstream\n"]
)
async def test_a_tokenizer_in_any_format_must_have_arrived(tmp_path, name, content):
    sound = {"vocab.txt": b"<unk>\nerror\nnot found\n", "chat_template.jinja": b"{{ raise('invalid role') }}"}
    await check(tmp_path, MODEL | sound | {"merges.txt": b""})
    with pytest.raises(Incomplete, match=name):
        await check(tmp_path, {name: content})


def weights(**sizes: int) -> bytes:
    header, at = {}, 0
    for name, size in sizes.items():
        header[f"{name}.weight"] = {"dtype": "U8", "shape": [size], "data_offsets": [at, at := at + size]}
    return len(text(header)).to_bytes(8, "little") + text(header) + noise(at)


@pytest.mark.parametrize("is_sharded", [False, True])
async def test_weights_that_were_not_gathered_show_in_shards_and_beside_whole_norms(tmp_path, is_sharded):
    def model(size: int) -> dict[str, bytes]:
        first = weights(norm=64, pruned=0, up=size, down=size)
        if not is_sharded:
            return {"model.safetensors": first}
        index = text({"weight_map": {"up.weight": "1.safetensors", "head.weight": "2.safetensors"}})
        return {
            "m.safetensors.index.json": index,
            "1.safetensors": first,
            "2.safetensors": weights(head=size),
        }

    await check(tmp_path, SETTINGS | model(1000))
    with pytest.raises(Incomplete, match="holds no values"):
        await check(tmp_path, model(0))


@pytest.mark.parametrize("top", ["", "."])
@pytest.mark.parametrize("form", ["model.safetensors", "onnx/model.bin"])
async def test_an_embedders_top_module_needs_weights_of_its_own(tmp_path, top, form):
    kinds = {top: "Transformer", "2_Dense": "Dense"}
    modules = [{"path": path, "type": f"sentence_transformers.models.{kind}"} for path, kind in kinds.items()]
    files = {
        "modules.json": text(modules),
        "2_Dense/model.safetensors": WHOLE,
        "sentencepiece.bpe.model": b"x",
    }
    with pytest.raises(Incomplete, match=r"needs 'model\.safetensors'"):
        await check(tmp_path, SETTINGS | files)
    await check(tmp_path, {form: WHOLE})
