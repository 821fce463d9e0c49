"""Versions in three parts, and what each member of a replica must then see."""

import hashlib
from random import Random

from tests.support.faults.models import Model, make_shard

OWN = ["rank-0.bin", "rank-1.bin", "rank-2.bin"]
PATTERN = "rank-{rank}.bin"
RANK_BYTES = 400_000


def with_ranks(model: Model, rng: Random) -> Model:
    """Its other files are common to all ranks."""
    added = []
    for path in OWN:
        (model.folder / path).write_bytes(data := make_shard(rng, RANK_BYTES))
        added.append({"path": path, "bytes": len(data), "sha256": hashlib.sha256(data).hexdigest()})
    return Model(model.folder, model.files + added)


def suffix_for(files: dict[str, str], machines: int, rank: int) -> str:
    """What follows the version in the name of that member's copy."""
    return f"~{rank}" if machines == len(OWN) and OWN[0] in files else ""


def copies_of(files: dict[str, str]) -> dict[str, dict[str, str]]:
    """The files of each copy that a machine may have, by its suffix."""
    return {"": files} | {
        f"~{rank}": {path: sha256 for path, sha256 in files.items() if path == own or path not in OWN}
        for rank, own in enumerate(OWN)
        if own in files
    }
