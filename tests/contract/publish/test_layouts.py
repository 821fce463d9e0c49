"""A model is refused if its layout calls for a file that it lacks, and only then."""

import fnmatch
import json
import os
import pickle
import sys
import time
import types
from contextlib import nullcontext

import pytest

from tests.support.origin.stand_in import noise, write_folder
from tests.support.publish.model_files import (
    external,
    field,
    gguf,
    hdf5,
    index,
    onnx,
    pipeline,
    safetensors,
    tensors,
    torch_zip,
)
from tests.support.publish.publishing import check, paths
from weightline.publish.plan import Incomplete
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize("missing", range(3))
async def test_a_missing_shard_of_keras_is_refused(tmp_path, missing):
    shards = [f"model_0000{number}.weights.h5" for number in range(3)]
    index = json.dumps({"weight_map": {"/layers/a/vars": shards[0], "/layers/b/vars": shards[1:]}})
    await check(tmp_path, {"model.weights.json": index.encode()} | dict.fromkeys(shards, hdf5()))
    (tmp_path / shards[missing]).unlink()
    with pytest.raises(WeightlineError, match=f"names the shard '{shards[missing]}', which is missing"):
        await check(tmp_path, {})


def sharded(numbers: list[int], named: int | None) -> dict[str, bytes]:
    """Keras' files, with an index of the first few shards. An index of none is empty."""
    shards = [f"model_{number:05}.weights.h5" for number in numbers]
    files = {f"sub/{shard}": hdf5() for shard in shards}
    if named is not None:
        index = json.dumps({"weight_map": {"/layers/a/vars": shards[:named]}})
        files["sub/model.weights.json"] = index.encode() if named else b""
    return files


@pytest.mark.parametrize(("numbers", "named"), [([0, 1, 2], 2), ([0, 1], 0), ([0], None)])
async def test_an_interrupted_sharded_save_of_keras_is_refused(tmp_path, numbers, named):
    with pytest.raises(WeightlineError, match=f"model_0000{named or 0}.weights.h5' is n.*--allow-incomplete"):
        await check(tmp_path, sharded(numbers, named))
    await check(tmp_path, {}, allow_incomplete=True)


@pytest.mark.parametrize(
    ("numbers", "named"), [([0], 1), ([0, 1, 2], 3), ([0, 1, 50], 2), ([1], None), ([0, 1, 2], None)]
)
async def test_finished_shards_and_numbered_checkpoints_of_keras_pass(tmp_path, numbers, named):
    await check(tmp_path, sharded(numbers, named))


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
    beside = {"variables/variables.index": b"synthetic"} if pattern.startswith("variables") else {}
    await check(tmp_path / "whole", beside | dict.fromkeys(names, b"synthetic"))
    for number, lost in enumerate(names):
        files = beside | {name: b"synthetic" for name in names if name != lost}
        with pytest.raises(WeightlineError, match=r"which is missing.*--allow-incomplete"):
            await check(tmp_path / str(number), files)
        await check(tmp_path / str(number), files, allow_incomplete=True)


NESTED = field(1, field(5, field(6, field(5, external(location="data/w")))))


