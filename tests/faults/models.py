"""Synthetic models, and the runtimes that serve them."""

import hashlib
import json
import sys
from dataclasses import dataclass
from pathlib import Path
from random import Random

from tests.faults.record import Entry

BEHAVIOURS = {"plain": 85, "lingerer": 5, "forker": 3, "vandal": 3, "quitter": 2, "mute": 1, "deaf": 0.5}


@dataclass(frozen=True)
class Model:
    folder: Path
    files: list[Entry]


def make_model(folder: Path, rng: Random, shard_bytes: int, sibling: Model | None = None) -> Model:
    """Two shards and a small file. With a sibling, the first shard is that model's."""
    first = (sibling.folder / "shard-0.bin").read_bytes() if sibling else rng.randbytes(shard_bytes)
    contents = {
        "shard-0.bin": first,
        "more/shard-1.bin": rng.randbytes(shard_bytes),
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
    server = Path(__file__).with_name("server.py")
    return "".join(
        f"[runtimes.{name}]\n"
        f"command = {json.dumps([sys.executable, '-IS', str(server), str(record), name])}\n"
        'ready = { stdout = "ready" }\n'
        f"ready_timeout = {2 if name == 'mute' else 900}\n"
        for name in BEHAVIOURS
    )
