"""Refusing a source that is already broken, and so would pass its own checksums, before anything is uploaded.

Only what the files or their names show to be wrong is refused. Bytes in no known format are accepted.
"""

import asyncio
import re
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import aclosing
from itertools import chain

from weightline.common.chunks import Buffer
from weightline.origin.tasks import in_parallel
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
from weightline.publish.formats.base import ERROR_PAGE, Consumer
from weightline.publish.formats.safetensors import MAX_HEADER_BYTES
from weightline.publish.layouts import read_layouts, states_a_layout
from weightline.publish.layouts.base import Finding, Listing, Verdict, beside
from weightline.publish.leftovers import find_leftovers
from weightline.publish.pieces import read_joined, series_from
from weightline.publish.plan import Incomplete, PlannedFile, PublishPlan, Waivers
from weightline.publish.selection import Selection
from weightline.publish.sources import copied_downloads
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.publish.threads import LoopCaller
from weightline.records.names import shown
from weightline.records.reasons import WeightlineError

_ARCHIVES = (".zip", ".mar", ".ptl", ".torchscript", ".pth.tar", ".pkl")
_OTHER_SUFFIX = re.compile(r"\.(?!tar$|[a-z]*aa$)[a-z]+$")
"""Such files are not looked into where each look costs a request.

PyTorch's checkpoints are often .tar, and `split` ends the first piece's name with aa.
"""
_BLOB = re.compile(r"(^|/)sha256[-:][0-9a-f]{64}$")
"""Ollama keeps GGUF files under such names."""
_POINTER_SIZES = range(100, 300)
_POINTER = re.compile(rb"version https://git-lfs\.github\.com/spec/v1\r?\n")
_HEAD_BYTES = 4096
_AT_ONCE = 16


async def inspect(
    source: Source,
    listed: Sequence[SourceFile],
    files: Sequence[SourceFile],
    selection: Selection,
    waivers: Waivers,
    others: Sequence[Finding] = (),
) -> PublishPlan:
    """Judges the `files` that are taken of those `listed`. Raises only on damage, which nobody can mean."""
    traces = await source.unfinished(files)
    if not (source.local or waivers.everything):
        traces += await copied_downloads.unfinished(source, listed, selection)
    findings = [Finding(*trace) for trace in traces]
    sizes = {file.path: file.bytes for file in files}
    left_out = {file.path for file in listed if file.path not in sizes and not selection.hidden_at(file.path)}
    stating = [file for file in files if states_a_layout(file.path) and file.bytes <= MAX_HEADER_BYTES]
    try:
        headers, verdicts = await _read_headers(source, files)
        _check_external_data(headers, sizes)
        texts = {
            f.path: bytes(text) for f, text in zip(stating, await source.read_whole(stating), strict=True)
        }
        listing = Listing(sizes, left_out, selection, headers, texts)
        verdicts = read_layouts(listing) + verdicts
    except WeightlineError:
        # A download that is still under way is the cause of the damage.
        if standing := tuple(finding for finding in findings if not waivers.cover(finding)):
            raise Incomplete(PublishPlan((), (), (), standing, ())) from None
        raise
    findings += find_leftovers([file.path for file in listed], listing)
    findings += [finding for verdict in verdicts for finding in verdict.findings]
    findings += others
    waivers.tell_of_unused(findings)
    return PublishPlan(
        _with_evidence(files, headers, verdicts),
        (),
        tuple(verdicts),
        tuple(finding for finding in findings if not waivers.cover(finding)),
        tuple(filter(waivers.cover, findings)),
    )


def _with_evidence(
    files: Sequence[SourceFile], headers: Mapping[str, Contents], verdicts: Sequence[Verdict]
) -> tuple[PlannedFile, ...]:
    evidence = {file.path: ["stated digest"] * bool(file.sha256) for file in files}
    for path, header in headers.items():
        evidence[path] += ["header"] * (header.is_checked and not header.doubt)
    for verdict in verdicts:
        for path in () if verdict.findings else verdict.files:
            evidence[path].append(verdict.layout)
    return tuple(PlannedFile(f.path, f.bytes, tuple(dict.fromkeys(evidence[f.path]))) for f in files)