@pytest.mark.parametrize(
    ("files", "lost"),
    [
        ({f"consolidated.0{n}.pth": b"x" for n in range(2)}, "consolidated.00.pth"),
        ({f"mp_rank_0{n}/model.pt": b"x" for n in range(3)}, "mp_rank_01/model.pt"),
        ({f"model-rank-00{n}.tensors": b"x" for n in range(3)}, "model-rank-001.tensors"),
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


async def test_numbers_that_are_no_gap(tmp_path):
    names = ["epoch-1.pt", "epoch-3.pt", "shard-2.bin", "page-7-of-2.txt", "a-1-of-3.bin", "a-3-of-3.bin"]
    names += ["rank8/adapter.pt", "rank64/adapter.pt", "figure-1-of-3.png"]
    files = dict.fromkeys(names, b"x") | {"a.bin.index.json": index(a="a-1-of-3.bin", b="a-3-of-3.bin")}
    await check(tmp_path, files | {"search.index.json": json.dumps([1]).encode()})


@pytest.mark.parametrize("name", ["mp_rank_0{}_model_states.pt", "__{}_0.distcp", "model-rank-{}-part-0.bin"])
@pytest.mark.parametrize("ranks", [(1,), (1, 2, 3)])
async def test_ranks_begin_at_zero(origin, tmp_path, name, ranks):
    source = write_folder(tmp_path / "m", {name.format(rank): b"x" for rank in ranks} | {".metadata": b"x"})
    with pytest.raises(WeightlineError, match=f"{name.format(0)}', which is missing"):
        await paths(origin, source)


@pytest.mark.parametrize("names", ["rank2/a.pt rank4/a.pt", "rank1.pt rank2.pt rank4.pt", "best_fold2of5.pt"])
async def test_ranks_of_adapters_and_folds_are_no_parts(origin, tmp_path, names):
    assert (
        await paths(origin, write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))) == names.split()
    )


async def test_plain_ranks_of_processes_begin_at_zero_too(origin, tmp_path):
    with pytest.raises(WeightlineError, match=r"'rank0\.pt', which is missing"):
        await paths(origin, write_folder(tmp_path / "m", {f"rank{n}.pt": b"x" for n in (1, 2, 3)}))


@pytest.mark.parametrize(
    ("names", "options"),
    [
        ("sft-3epoch-1-of-2.bin", {}),
        ("esmfold-00001-of-00002.bin", {}),
        ("sft-epoch-00001-of-00002.bin", {}),
        ("vae/model.safetensors unet/.tmpAb12Cd", {"include": ["*.safetensors"]}),
    ],
)
async def test_no_exception_covers_missing_weights(origin, tmp_path, names, options):
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), safetensors("a")))
    with pytest.raises(WeightlineError, match="--allow-incomplete"):
        await paths(origin, source, **options)


@pytest.mark.parametrize(
    "names",
    [
        ".metadata __0_0.distcp __1_0.distcp __1_1.distcp",
        "pp_rank_00/t0.pt pp_rank_01/t0.pt pp_rank_01/t1.pt",
        "m.bin .m.bin.sha256",
        "m.bin optimizer.pt.tmp",
    ],
)
async def test_what_only_looks_like_a_gap_passes(origin, tmp_path, names):
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    os.utime(f"{source}/{names.split()[-1]}", (0, time.time() + 60))
    assert await paths(origin, source, exclude=["*.tmp"])


@pytest.mark.parametrize(
    ("names", "lack"),
    [
        ("__0_0.distcp __1_0.distcp .metadata", None),
        ("0_0.distcp 0.metadata", None),
        ("__0_0.distcp __1_0.distcp __0.metadata __1.metadata", None),
        ("__0_0.distcp __1_0.distcp __0.metadata", "'__1_0.distcp' cannot be loaded without '.metadata'"),
        ("a/__0_0.distcp a/.metadata b/__0_0.distcp", "without 'b/.metadata', which is missing"),
    ],
)
async def test_each_part_of_a_distributed_checkpoint_needs_metadata(tmp_path, names, lack):
    with pytest.raises(WeightlineError, match=lack) if lack else nullcontext():
        await check(tmp_path, dict.fromkeys(names.split(), b"x"))
    await check(tmp_path, {}, allow_incomplete=True)


async def test_metadata_that_is_empty_or_left_out_does_not_count(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"__0_0.distcp": tensors(), ".metadata": b""})
    with pytest.raises(WeightlineError, match=r"'\.metadata', which is empty"):
        await paths(origin, source)
    with pytest.raises(WeightlineError, match=r"'\.metadata', which the patterns leave out"):
        await paths(origin, source, include=["*.distcp"])


def split_gguf(names: str) -> dict[str, bytes]:
    """Each is NAME=NUMBER, of a model in two parts."""
    pairs = (word.split("=") for word in names.split())
    return {name: gguf(split_no=int(number), split_count=2) for name, number in pairs}


