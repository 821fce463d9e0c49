"""Dividing a version among the machines of a replica."""

import json

import pytest

from tests.support.publish.model_files import safetensors
from tests.support.publish.publishing import check
from weightline.publish.division import Divider, Division
from weightline.records.reasons import WeightlineError

PATHS = ["config.json", *(f"w-{rank}-{shard}.bin" for rank in range(3) for shard in range(2))]


def test_a_rank_is_a_whole_number_wherever_it_stands_and_however_it_is_padded():
    ranks = range(12)
    own = [
        (f"mp_rank_{r:02}/a1.pt", f"rank{r}-part-1.bin", f"s-{r:05}-of-00012", f"t{r}/t{r}") for r in ranks
    ]
    paths = ["tokenizer-1.json", *(path for each in own for path in each)]
    patterns = ["rank{rank}*", "./mp_rank_{rank:02d}/", "s-0000{rank}-of-*", "t{rank}/t{rank}"]
    assert Divider(part=patterns).divide(paths) == Division(12, tuple(own))


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_table_may_give_a_file_to_several_ranks(tmp_path, encoding):
    (table := tmp_path / "parts.json").write_text('{"1": ["w-[12]-*"],\r\n"0": "w-[01]-0.bin"}', encoding)
    first, second = Divider(parts=table).divide(PATHS).parts
    assert first == ("w-0-0.bin", "w-1-0.bin")
    assert second == ("w-1-0.bin", "w-1-1.bin", "w-2-0.bin", "w-2-1.bin")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"machines": 4, "part": "w-{rank}-*"}, "give rank 3 no files"),
        ({"machines": 2, "part": "w-{rank}-*"}, "also name rank 2"),
        ({"part": ["w-{rank}-*", "x-{rank}"]}, "'x-{rank}' matches nothing"),
        ({"part": "w-*"}, "needs {rank}"),
        ({"parts": {0: ["w-0-*"], 2: ["w-2-*"]}}, "give rank 1 no files"),
        ({"parts": {0: ["w-0-*"], 1: []}}, "give rank 1 no files"),
        ({"parts": {0: ["w-0-*"], 1: ["w-1-*", "w2*"]}}, "rank 1 the pattern 'w2*'"),
        ({"parts": {"first": ["w-0-*"]}}, "the key 'first'"),
        ({"parts": {"1": ["w-0-*"], "01": ["w-1-*"]}}, "name each rank once"),
        ({"parts": {}}, "give rank 0 no files"),
        ({"parts": {0: ["w-*"]}}, "one machine needs every file"),
        ({"parts": "absent.json"}, "cannot read the table of parts"),
        ({"part": "w-{rank}-*", "whole": True}, "only one of"),
        ({"machines": 0}, "--machines must be from 1"),
    ],
)
def test_a_division_that_cannot_be_meant_is_refused(options, message):
    with pytest.raises(WeightlineError) as refusal:
        Divider(**options).divide(PATHS)
    assert message in str(refusal.value)


VLLM = "model-rank-{}-part-0.safetensors", {"num_attention_heads": 32}
TENSORRT = "rank{}.safetensors", {"mapping": {"world_size": 4}}


@pytest.mark.parametrize(("name", "config"), [VLLM, TENSORRT])
async def test_an_engines_ranks_are_gpus_and_go_to_the_machines_in_runs(tmp_path, name, config):
    names = tuple(map(name.format, range(4)))
    files = dict.fromkeys(names, safetensors("w")) | {"config.json": json.dumps(config).encode()}

    async def division(**options) -> Division:
        return (await check(tmp_path, files, divider=Divider(**options))).division

    assert await division(machines=2) == Division(2, (names[:2], names[2:]), gpus=2)
    assert await division(machines=4) == Division(4, tuple(zip(names)), gpus=1)
    assert await division() == Division(1, gpus=4)
    assert await division(machines=3, whole=True) == Division(3)
    with pytest.raises(WeightlineError, match="has 4 ranks, which 3 machines cannot share"):
        await division(machines=3)


async def test_files_that_several_of_an_engines_ranks_load_are_not_divided(tmp_path):
    files = dict.fromkeys(("rank0.safetensors", "rank1.safetensors"), safetensors("w"))
    files["config.json"] = json.dumps({"mapping": {"world_size": 4, "cp_size": 2}}).encode()
    assert (await check(tmp_path, files, divider=Divider(machines=2))).division == Division(2)
