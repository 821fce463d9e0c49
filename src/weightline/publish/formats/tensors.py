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
_HAS_TRAILER = 8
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
        members = sorted(archive.infolist(), key=lambda member: member.header_offset)
    found, names = [], dict[str, str]()
    # Each is measured back from the next, since its own header would take another read.
    for member, end in zip(
        members, [*(m.header_offset for m in members[1:]), archive.start_dir], strict=False
    ):
        name = member.filename.split("/", 1)[-1]
        if name == "data.pkl" and (pickled := archives.stored(file, member)):
            names = _storage_names(pickled, pickled.size)
        if member.flag_bits & _HAS_TRAILER:
            end -= 24 if max(member.header_offset, member.file_size) >= 0xFFFF_FFFF else 16
        found.append(Tensor(names.get(name.removeprefix("data/"), name), end - member.compress_size, end))
    return found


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