@pytest.mark.parametrize(
    "names",
    [
        "q4/a.gguf=0 q4/b.gguf=1 q8/a.gguf=0",
        "q4/a.gguf=0 q8/b.gguf=1",
        "q4-a.gguf=0 q4-b.gguf=1 q8-a.gguf=0",
        "q4.1.gguf=0 q8.2.gguf=1",
        "q4_0.0.gguf=0 q4_1.1.gguf=1",
    ],
)
async def test_a_part_of_one_split_model_does_not_complete_another(tmp_path, names):
    with pytest.raises(WeightlineError, match=r"is one of 2 parts, and part \d is missing"):
        await check(tmp_path, split_gguf(names))


@pytest.mark.parametrize(
    "names",
    [
        "q4-a.gguf=0 q4-b.gguf=1 q8-a.gguf=0 q8-b.gguf=1",
        "q2-1.gguf=0 q2-2.gguf=1 q1-1.gguf=0 q1-2.gguf=1",
        "m-1-q2_1.gguf=0 m-2-q2_1.gguf=1",
        "1/m.gguf=0 2/m.gguf=1",
        "v1-head.gguf=0 v1-tail.gguf=1",
        "m-00001-of-00002.gguf=0 m-00002-of-00002.gguf=1",
    ],
)
async def test_whole_sets_of_parts_pass(tmp_path, names):
    await check(tmp_path, split_gguf(names))


async def test_a_gap_among_parts_in_several_folders_can_be_allowed(tmp_path):
    files = {f"part{number + 1}/m.gguf": gguf(split_no=number, split_count=3) for number in range(2)}
    await check(tmp_path, files, allow_incomplete=True)
    with pytest.raises(WeightlineError, match="part 3 is missing"):
        await check(tmp_path, files)


@pytest.fixture
def checkpoint(monkeypatch) -> dict[str, bytes]:
    """As `torch.distributed.checkpoint.save` writes it, with two tensors for each of two ranks."""
    for name in ("torch", "torch.distributed", "torch.distributed.checkpoint"):
        monkeypatch.setitem(sys.modules, name, module := types.ModuleType(name))
    module._StorageInfo = type("_StorageInfo", (), {"__module__": module.__name__})
    size, places = len(torch_zip()), {}
    for rank, number in ((0, 0), (0, 1), (1, 0), (1, 1)):
        place = places[rank, number] = module._StorageInfo()
        vars(place).update(relative_path=f"__{rank}_0.distcp", offset=number * size, length=size)
    data = dict.fromkeys(("__0_0.distcp", "__1_0.distcp"), torch_zip() * 2)
    return data | {".metadata": pickle.dumps({"storage_data": places})}


async def test_a_distributed_checkpoint_must_have_all_that_its_metadata_lists(tmp_path, checkpoint):
    await check(tmp_path, checkpoint)
    with pytest.raises(WeightlineError, match=r"'__1_0\.distcp' is cut short"):
        await check(tmp_path, {"__1_0.distcp": torch_zip()}, allow_incomplete=True)
    (tmp_path / "__1_0.distcp").unlink()
    with pytest.raises(WeightlineError, match=r"'__1_0\.distcp', which is missing"):
        await check(tmp_path, {})
    with pytest.raises(WeightlineError, match=r"'\.metadata' is cut short"):
        await check(tmp_path, checkpoint | {".metadata": checkpoint[".metadata"][:-20]})


async def test_patterns_may_leave_a_distributed_checkpoint_out(origin, tmp_path, checkpoint):
    source = write_folder(tmp_path / "m", checkpoint | {"m.gguf": gguf()})
    assert await paths(origin, source, exclude=["*.distcp"]) == [".metadata", "m.gguf"]


HASH = "cecvlmzu5szfhdtccvavnhbe3of63hnniwbn2azrulshvlpxwf3u"


