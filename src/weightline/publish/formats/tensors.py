"""Where a file's tensors lie. A wrong answer only makes a delta larger."""

import io
import pickletools
import zipfile
from collections.abc import Callable
from contextlib import suppress

from weightline.common.chunks import Buffer
from weightline.publish.formats import archives, gguf, safetensors
from weightline.publish.formats.base import BrokenFile, Reader, Tensor

_HEAD_BYTES = 4096
_NOT_NAMES = ("storage", "cpu", "cuda:", "torch")


def tensors_in(size: int, fetch: Callable[[int, int], Buffer]) -> list[Tensor]:
    """In order, apart and within the file. There are none if its format is unknown or its header damaged."""
    head = bytes(fetch(0, min(size, _HEAD_BYTES)))
    file, listed = Reader(size, head, fetch), list[Tensor]()
    with suppress(BrokenFile, zipfile.BadZipFile, ValueError, NotImplementedError):
        if gguf.BEGINNING.match(head):
            listed = gguf.tensors(file)
        elif head.startswith(archives.ZIP_MAGIC):
            listed = _members(file)
        elif head.startswith(archives.TORCH_MAGICS):
            listed = _legacy_storages(file)
        elif safetensors.begins(head):
            listed = safetensors.tensors(file)
    found, end = [], 0
    for tensor in sorted(listed, key=lambda tensor: tensor.start):
        if end <= tensor.start < tensor.end <= size:
            found.append(tensor)
            end = tensor.end
    return found


def _legacy_storages(file: Reader) -> list[Tensor]:
    """Their keys are addresses, so their order differs from one process to the next."""
    if not (storages := archives.legacy_storages(file)):
        return []
    file.seek(0)
    names = _storage_names(file, storages[0].start, archives.LEGACY_PICKLES)
    return [each._replace(name=names.get(each.name, each.name)) for each in storages]


def _members(file: Reader) -> list[Tensor]:
    """PyTorch puts them in a folder that is named after the file, and numbers its storages."""
    with zipfile.ZipFile(file) as archive:
        members = {each.filename.split("/", 1)[-1]: each for each in archive.infolist()}
    pickled = archives.stored(file, members["data.pkl"]) if "data.pkl" in members else None
    names = (
        {f"data/{key}": name for key, name in _storage_names(pickled, pickled.size).items()}
        if pickled
        else {}
    )
    return [
        Tensor(names.get(name, name), start := archives.start_of(file, member), start + member.compress_size)
        for name, member in members.items()
    ]


def _storage_names(file: Reader, size: int, pickles: int = 1) -> dict[str, str]:
    """By a storage's key, which is a number, the last new text before it: its name in a state dict."""
    names, last, since = dict[str, str](), "", 0
    pickled = io.BytesIO(file.read(min(size, archives.MAX_PICKLE_BYTES)))
    for opcode, text, _ in (each for _ in range(pickles) for each in pickletools.genops(pickled)):
        if "UNICODE" not in opcode.name or not isinstance(text, str) or text.startswith(_NOT_NAMES):
            continue
        if not text.isdecimal():
            last, since = text, 0
        elif text not in names:
            names[text], since = f"{last} {since}" if since else last, since + 1
    return names
