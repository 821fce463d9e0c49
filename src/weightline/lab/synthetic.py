"""Model files of fresh bytes: random ones, or synthetic weights."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from itertools import groupby
from pathlib import Path

from blake3 import blake3

from weightline.lab.extras import require_lab_extra
from weightline.lab.workloads.model import Model, ModelFile, Values

_BLOCK_BYTES = 1 << 20

_Content = tuple[int, int]
"""A file's `content` and size."""


def write_models(models: Sequence[Model], folder: Path) -> dict[str, Path]:
    """Returns each version's folder. Files with the same content and size are one file."""
    secret = os.urandom(32)
    folders = {model.version: folder / str(index) for index, model in enumerate(models)}
    files: dict[_Content, ModelFile] = {}
    paths: dict[_Content, list[Path]] = {}
    for model in models:
        for file in model.files:
            if file.base is not None or (file.content, file.bytes) not in files:
                files[file.content, file.bytes] = file
            paths.setdefault((file.content, file.bytes), []).append(folders[model.version] / file.path)

    @cache
    def generation(content: _Content) -> int:
        base = files[content].base if content in files else None
        return 0 if base is None else 1 + generation((base, content[1]))

    def block(content: _Content, values: Values, offset: int) -> bytes:
        size = min(_BLOCK_BYTES, content[1] - offset)
        stream, file = blake3(repr(content).encode(), key=secret), files.get(content)
        if file is None or file.base is None:
            return _block(stream, values, offset, size)
        if (base := (file.base, file.bytes)) in paths:
            with open(paths[base][0], "rb") as written:
                before = os.pread(written.fileno(), size, offset)
        else:
            before = block(base, values, offset)
        require_lab_extra("numpy", "a file with a `base`")
        from weightline.lab.weights import with_changes

        return with_changes(before, file.changed or 0.0, int.from_bytes(stream.digest(16, seek=offset)))

    def write(content: _Content) -> None:
        first, *others = paths[content]
        for path in (first, *others):
            path.parent.mkdir(parents=True, exist_ok=True)
        with open(first, "wb") as file:
            for offset in range(0, content[1], _BLOCK_BYTES):
                file.write(block(content, files[content].values, offset))
        for path in others:
            os.link(first, path)

    with ThreadPoolExecutor(8) as pool:
        for _, contents in groupby(sorted(paths, key=generation), generation):
            list(pool.map(write, contents))
    return folders


def _block(stream: blake3, values: Values, offset: int, size: int) -> bytes:
    if values == "random":
        return stream.digest(size, seek=offset)
    require_lab_extra("numpy", "a file of synthetic weights")
    from weightline.lab.weights import weights

    return weights(values, size, int.from_bytes(stream.digest(16, seek=offset)))