@pytest.mark.parametrize(
    ("name", "gaps"), [(f"{HASH}.main.cpp", 0), (f"{HASH}-2-of-3.bin", 2), ("model.gguf.part2of3", 2)]
)
async def test_only_a_count_outside_a_hash_is_a_count_of_parts(tmp_path, name, gaps):
    assert len((await check(tmp_path, {name: b"x"}, allow_incomplete=True)).accepted) == gaps


def as_json(**fields: object) -> bytes:
    return json.dumps(fields).encode()


def named(names: str) -> dict[str, bytes]:
    return {name: safetensors("a") if name.endswith("safetensors") else b"{}" for name in names.split()}


TWO = {"mapping": {"world_size": 2}, "rope_scale": float("inf")}
OLD_INDEX = {
    "model.safetensors.index.json": as_json(
        metadata={"total_size": 4000}, weight_map={"a": "1.safetensors", "b": "2.safetensors"}
    )
}
STATE = {
    f"model-rank-{rank}-part-{part}.safetensors": safetensors("ab"[part])
    for rank in (0, 1)
    for part in (0, 1)
}
COMMITTED = {
    "p/_CHECKPOINT_METADATA": as_json(commit_timestamp_nsecs=1),
    "p/_METADATA": as_json(use_ocdbt=True),
}
PIPELINE = {"model_index.json": pipeline("unet", "vae", "scheduler", "safety_checker")} | named(
    "unet/config.json unet/w.dat vae/config.json vae/w.dat scheduler/scheduler_config.json unused/config.json"
)
STAGES = named("shard-00001-model-00001-of-00002.safetensors shard-00002-model-00002-of-00002.safetensors")
ADAPTERS = {f"rank{rank}/adapter_config.json": as_json(peft_type="LORA") for rank in (1, 2, 3)}
ADAPTERS |= {f"rank{rank}/adapter_model.safetensors": safetensors("a") for rank in (1, 2, 3)}


