"""A model whose tokenizer, vocab.json, is cut short is saved."""

from kit import CONTROL, Small, judge, safetensors, said

VOCABULARY = ("{%s}" % ", ".join(f'"w{n}": {n}' for n in range(5000))).encode()
FILES = {
    "config.json": b'{"architectures": ["OPTForCausalLM"]}',
    "tokenizer_config.json": b'{"tokenizer_class": "GPT2Tokenizer"}',
    "merges.txt": b"#version: 0.2\n",
    "vocab.json": VOCABULARY if CONTROL else VOCABULARY[:32768],
    "model.safetensors": safetensors("lm_head.weight"),
}


def main():
    result = Small().publish("model:1", FILES)
    assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), said(result)
    return (
        result.returncode == 0 and not CONTROL,
        f"{'the whole source' if CONTROL else 'a vocab.json cut at 32 KiB'} gave {said(result)}",
    )


judge(main)
