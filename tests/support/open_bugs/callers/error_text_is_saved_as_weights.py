"""`curl -o` has saved a gateway's refusal as model.gguf, or as pytorch_model.bin. --control has an HTML page instead."""

from kit import CONTROL, Lab, run, said, write

TEXTS = {"model.gguf": b'{"message":"Forbidden"}', "pytorch_model.bin": b"no healthy upstream"}


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        saved = []
        for tag, (name, text) in enumerate(TEXTS.items()):
            files = {"config.json": {"architectures": ["LlamaForCausalLM"]}, name: b"<html>" * CONTROL + text}
            result = lab.w("publish", f"m:{tag}", write(lab.root / f"source{tag}", files))
            assert result.returncode == 0 or "bad_source" in result.stderr, said(result)
            saved += [(name, text)] * (result.returncode == 0)
        return bool(saved), f"saved as a model's only weights: {saved}"


run(main)