@pytest.mark.parametrize(
    ("layout", "files", "needed"),
    [
        (
            "TensorRT-LLM",
            {"config.json": as_json(pretrained_config=TWO)} | named("rank0.engine rank1.engine"),
            "rank*",
        ),
        (
            "TensorRT-LLM",
            {"config.json": as_json(**TWO)} | named("rank0.safetensors rank1.safetensors"),
            "rank*",
        ),
        (
            "TensorRT-LLM",
            {"config.json": as_json(builder_config={"tensor_parallel": 2})}
            | named("m_rank0.engine m_rank1.engine"),
            "m_*",
        ),
        ("vLLM sharded state", STATE | OLD_INDEX, "model-rank-*"),
        ("Orbax", COMMITTED | named("p/manifest.ocdbt p/d/0"), "*.ocdbt"),
        ("diffusers pipeline", PIPELINE, "*.dat"),
        ("diffusers pipeline", PIPELINE, "scheduler/*"),
        ("PEFT adapter", ADAPTERS, "*.safetensors"),
        ("series with a total", STAGES, "shard-*"),
        ("series with a total", named("model_world_size_2_rank_0.pt model_world_size_2_rank_1.pt"), "*.pt"),
        ("model", {"config.json": as_json(architectures=["Chat"])} | named("model.safetensors"), "model.*"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_a_layout_is_whole_only_with_each_file_that_it_calls_for(tmp_path, layout, files, needed):
    assert layout in [verdict.layout for verdict in (await check(tmp_path / "whole", files)).layouts]
    losses = fnmatch.filter(files, needed)
    assert losses
    for number, lost in enumerate(losses):
        with pytest.raises(Incomplete) as refusal:
            await check(tmp_path / str(number), {path: data for path, data in files.items() if path != lost})
        meant = [finding.lacks or finding.path for finding in refusal.value.plan.findings]
        await check(tmp_path / str(number), {}, accept=meant)


async def test_readers_know_the_files_of_each_rank(tmp_path):
    config = as_json(pretrained_config=TWO, build_config={"plugin_config": {"manage_weights": True}})
    ranks = tuple((f"trt/rank{n}.engine", f"trt/rank{n}_managed_weights.safetensors") for n in (0, 1))
    plan = await check(tmp_path, STATE | {"trt/config.json": config} | named(" ".join(ranks[0] + ranks[1])))
    assert {verdict.layout: verdict.ranks for verdict in plan.layouts} == {
        "TensorRT-LLM": ranks,
        "vLLM sharded state": (tuple(STATE)[:2], tuple(STATE)[2:]),
    }


@pytest.mark.parametrize(
    "files",
    [
        named("100.orbax-checkpoint-tmp/default/d/0"),
        named("d/0") | {"_CHECKPOINT_METADATA": as_json(commit_timestamp_nsecs=None)},
        named("p/d/0") | {"p/_CHECKPOINT_METADATA": b""},
    ],
)
async def test_a_checkpoint_that_orbax_has_not_committed_is_refused(tmp_path, files):
    with pytest.raises(Incomplete, match="save of Orbax's did not finish"):
        await check(tmp_path, files)


@pytest.mark.parametrize(
    ("other", "size", "passes"),
    [
        ("model.safetensors", 4000, True),
        ("q4.gguf", 1000, True),
        ("h100/rank0.engine", 2000, True),
        ("head.safetensors", 100, False),
        ("vision/model.safetensors", 600, False),
        ("optimizer.pt", 8000, False),
    ],
)
async def test_an_index_of_absent_weights_passes_only_beside_others_of_their_size(
    tmp_path, other, size, passes
):
    with nullcontext() if passes else pytest.raises(Incomplete, match="missing, like all its others"):
        await check(tmp_path, OLD_INDEX | {other: b"x" * size})


async def test_settings_may_be_published_without_weights_on_purpose(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"config.json": as_json(architectures=["Chat"])})
    assert await paths(origin, f"{source}/config.json") == await paths(origin, source, include="*.json")
    await check(tmp_path / "m", named("tokenizer.json"))


@pytest.mark.parametrize(
    "text", [as_json(**TWO)[:15], as_json(**TWO)[:-1] + b",}", b"// mine\n" + as_json(**TWO)]
)
async def test_damaged_settings_hide_no_layout(tmp_path, text):
    with pytest.raises(Incomplete, match=r"'config\.json' is cut short"):
        await check(tmp_path, {"config.json": text} | named("rank0.engine"))


async def test_adapters_in_single_files_are_no_ranks_of_processes(tmp_path):
    await check(tmp_path, {f"rank{n}.safetensors": safetensors("q.lora_A.weight") for n in (1, 2, 3)})


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("config.json", b""),
        ("config.json", bytes(700)),
        ("config.json", b"<!DOCTYPE html><html>"),
        ("config.json", b'{"version": "1", "pretrained_config": {"plugins": {}, "dt'),
        ("tokenizer_config.json", b'{"added": {"0": {}}'),
        ("tokenizer.json", b'{"model": {"vocab": {"}": 0, "}}": 1, "a'),
        ("tokenizer.json", b""),
    ],
    ids=lambda value: repr(value[:20]),
)
async def test_settings_that_did_not_arrive_whole_are_refused(tmp_path, name, text):
    with pytest.raises(Incomplete, match=f"{name}' is cut short"):
        await check(tmp_path, {name: text} | named("model.safetensors"))
    await check(tmp_path, {}, accept=name)


@pytest.mark.parametrize("text", [noise(700), b'{\n  // mine\n  "a": {"b": 1},\n}\n', b"[]"], ids=len)
async def test_other_programs_settings_pass(tmp_path, text):
    await check(tmp_path, {"config.json": text, "tokenizer.json": text} | named("model.safetensors"))


@pytest.mark.parametrize("other", ["qwen.tiktoken", "runs/events.out.1", "checkpoint-5/adapter_model.bin"])
async def test_nothing_else_stands_in_for_an_adapters_weights(tmp_path, other):
    with pytest.raises(Incomplete, match="needs its weights"):
        await check(tmp_path, {"adapter_config.json": as_json(peft_type="LORA"), other: b"x"})


