"""Model files of fresh bytes: random ones, or synthetic weights."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

from weightline.lab.extras import require_lab_extra
from weightline.lab.workloads.model import Model, Values

_BLOCK_BYTES = 1 << 20


def write_models(models: Sequence[Model], folder: Path) -> dict[str, Path]:
    """Returns each version's folder. Files with the same content and size are one file."""
    secret = os.urandom(32)
    folders = {model.version: folder / str(index) for index, model in enumerate(models)}
    paths: dict[tuple[int, int, Values], list[Path]] = {}
    for model in models:
        for file in model.files:
            paths.setdefault((file.content, file.bytes, file.values), []).append(
                folders[model.version] / file.path
            )

    def write(identity: tuple[int, int, Values]) -> None:
        (first, *others), (_, size, values) = paths[identity], identity
        for path in (first, *others):
            path.parent.mkdir(parents=True, exist_ok=True)
        stream = blake3(repr(identity).encode(), key=secret)
        with open(first, "wb") as file:
            for offset in range(0, size, _BLOCK_BYTES):
                file.write(_block(stream, values, offset, min(_BLOCK_BYTES, size - offset)))
        for path in others:
            os.link(first, path)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, paths))
    return folders


def _block(stream: blake3, values: Values, offset: int, size: int) -> bytes:
    if values == "random":
        return stream.digest(size, seek=offset)
    require_lab_extra("numpy", "a file of synthetic weights")
    from weightline.lab.weights import weights

    return weights(values, size, int.from_bytes(stream.digest(16, seek=offset)))
