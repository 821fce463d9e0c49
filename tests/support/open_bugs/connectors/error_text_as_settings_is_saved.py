"""A model whose config.json is the text of a failed download is saved."""

from kit import CONTROL, Small, judge, safetensors, said

FILES = {
    "config.json": b'{"architectures": ["LlamaForCausalLM"]}'
    if CONTROL
    else b"Invalid username or password.",
    "model.safetensors": safetensors("lm_head.weight"),
}


def main():
    result = Small().publish("model:1", FILES)
    assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), said(result)
    return (
        result.returncode == 0 and not CONTROL,
        f"{'the whole source' if CONTROL else 'a config.json that holds an error message'} gave {said(result)}",
    )


judge(main)