HEAD = safetensors("base_model.model.score.weight")


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("value_head.safetensors", HEAD),
        ("non_trainables.pt", torch_zip()),
        ("adapter_model.safetensors", HEAD),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_an_extra_head_is_no_adapter(tmp_path, name, content):
    with pytest.raises(Incomplete, match=r"needs its weights|no low-rank weights"):
        await check(tmp_path, {"adapter_config.json": as_json(peft_type="LORA"), name: content})
    await check(tmp_path, {"adapter_model.safetensors": safetensors("q.lora_A.weight", "score.weight")})


@pytest.mark.parametrize(
    ("name", "tensor"),
    [("mine.safetensors", "q.lora_A.weight"), ("model.safetensors", "q.weight")],
)
async def test_an_adapter_may_be_renamed_or_merged(tmp_path, name, tensor):
    await check(tmp_path, {"adapter_config.json": as_json(peft_type="LORA"), name: safetensors(tensor)})


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("tokenizer_config.json", b'{"model_max_length": 8,\n}'),
        ("generation_config.json", b'{"eos_token_id": [1, 2,]}'),
        ("special_tokens_map.json", b"{'eos_token': 'x'}"),
        ("tokenizer.json", b'{"added_tokens": [],}'),
        ("config.json", b'{"model_type": "llama",}'),
        ("vocab.json", b"{" + b'"a": 1, ' * 200 + b"}"),
        ("vocab.json", rb'{"!": 0, "\"": 1, "\\": 2, ' + b'"a": 1, ' * 200 + b"}"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_settings_that_pythons_json_rejects_are_refused(tmp_path, name, text):
    with pytest.raises(Incomplete, match=f"{name}' is cut short, or is not valid JSON"):
        await check(tmp_path, {name: text} | named("model.safetensors"))
    await check(tmp_path, {name: b'{"model_type": "llama", "limit": Infinity}'})


async def test_a_single_file_stands_in_for_a_pipelines_parts_unless_it_is_an_adapter(tmp_path):
    files = {path: data for path, data in PIPELINE.items() if not path.endswith(".dat")}
    with pytest.raises(Incomplete, match="whose weights are missing"):
        await check(tmp_path, files | {"example.safetensors": safetensors("q.lora_up.weight")})
    await check(tmp_path, named("whole.safetensors"))


@pytest.mark.parametrize(("heads", "ranks"), [(32, 4), (64, 8), (24, 6)])
async def test_the_ranks_of_vllm_divide_the_models_heads(tmp_path, heads, ranks):
    names = [f"model-rank-{rank}-part-0.safetensors" for rank in range(ranks)]
    await check(tmp_path, {"config.json": as_json(num_attention_heads=heads)} | named(" ".join(names)))
    (tmp_path / names[-1]).unlink()
    with pytest.raises(Incomplete, match=f"{names[-1]}', which is missing"):
        await check(tmp_path, {})


async def test_an_engine_that_was_only_allocated_is_refused(tmp_path):
    files = {"config.json": as_json(pretrained_config=TWO), "rank0.engine": b"x", "rank1.engine": bytes(9000)}
    with pytest.raises(WeightlineError, match=r"'rank1\.engine' has only zeros"):
        await check(tmp_path, files)


async def test_settings_of_tensorrt_may_lie_beside_another_whole_layout(tmp_path):
    with pytest.raises(Incomplete, match="states 2 ranks"):
        await check(tmp_path, {"config.json": as_json(**TWO), "tune.safetensors": safetensors("lora_A")})
    assert not any(verdict.ranks for verdict in (await check(tmp_path, named("model.safetensors"))).layouts)


async def test_two_of_four_alone_is_a_kind_of_sparsity(tmp_path):
    await check(tmp_path / "sparse", {"Llama-8B-2of4.Q4_K_M.gguf": gguf(), "2of4_recipe.yaml": b"a: 1"})
    for number, names in enumerate(("m-1of4.bin m-2of4.bin", "m.gguf.part2of4", "m-2-of-4.bin")):
        with pytest.raises(Incomplete, match="is missing"):
            await check(tmp_path / str(number), named(names))
