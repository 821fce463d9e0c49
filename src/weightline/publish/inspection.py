"""Refusing a source that is already broken, and so would pass its own checksums, before anything is uploaded.

Only what the files or their names show to be wrong is refused. Bytes in no known format are accepted.
"""

import asyncio
import re
from collections.abc import Callable, Collection, Coroutine, Mapping, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import aclosing
from typing import Any, TypeVar

import msgspec

from weightline.common.chunks import Buffer
from weightline.origin.tasks import in_parallel
from weightline.publish.completeness import Completeness, beside
from weightline.publish.formats import (
    WEIGHTS,
    BrokenFile,
    Contents,
    Reader,
    begins_like_weights,
    distributed,
    needs_header,
    read_contents,
)
from weightline.publish.formats.base import Consumer
from weightline.publish.formats.safetensors import MAX_HEADER_BYTES
from weightline.publish.pieces import read_joined, series_from
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.records.names import shown

T = TypeVar("T")

_ARCHIVES = (".zip", ".mar", ".ptl", ".torchscript", ".pth.tar", ".pkl")
_OTHER_SUFFIX = re.compile(r"\.(?!tar$|[a-z]*aa$)[a-z]+$")
"""Such files are not looked into where each look costs a request.

PyTorch's checkpoints are often .tar, and `split` ends the first piece's name with aa.
"""
_INDEX = re.compile(r"\.index(\.\w+)?\.json$")
"""Diffusers puts a variant's name, such as fp16, before .json."""
_KERAS_INDEX = ".weights.json"
_BLOB = re.compile(r"(^|/)sha256[-:][0-9a-f]{64}$")
"""Ollama keeps GGUF files under such names."""
_POINTER_SIZES = range(100, 300)
_POINTER = re.compile(rb"version https://git-lfs\.github\.com/spec/v1\r?\n")
_ERROR_PAGE = re.compile(
    rb'(\xef\xbb\xbf)?\s*(<!doctype html|<html|(<\?xml[^>]*>\s*)?<error>|\{\s*"errors?"\s*:'
    rb"|(404:? |entry |repository )?not found|invalid (username|credentials)|access to model )",
    re.IGNORECASE,
)
_HEAD_BYTES = 4096
_AT_ONCE = 16


class _Index(msgspec.Struct):
    weight_map: dict[str, str | list[str]] = {}
    """Keras lists the files of each layer."""


async def inspect(
    source: Source,
    files: Sequence[SourceFile],
    left_out: Collection[str],
    allow_incomplete: bool = False,
    awaits: Callable[[str, str, bool], bool] = lambda *_: False,
    traces: Sequence[tuple[str, str]] = (),
) -> None:
    """`awaits` is `Selection.awaits`. `traces` are what hidden files show to be unfinished."""
    gaps = [*traces, *await source.unfinished(files)]
    if not allow_incomplete:
        _refuse(gaps)
    suspects = [file for file in files if source.local or _is_worth_a_request(file)]
    # The readers block while the source is read, which may need the loop's own threads.
    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        found = await in_parallel(lambda file: _inspect_file(source, [file], threads), suspects, _AT_ONCE)
        contents = {file.path: content for file, content in zip(suspects, found, strict=True) if content}
        doubts = await _doubts(source, files, contents, threads)
    finally:
        threads.shutdown(wait=False)
    sizes = {file.path: file.bytes for file in files}
    _check_external_data(contents, sizes)
    completeness = Completeness(sizes, left_out)
    for file in files:
        if (_INDEX.search(file.path) or file.path.endswith(_KERAS_INDEX)) and file.bytes <= MAX_HEADER_BYTES:
            (text,) = await source.read_whole([file])
            gaps += completeness.of_index(file.path, _shards_in(file.path, bytes(text), contents))
    gaps += completeness.of_downloads(awaits)
    in_headers = list(completeness.of_headers(contents))
    gaps += [*completeness.of_names(WEIGHTS), *in_headers, *completeness.of_checkpoints(), *doubts]
    gaps += completeness.of_keras()
    if not allow_incomplete:
        _refuse(gaps)


def _refuse(gaps: list[tuple[str, str]]) -> None:
    if gaps:
        path, problem = gaps[0]
        raise bad_file(path, f"{problem}; complete the model, or add --allow-incomplete if this is meant")


def _is_model_file(path: str) -> bool:
    return path.lower().endswith(WEIGHTS + _ARCHIVES) or bool(distributed.METADATA.search(path))


