"""Makes tiny models and adapters in a folder. It runs under vLLM's own Python: tiny.py FOLDER"""

import json
import os
import shutil
import sys
from pathlib import Path

WIDTH, WORDS, RANK = 128, 320, 8
PLAIN = "llama", "qwen3", "gemma2", "gpt2", "phi3"
LAYERS = "model.layers.0"
OUTPUT = {f"{LAYERS}.self_attn.o_proj": (WIDTH, WIDTH)}
ADAPTERS = {
    "whole": OUTPUT
    | {
        f"{LAYERS}.self_attn.q_proj": (WIDTH, WIDTH),
        f"{LAYERS}.self_attn.v_proj": (WIDTH, WIDTH // 2),
        f"{LAYERS}.mlp.up_proj": (WIDTH, 2 * WIDTH),
        f"{LAYERS}.mlp.down_proj": (2 * WIDTH, WIDTH),
        "model.embed_tokens": (WORDS, WIDTH),
        "lm_head": (WIDTH, WORDS),
    },
    "stray": OUTPUT | {"model.language_model.layers.1.self_attn.o_proj": (WIDTH, WIDTH)},
    "narrow": dict.fromkeys(OUTPUT, (WIDTH // 2, WIDTH // 2)),
    "wide": dict.fromkeys(OUTPUT, (2 * WIDTH, 2 * WIDTH)),
    "retrained": {"model.embed_tokens": (WORDS, WIDTH)},
}
"""The inputs and outputs of each one's modules."""


def _model(folder: str, seed: int, kind: str, **more: object) -> None:
    torch.manual_seed(seed)
    sizes = {"vocab_size": WORDS, "hidden_size": WIDTH, "intermediate_size": 2 * WIDTH, "head_dim": 64}
    sizes |= {"num_hidden_layers": 2, "num_attention_heads": 2, "max_position_embeddings": 256}
    sizes |= {"bos_token_id": 1, "eos_token_id": 2, "pad_token_id": 0, "initializer_range": 0.2}
    sizes |= {} if kind in ("gpt2", "bert") else {"num_key_value_heads": 1}
    maker = transformers.AutoModel if kind == "bert" else transformers.AutoModelForCausalLM
    maker = transformers.AutoModelForSequenceClassification if "num_labels" in more else maker
    made = maker.from_config(transformers.AutoConfig.for_model(kind, **sizes, **more))
    if kind == "gemma2":  # It scales its tied embeddings up, and would only repeat the last word.
        made.get_input_embeddings().weight.data /= 20
    made.bfloat16().save_pretrained(folder)
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({f"w{n}": n for n in range(WORDS)}, "w0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    transformers.PreTrainedTokenizerFast(tokenizer_object=words, unk_token="w0").save_pretrained(folder)


def _embedder(folder: str, seed: int, dense_seed: int) -> None:
    _model(folder, seed, "bert")
    kinds = {"": "Transformer", "1_Pooling": "Pooling", "2_Dense": "Dense"}
    for name, content in {
        "modules.json": [{"path": x, "type": f"sentence_transformers.models.{kinds[x]}"} for x in kinds],
        "1_Pooling/config.json": {"word_embedding_dimension": WIDTH, "pooling_mode_mean_tokens": True},
        "2_Dense/config.json": {"in_features": WIDTH, "out_features": WIDTH, "bias": False},
    }.items():
        Path(folder, name).parent.mkdir(exist_ok=True)
        Path(folder, name).write_text(json.dumps(content))
    torch.manual_seed(dense_seed)
    save_file({"linear.weight": torch.randn(WIDTH, WIDTH)}, f"{folder}/2_Dense/model.safetensors")


def _adapter(name: str) -> None:
    tensors = {}
    for module, (inputs, outputs) in ADAPTERS[name].items():
        prefix, half = f"base_model.model.{module}.", "lora_{}.weight"
        if "embed" in module:
            base = load_file(f"llama-{1 + (name == 'retrained')}/model.safetensors")
            tensors[prefix + "base_layer.weight"], half = base[f"{module}.weight"], "lora_embedding_{}"
        tensors[prefix + half.format("A")] = torch.randn(RANK, inputs).bfloat16()
        tensors[prefix + half.format("B")] = torch.randn(outputs, RANK).bfloat16()
    (folder := Path(f"{name}-1")).mkdir()
    save_file(tensors, folder / "adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": RANK, "lora_alpha": RANK, "target_modules": [*ADAPTERS[name]]}
    (folder / "adapter_config.json").write_text(json.dumps(config))


def _adapter_with_a_head(name: str, value: float) -> None:
    folder = shutil.copytree("narrow-1", Path(f"{name}-1"))
    tensors = {"base_model.model.score.weight": torch.full((2, WIDTH), value)}
    for half, shape in ("A", (RANK, WIDTH)), ("B", (WIDTH, RANK)):
        tensors |= {f"base_model.model.{module}.lora_{half}.weight": torch.randn(shape) for module in OUTPUT}
    save_file(tensors, folder / "adapter_model.safetensors")
    config = json.loads((folder / "adapter_config.json").read_text()) | {"modules_to_save": ["score"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))


if __name__ == "__main__":
    import tokenizers
    import torch
    import transformers
    from safetensors.torch import load_file, save_file

    os.chdir(sys.argv[1])
    for tag in (1, 2):
        for each in (*PLAIN, "mixtral"):
            _model(f"{each}-{tag}", tag, each)
    for tag in (1, 2, 3):
        _embedder(f"embedder-{tag}", tag, dense_seed=tag // 3)
        _model(f"tied-{tag}", tag, "llama", tie_word_embeddings=True)
        file = f"tied-{tag}/model.safetensors"
        weights = {key: tensor.clone() for key, tensor in load_file(file).items()}
        weights["lm_head.weight"] = weights["model.embed_tokens.weight"].roll(tag // 3, 0).clone()
        save_file(weights, file, {"format": "pt"})
    for each in ADAPTERS:
        _adapter(each)
    shutil.copytree("retrained-1", "pickled-1", ignore=shutil.ignore_patterns("*.safetensors"))
    torch.save(load_file("retrained-1/adapter_model.safetensors"), "pickled-1/adapter_model.bin")
    _model("classifier-1", 1, "llama", num_labels=2)
    _adapter_with_a_head("headed", 0.5)
    _adapter_with_a_head("diverged", torch.nan)
