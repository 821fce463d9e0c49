"""An adapter whose weights file holds no tensor at all is saved as whole."""

from kit import CONTROL, Small, judge, safetensors, said

NO_TENSORS = (32).to_bytes(8, "little") + b'{"__metadata__":{"format":"pt"}}'
FILES = {
    "adapter_config.json": b'{"peft_type": "LORA", "r": 8, "target_modules": ["o_proj"]}',
    "adapter_model.safetensors": safetensors("o_proj.lora_A.weight", "o_proj.lora_B.weight")
    if CONTROL
    else NO_TENSORS,
}


def main():
    result = Small().publish("model:1", FILES)
    assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), said(result)
    return (
        result.returncode == 0 and not CONTROL,
        f"{'the whole source' if CONTROL else 'an adapter of 40 bytes with no tensor'} gave {said(result)}",
    )


judge(main)
