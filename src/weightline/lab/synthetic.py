"""Model files of fresh, incompressible bytes."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from blake3 import blake3

from weightline.lab.workloads.model import Model

_BLOCK_BYTES = 1 << 20
_HEADER_BYTES = 128


def write_models(models: Sequence[Model], folder: Path) -> dict[str, Path]:
    """Returns each version's folder. Files with the same content and size are one file."""
    secret = os.urandom(32)
    folders = {model.version: folder / str(index) for index, model in enumerate(models)}
    paths: dict[tuple[int, int], list[Path]] = {}
    for model in models:
        for file in model.files:
            paths.setdefault((file.content, file.bytes), []).append(folders[model.version] / file.path)

    def write(identity: tuple[int, int]) -> None:
        (first, *others), size = paths[identity], identity[1]
        for path in (first, *others):
            path.parent.mkdir(parents=True, exist_ok=True)
        stream = blake3(repr(identity).encode(), key=secret)
        with open(first, "wb") as file:
            if size > _HEADER_BYTES and any(path.suffix == ".safetensors" for path in paths[identity]):
                file.write(_safetensors_header(size))
            for offset in range(file.tell(), size, _BLOCK_BYTES):
                file.write(stream.digest(min(_BLOCK_BYTES, size - offset), seek=offset))
        for path in others:
            os.link(first, path)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, paths))
    return folders


def _safetensors_header(size: int) -> bytes:
    """One tensor that fills the file, since `publish` refuses a file whose header disagrees with it."""
    length = size - _HEADER_BYTES
    tensors = {"weights": {"dtype": "U8", "shape": [length], "data_offsets": [0, length]}}
    return (_HEADER_BYTES - 8).to_bytes(8, "little") + msgspec.json.encode(tensors).ljust(_HEADER_BYTES - 8)
