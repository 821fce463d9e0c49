"""A trainer's output folder has the final model's index but none of its shards, and an earlier checkpoint-500/.
--control has no such checkpoint."""

from kit import CONTROL, Lab, run, safetensors, said, write

SHARD = "model-0000{}-of-00002.safetensors".format
DESCRIPTION = {
    "config.json": {"architectures": ["LlamaForCausalLM"]},
    "tokenizer.json": {"version": "1.0"},
    "model.safetensors.index.json": {
        "metadata": {"total_size": 8192},
        "weight_map": {"a": SHARD(1), "b": SHARD(2)},
    },
}


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        source = write(lab.root / "output", DESCRIPTION)
        if not CONTROL:
            write(
                source / "checkpoint-500",
                DESCRIPTION | {SHARD(1): safetensors("a"), SHARD(2): safetensors("b")},
            )
        result = lab.w("publish", "m:1", source)
        assert result.returncode == 0 or "bad_source" in result.stderr, said(result)
        return result.returncode == 0, f"every shard that the index names is missing; {said(result)}"


run(main)
