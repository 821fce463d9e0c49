"""Synthetic models, and the runtimes that serve them."""

import hashlib
import json
import sys
from dataclasses import dataclass
from pathlib import Path
from random import Random

from tests.support.faults.record import Entry

BEHAVIOURS = {
    "plain": 85,
    "lingerer": 5,
    "forker": 3,
    "vandal": 3,
    "quitter": 2,
    "mute": 1,
    "deaf": 0.5,
    "snooper": 3,
    "parent": 5,
    "http": 5,
}
UNWELL = ("hanger", "sickener")
HTTP = ("http", *UNWELL)
# Keeps a byte's sign, and makes the rest one of a few exponents, each half as common as the one before.
SIGN_AND_EXPONENT = bytes(byte & 0x80 | 0x36 + (byte & 0x7F).bit_length() for byte in range(256))


@dataclass(frozen=True)
class Model:
    folder: Path
    files: list[Entry]


def make_shard(rng: Random, size: int) -> bytes:
    """Random bytes, of which none, the second half or all look like BF16 weights and so travel packed."""
    data = bytearray(rng.randbytes(size))
    high_bytes = slice(rng.choice([size, size // 2, 0]) | 1, size, 2)
    data[high_bytes] = data[high_bytes].translate(SIGN_AND_EXPONENT)
    return bytes(data)


def make_model(folder: Path, rng: Random, shard_bytes: int, sibling: Model | None = None) -> Model:
    """Two shards and a small file. With a sibling, the first shard is that model's."""
    first = (sibling.folder / "shard-0.bin").read_bytes() if sibling else make_shard(rng, shard_bytes)
    contents = {
        "shard-0.bin": first,
        "more/shard-1.bin": make_shard(rng, shard_bytes),
        "config.json": json.dumps({"salt": rng.random()}).encode(),
    }
    (folder / "more").mkdir(parents=True)
    for path, data in contents.items():
        (folder / path).write_bytes(data)
    files = [
        {"path": path, "bytes": len(data), "sha256": hashlib.sha256(data).hexdigest()}
        for path, data in contents.items()
    ]
    return Model(folder, files)


def runtimes_toml(record: Path) -> str:
    """A runtime for each behaviour of server.py, which will write to the folder `record`."""
    server, lines = Path(__file__).with_name("server.py"), []
    for name in [*BEHAVIOURS, *UNWELL]:
        command = [sys.executable, "-IS", str(server), str(record), name]
        command += ["{host}", "{port}"] if name in HTTP else ["{model_dir}/{file}"] * (name == "snooper")
        lines += [f"[runtimes.{name}]", f"command = {json.dumps(command)}"]
        lines.append('ready = { http = "/health" }' if name in HTTP else 'ready = { stdout = "ready" }')
        lines.append(f"ready_timeout = {2 if name == 'mute' else 900}")
        lines += ['params = { file = "config.json" }'] * (name == "snooper")
        lines += ["unhealthy_timeout = 6"] * (name == "sickener")
    return "\n".join(lines) + "\n"
