"""The shipped vLLM runtime with the settings that a CPU needs, a small model, and a client for it."""

import json
import shutil
import subprocess
import tomllib
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import huggingface_hub

from tests.support.paths import REPOSITORY
from tests.support.vllm.install import FOLDER

SHIPPED = REPOSITORY / "deploy/runtimes.toml"
MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
PROMPT = "The capital of France is"
_MAKE_ADAPTER = """
import sys, torch, safetensors.torch
torch.manual_seed(int(sys.argv[2]))
shapes = {"lora_A": (int(sys.argv[3]), 576), "lora_B": (576, int(sys.argv[3]))}
safetensors.torch.save_file({
    f"base_model.model.model.layers.{layer}.self_attn.o_proj.{half}.weight": torch.randn(shape)
    for layer in range(30) for half, shape in shapes.items()
}, sys.argv[1])
"""
_ADD_NOISE = """
import sys, torch, safetensors.torch
torch.manual_seed(int(sys.argv[2]))
tensors = safetensors.torch.load(open(sys.argv[1], "rb").read())
noisy = {name: each * (1 + 0.2 * torch.randn_like(each)) for name, each in sorted(tensors.items())}
safetensors.torch.save_file(noisy, sys.argv[1], {"format": "pt"})
"""


def runtime(*arguments: str, threads: int = 1, name: str = "vllm") -> dict[str, Any]:
    text = SHIPPED.read_text().replace("/opt/vllm/weightline_", f"{SHIPPED.parent}/weightline_")
    shipped = tomllib.loads(text.replace("/opt/vllm", str(FOLDER)))["runtimes"][name]
    shipped["command"] += arguments
    # On a CPU, `gpu_share` is a share of the machine's memory.
    shipped["params"] |= {"gpu_share": "0.02", "max_len": "2048"}
    shipped["env"] |= {
        "VLLM_CPU_KVCACHE_SPACE": "1",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "OMP_NUM_THREADS": str(threads),
        # This build cannot load what it compiled ahead of time.
        "VLLM_USE_AOT_COMPILE": "0",
        # For a CPU, PyTorch also precompiles C++ headers at every start, unless it finds them under TMPDIR.
        "TMPDIR": "{cache_dir}",
        "VLLM_RPC_BASE_PATH": "{scratch_dir}",
    }
    return shipped


def small_model(name: str = MODEL) -> Path:
    patterns = ["*.json", "*.txt", "*.safetensors"]
    return Path(huggingface_hub.snapshot_download(name, allow_patterns=patterns))


def make_adapter(folder: Path, seed: int = 1, rank: int = 8) -> Path:
    """One of noise, which changes every answer."""
    folder.mkdir(exist_ok=True)
    _run(_MAKE_ADAPTER, folder / "adapter_model.safetensors", seed, rank)
    config = {"peft_type": "LORA", "r": rank, "lora_alpha": rank, "target_modules": ["o_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return folder


def make_release(folder: Path, seed: int = 1) -> Path:
    """The small model with enough noise in its weights to answer otherwise."""
    _run(_ADD_NOISE, shutil.copytree(small_model(), folder) / "model.safetensors", seed)
    return folder


def _run(program: str, *arguments: object) -> None:
    subprocess.run([FOLDER / "bin/python", "-c", program, *map(str, arguments)], check=True)


def stream(endpoint: str, model: str, tokens: int, prompt: str = PROMPT) -> Iterator[str]:
    """Yields a completion piece by piece, and raises unless it arrives whole."""
    body = {"model": model, "prompt": prompt, "max_tokens": tokens, "ignore_eos": True, "temperature": 0}
    request = urllib.request.Request(
        f"http://{endpoint}/v1/completions",
        json.dumps(body | {"stream": True}).encode(),
        {"Content-Type": "application/json"},
    )
    finish = None
    with urllib.request.urlopen(request, timeout=180) as reply:
        for line in reply:
            if line.startswith(b"data: {"):
                event = json.loads(line.removeprefix(b"data:"))
                if "error" in event:
                    raise RuntimeError(event["error"])
                finish = event["choices"][0]["finish_reason"]
                yield event["choices"][0]["text"]
    if finish != "length":
        raise RuntimeError(f"the stream was cut short (finish_reason {finish})")


def complete(endpoint: str, model: str, tokens: int = 4, prompt: str = PROMPT) -> str:
    return "".join(stream(endpoint, model, tokens, prompt))
