"""Refusing a source that is already broken, and so would pass its own checksums, before anything is uploaded.

Only what is plainly wrong is refused. A file whose name alone suggests a format is taken as it is.
"""

import posixpath
import re
from collections.abc import Collection, Sequence

import msgspec

from weightline.origin.tasks import in_parallel
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.records.names import shown

WEIGHTS = (".safetensors", ".bin", ".gguf", ".pt", ".pth", ".ckpt", ".onnx", ".h5", ".msgpack")
_POINTER_SIZES = range(100, 300)
_POINTER = re.compile(rb"version https://git-lfs\.github\.com/spec/v1\r?\n")
_ERROR_PAGE = re.compile(rb'\s*(<!doctype html|<html|(<\?xml[^>]*>\s*)?<error>|\{\s*"error"\s*:)', re.I)
_MAX_PAGE_BYTES = 1024 * 1024
_HEAD_BYTES = 4096
_MAX_HEADER_BYTES = 100_000_000
"""The safetensors format's own limit."""


class _Tensor(msgspec.Struct):
    data_offsets: tuple[int, int]


class _Index(msgspec.Struct):
    weight_map: dict[str, str] = {}


async def inspect(source: Source, files: Sequence[SourceFile], left_out: Collection[str]) -> None:
    suspects = [file for file in files if _is_suspect(file)]
    headers = await in_parallel(lambda file: _inspect_file(source, file), suspects, 16)
    tensors: dict[str, set[str] | None] = dict.fromkeys(file.path for file in files)
    tensors.update(zip((file.path for file in suspects), headers, strict=True))
    for file in files:
        if file.path.endswith(".index.json") and 0 < file.bytes <= _MAX_HEADER_BYTES:
            _check_index(file.path, bytes(await source.read(file, 0, file.bytes)), tensors, left_out)


def _is_suspect(file: SourceFile) -> bool:
    return (
        file.path.endswith(".safetensors")
        or file.bytes in _POINTER_SIZES
        or (file.path.endswith(WEIGHTS) and 0 < file.bytes <= _MAX_PAGE_BYTES)
    )


async def _inspect_file(source: Source, file: SourceFile) -> set[str] | None:
    """The tensors' names, if it is a safetensors file."""
    if file.bytes == 0:
        raise bad_file(file.path, "is empty; download it again")
    head = bytes(await source.read(file, 0, min(file.bytes, _HEAD_BYTES)))
    if _POINTER.match(head):
        raise bad_file(file.path, "is a Git LFS pointer, not the file; run `git lfs pull`, or exclude it")
    if file.path.endswith(WEIGHTS) and _ERROR_PAGE.match(head):
        raise bad_file(file.path, "is an error page, not weights; download it again")
    header_end = 8 + int.from_bytes(head[:8], "little")
    if not file.path.endswith(".safetensors") or head[8:9] != b"{" or header_end > 8 + _MAX_HEADER_BYTES:
        return None
    if header_end > file.bytes:
        raise bad_file(file.path, "is cut short inside its safetensors header; download it again")
    if header_end > len(head):
        head += await source.read(file, len(head), header_end)
    try:
        header = msgspec.json.decode(head[8:header_end], type=dict[str, msgspec.Raw])
        header.pop("__metadata__", None)
        ends = [msgspec.json.decode(tensor, type=_Tensor).data_offsets[1] for tensor in header.values()]
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise bad_file(file.path, "has a damaged safetensors header; download it again") from None
    expected = header_end + max(ends, default=0)
    if expected != file.bytes:
        fault = "is cut short" if file.bytes < expected else "is too long"
        raise bad_file(
            file.path,
            f"{fault}: it has {file.bytes} bytes, and its header says {expected}; download it again",
        )
    return set(header)


def _check_index(
    path: str, text: bytes, tensors: dict[str, set[str] | None], left_out: Collection[str]
) -> None:
    try:
        index = msgspec.json.decode(text.removeprefix(b"\xef\xbb\xbf"), type=_Index)
    except (msgspec.DecodeError, UnicodeDecodeError):
        if b'"weight_map"' in text:
            raise bad_file(path, "is a damaged shard index; download it again") from None
        return
    folder = posixpath.dirname(path)
    shards = {
        name: posixpath.normpath(posixpath.join(folder, name)) for name in set(index.weight_map.values())
    }
    if all(shard in left_out for shard in shards.values()):
        return  # The index of a second format, which the patterns leave out.
    for shard in sorted(shards.values()):
        if shard not in tensors:
            why = "the patterns leave out" if shard in left_out else "is missing"
            raise bad_file(path, f"names the shard {shown(shard)}, which {why}")
    for tensor, name in index.weight_map.items():
        if (present := tensors[shards[name]]) is not None and tensor not in present:
            raise bad_file(path, f"puts {shown(tensor)} in {shown(name)}, which has no such tensor")
