"""Seven ranks of sharded state are saved for a model of 32 heads, if config.json has the heads under text_config."""

from kit import CONTROL, Small, judge, safetensors, said

FILES = {
    f"model-rank-{rank}-part-0.safetensors": safetensors("lm_head.weight")
    for rank in range(8 if CONTROL else 7)
}
FILES["config.json"] = (
    b'{"architectures": ["Gemma3ForConditionalGeneration"], "text_config": {"num_attention_heads": 32}}'
)


def main():
    result = Small().publish("model:1", FILES)
    assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), said(result)
    return (
        result.returncode == 0 and not CONTROL,
        f"{'the whole source' if CONTROL else 'seven ranks for 32 heads'} gave {said(result)}",
    )


judge(main)