async def _read_headers(
    source: Source, files: Sequence[SourceFile]
) -> tuple[dict[str, Contents], list[Verdict]]:
    suspects = [file for file in files if source.local or _is_worth_a_request(file)]
    # The readers block while the source is read, which may need the loop's own threads.
    threads = ThreadPoolExecutor(_AT_ONCE)

    async def read_batch(batch: Sequence[SourceFile]) -> list[Contents | None]:
        heads = zip(batch, await source.read_whole(batch, _HEAD_BYTES), strict=True)
        return [await _inspect_file(source, [file], bytes(head), threads) for file, head in heads]

    try:
        found = chain(*await in_parallel(read_batch, source.batches(suspects), _AT_ONCE))
        headers = {file.path: header for file, header in zip(suspects, found, strict=True) if header}
        return headers, await _of_doubted(source, files, headers, threads)
    finally:
        threads.shutdown(wait=False)


def _is_model_file(path: str) -> bool:
    return path.lower().endswith(WEIGHTS + _ARCHIVES) or bool(distributed.METADATA.search(path))


def _is_worth_a_request(file: SourceFile) -> bool:
    return _is_model_file(file.path) or not _OTHER_SUFFIX.search(file.path) or file.bytes in _POINTER_SIZES


async def _of_doubted(
    source: Source, files: Sequence[SourceFile], contents: Mapping[str, Contents], threads: Executor
) -> list[Verdict]:
    """A file that seems broken may be the first of several pieces, which together must be whole."""
    by_path = {file.path: file for file in files}
    verdicts = []
    for file in files:
        if file.path in contents and (doubt := contents[file.path].doubt):
            for _, *rest in series_from(file.path, by_path):
                if rest[0] in contents:
                    continue  # It is another model.
                head = bytes((await source.read_whole([file], _HEAD_BYTES))[0])
                joined = await _inspect_file(source, [file, *(by_path[path] for path in rest)], head, threads)
                if joined and not joined.doubt:
                    verdicts.append(Verdict("file in pieces", file.path, (file.path, *rest)))
                    break
                if joined:
                    doubt = f"with the pieces up to {shown(rest[-1])} {joined.doubt}"
            else:
                verdicts.append(Verdict("file", file.path, (file.path,), (Finding(file.path, doubt),)))
    return verdicts


async def _inspect_file(
    source: Source, pieces: Sequence[SourceFile], head: bytes, threads: Executor
) -> Contents | None:
    """None if neither its name nor its first bytes are those of a model's file."""
    file = pieces[0]
    if _POINTER.match(head):
        raise bad_file(file.path, "is a Git LFS pointer, not the file; run `git lfs pull`, or exclude it")
    if not (_is_model_file(file.path) or begins_like_weights(head)):
        return None
    loop, caller = asyncio.get_running_loop(), LoopCaller()

    def fetch(start: int, end: int) -> Buffer:
        return caller.wait_for(read_joined(source, pieces, start, end))

    def stream(start: int, end: int, consume: Consumer) -> bool:
        return len(pieces) == 1 and caller.wait_for(_feed(source, file, start, end, consume))

    try:
        _check_beginning(file.path.lower(), head)
        reader = Reader(sum(piece.bytes for piece in pieces), head, fetch, stream)
        with caller:
            return await loop.run_in_executor(threads, read_contents, file.path, head, reader)
    except BrokenFile as error:
        if not (_is_model_file(file.path) or _BLOB.search(file.path)):
            return Contents(doubt=str(error))
        raise bad_file(file.path, f"{error}; download it again") from None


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
    if ERROR_PAGE.match(head):
        raise BrokenFile("is an error page, not weights")
    if needs_header(name) and not head:
        raise BrokenFile("is empty")


def _check_external_data(contents: Mapping[str, Contents], sizes: Mapping[str, int]) -> None:
    for path, content in contents.items():
        for name, least in content.needs.items():
            if (size := sizes.get(needed := beside(path, name), least)) < least:
                problem = f"is cut short: it has {size} bytes, and {shown(path)} says {least}"
                raise bad_file(needed, f"{problem}; download it again")