def _is_worth_a_request(file: SourceFile) -> bool:
    return _is_model_file(file.path) or not _OTHER_SUFFIX.search(file.path) or file.bytes in _POINTER_SIZES


async def _doubts(
    source: Source, files: Sequence[SourceFile], contents: Mapping[str, Contents], threads: Executor
) -> list[tuple[str, str]]:
    """A file that seems broken may be the first of several pieces, which together must be whole."""
    by_path = {file.path: file for file in files}
    doubts = []
    for file in files:
        if file.path in contents and (doubt := contents[file.path].doubt):
            for _, *rest in series_from(file.path, by_path):
                if rest[0] in contents:
                    continue  # It is another model.
                joined = await _inspect_file(source, [file, *(by_path[path] for path in rest)], threads)
                if joined and not joined.doubt:
                    break
                if joined:
                    doubt = f"with the pieces up to {shown(rest[-1])} {joined.doubt}"
            else:
                doubts.append((file.path, doubt))
    return doubts


async def _inspect_file(source: Source, pieces: Sequence[SourceFile], threads: Executor) -> Contents | None:
    """None if neither its name nor its first bytes are those of a model's file."""
    file = pieces[0]
    head = bytes(await source.read(file, 0, min(file.bytes, _HEAD_BYTES))) if file.bytes else b""
    if _POINTER.match(head):
        raise bad_file(file.path, "is a Git LFS pointer, not the file; run `git lfs pull`, or exclude it")
    if not (_is_model_file(file.path) or begins_like_weights(head)):
        return None
    loop = asyncio.get_running_loop()
    stopped: Future[None] = Future()
    latest: Future[Any]

    def wait_for(work: Coroutine[None, None, T]) -> T:
        nonlocal latest
        latest = reading = asyncio.run_coroutine_threadsafe(work, loop)
        # A callback that named `reading` would keep every block in memory.
        stopped.add_done_callback(lambda _: latest.cancel())
        return reading.result()

    def fetch(start: int, end: int) -> Buffer:
        return wait_for(read_joined(source, pieces, start, end))

    def stream(start: int, end: int, consume: Consumer) -> bool:
        return len(pieces) == 1 and wait_for(_feed(source, file, start, end, consume))

    try:
        _check_beginning(file.path.lower(), head)
        reader = Reader(sum(piece.bytes for piece in pieces), head, fetch, stream)
        return await loop.run_in_executor(threads, read_contents, file.path, head, reader)
    except BrokenFile as error:
        if not (_is_model_file(file.path) or _BLOB.search(file.path)):
            return Contents(doubt=str(error))
        raise bad_file(file.path, f"{error}; download it again") from None
    finally:
        stopped.cancel()


async def _feed(source: Source, file: SourceFile, start: int, end: int, consume: Consumer) -> bool:
    """False if the source has no stream."""
    if (blocks := source.stream(file, start, end)) is None:
        return False
    async with aclosing(blocks):
        async for block in blocks:
            if not await asyncio.to_thread(consume, block):
                break
    return True


def _check_beginning(name: str, head: bytes) -> None:
    if _ERROR_PAGE.match(head):
        raise BrokenFile("is an error page, not weights")
    if needs_header(name) and not head:
        raise BrokenFile("is empty")


def _check_external_data(contents: Mapping[str, Contents], sizes: Mapping[str, int]) -> None:
    for path, content in contents.items():
        for name, least in content.needs.items():
            if (size := sizes.get(needed := beside(path, name), least)) < least:
                problem = f"is cut short: it has {size} bytes, and {shown(path)} says {least}"
                raise bad_file(needed, f"{problem}; download it again")


def _shards_in(path: str, text: bytes, contents: Mapping[str, Contents]) -> set[str]:
    """The paths that an index names. Raises if it is damaged, or disagrees with a shard."""
    try:
        index = msgspec.json.decode(text.removeprefix(b"\xef\xbb\xbf"), type=_Index)
    except (msgspec.DecodeError, UnicodeDecodeError):
        if b'"weight_map"' in text or _INDEX.sub("", path).endswith(WEIGHTS):
            raise bad_file(path, "is a damaged shard index; download it again") from None
        return set()
    places = [
        (tensor, name)
        for tensor, names in index.weight_map.items()
        for name in ([names] if isinstance(names, str) else names)
    ]
    shards = {name: beside(path, name) for name in {name for _, name in places}}
    for tensor, name in places:
        present = contents[shards[name]].tensors if shards[name] in contents else None
        if present is not None and tensor not in present:
            raise bad_file(path, f"puts {shown(tensor)} in {shown(name)}, which has no such tensor")
    return set(shards.values())
