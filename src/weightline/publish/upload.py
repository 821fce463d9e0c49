"""From a source to the origin: list, select, inspect, store, and check that nothing changed meanwhile."""

import asyncio
import logging
import posixpath
import re
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import aclosing

from msgspec.structs import replace

from weightline.common.chunks import digest_of, hash_chunks
from weightline.origin.store import Origin, name_taken
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.publish.checking import Check, run_check
from weightline.publish.deltas.making import open_deltas
from weightline.publish.deltas.options import BaseOption
from weightline.publish.division import Divider
from weightline.publish.formats import WEIGHTS
from weightline.publish.inspection import inspect
from weightline.publish.plan import Incomplete, PlannedFile, PublishPlan, Waivers
from weightline.publish.selection import Selection, way_to
from weightline.publish.signatures import NAME, Key, SourceCheck
from weightline.publish.sources import open_source
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed
from weightline.publish.storing import PART_BYTES, Storing
from weightline.records.base import Data
from weightline.records.manifests import FileEntry, check_folders, check_paths, check_size
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes
from weightline.records.versions import without_secrets
from weightline.records.views import PatchBody, VersionView

log = logging.getLogger(__name__)

_MOST_NAMED = 10
_MOST_LOOKS = 5
_SMALL_BYTES = 64 * 1024
_OPTIMIZER_STATE = re.compile(
    r"(?:^|/)((?:[^/]*[-_.])?(?:optim|optimizer|opt_state)(?:_states?)?(?:[-_]\d+|[-_]rank[^/]*|-of-\d+)*"
    r"(?:\.(?:pth?|bin|safetensors|ckpt|msgpack|npz)$|(?=/)))"
)
"""The file or folder, as Transformers, Accelerate, DeepSpeed, Megatron and Orbax call it."""


class PublishProgress(Data):
    done_bytes: int
    total_bytes: int
    path: str
    """The file that moved last."""


async def upload(
    source: str,
    into: Origin | Stores,
    include: Iterable[str] = (),
    exclude: Iterable[str] = (),
    on_progress: Callable[[PublishProgress], None] | None = None,
    *,
    in_place: bool = False,
    repair: bool = False,
    allow_incomplete: bool = False,
    accept: Iterable[str] = (),
    check: Check | None = None,
    signed_by: Key | None = None,
    dry_run: bool = False,
    divider: Divider | None = None,
    saved: VersionView | None = None,
    on_plan: Callable[[PublishPlan], None] = lambda _: None,
    base: BaseOption | None = None,
    on_patches: Callable[[list[PatchBody]], None] = lambda _: None,
) -> list[FileEntry]:
    """The files, sorted by path, once the origin has every one of them durably.

    `saved` is what the version's name already stands for. If that was purged, or in a dry run, nothing is
    stored or returned. `on_plan` is told what will be saved, once every check has passed, and `on_patches`
    which delta files the origin has for `base`.
    """
    stores = into if isinstance(into, Stores) else Stores(into)
    saved_paths = [file.path for file in saved.files] if saved else []
    selection = Selection(source, include, exclude, saved_paths)
    opened = open_source(source, selection, stores.origin.bucket.access, saved_paths)
    deltas = None
    try:
        listed = await opened.files()
        _tell_of_hidden(listed, selection)
        files = _select(listed, selection)
        folders = _empty_folders(opened, listed, files, selection)
        signature = SourceCheck(opened, signed_by)
        if saved is None or signed_by:
            await signature.open(files)
        if saved is None:
            check_folders([file.path for file in files], folders)
            _check_weights_taken(listed, files, selection)
            _check_unfollowed_links(listed, files, selection)
            _check_unmet_patterns(listed, files, selection)
            unmet = signature.findings({file.path for file in listed}, selection)
            waivers = Waivers(source, accept, allow_incomplete)
            plan = await inspect(opened, listed, files, selection, waivers, unmet)
            _tell_of_optimizer_state(files)
        else:
            # A saved version is not inspected again: whatever it holds, it must stay possible to repair it.
            planned = tuple(PlannedFile(file.path, file.bytes, ("saved digest",)) for file in files)
            plan = PublishPlan(planned, (), (), (), (), is_saved=True)
        plan = replace(plan, folders=tuple(folders), source=without_secrets(opened.address or source))
        if plan.findings:
            raise Incomplete(plan)
        paths, divider = [file.path for file in files], divider or Divider()
        division = divider.divide_again(paths, saved) if saved else divider.divide(paths, plan.layouts)
        plan = replace(plan, division=division)
        if in_place:
            # Fails early on a source that has no links.
            await opened.link(max(files, key=lambda file: file.bytes))
        if base and not dry_run:
            deltas = await open_deltas(opened, stores, base, division.parts)
        count = _counter(files, on_progress)
        storing = Storing(opened, stores, count, in_place=in_place, repair=repair, companion=deltas)
        matched = await _match(files, saved, storing) if saved else files
        plan = _borne_out(plan, await signature.before_upload(matched, dry_run), NAME)
        if check is not None:
            matched = await run_check(check, opened, matched, folders, _counter(files, on_progress))
            plan = _borne_out(plan, {*paths}, "check")
        on_plan(plan)
        if dry_run:
            return []
        entries = [] if saved and saved.purged else await storing.store(matched)
        signature.after_upload(entries)
        if deltas:
            on_patches(await deltas.finish(matched, entries))
        # The files of a saved version have been checked against its hashes.
        if saved is None:
            await _check_unchanged(opened, selection, files, entries)
        return entries
    finally:
        if deltas:
            await deltas.close()
        await opened.close()


def _borne_out(plan: PublishPlan, paths: Collection[str], by: str) -> PublishPlan:
    files = (replace(f, evidence=(*f.evidence, by)) if f.path in paths else f for f in plan.files)
    return replace(plan, files=tuple(files))


def _tell_of_optimizer_state(files: list[SourceFile]) -> None:
    """It is no finding, since a version may be meant for resuming the training."""
    state = {file: found[1] for file in files if (found := _OPTIMIZER_STATE.search(file.path))}
    if size := sum(file.bytes for file in state):
        names = sorted({re.sub(r".*(?=_optim_states)|\d+", "*", name) for name in state.values()})
        log.warning(
            "%s of the %s look like optimizer state, which no server needs and which bloats a delta. "
            "To leave that out, add %s.",
            format_bytes(size),
            format_bytes(sum(file.bytes for file in files)),
            " ".join(f"--exclude {shown(name)}" for name in names[:_MOST_NAMED]),
        )


def _tell_of_hidden(listed: list[SourceFile], selection: Selection) -> None:
    places = (selection.hidden_at(file.path) for file in listed if not selection.excludes(file.path))
    if hidden := sorted(set(filter(None, places))):
        more = f" and {len(hidden) - _MOST_NAMED} more" if hidden[_MOST_NAMED:] else ""
        log.warning(
            "Left out as hidden: %s. To take one as well, add --include '*' --include NAME.",
            ", ".join(map(shown, hidden[:_MOST_NAMED])) + more,
        )


def _select(listed: list[SourceFile], selection: Selection) -> list[SourceFile]:
    files = sorted((file for file in listed if selection.wants(file.path)), key=lambda file: file.path)
    if not files:
        problem = (
            f"the patterns select none of the source's {len(listed)} files"
            if listed
            else "the source has no files"
        )
        raise WeightlineError(Code.BAD_SOURCE, problem)
    if all("/." in f"/{file.path}" for file in files) and any("/." not in f"/{f.path}" for f in listed):
        problem = "the patterns select only hidden files; add --include '*' to take the others as well"
        raise WeightlineError(Code.BAD_SOURCE, problem)
    for file in files:
        if file.problem:
            raise bad_file(file.path, file.problem)
        check_size(file.path, file.bytes)
    check_paths([file.path for file in files])
    return files


def _empty_folders(
    source: Source, listed: list[SourceFile], files: list[SourceFile], selection: Selection
) -> list[str]:
    """The empty folders to save.

    Those with only hidden files count too, since a .gitkeep is how Git keeps an empty folder.
    """
    hidden = filter(None, (selection.hidden_at(file.path) for file in listed))
    folders = {*source.folders, *(place.rpartition("/")[0] for place in hidden)}
    wanted = {folder for folder in folders if folder and selection.wants(folder)}
    paths = [file.path for file in files]
    filled = {above for path in (*paths, *wanted) for above in way_to(path)[:-1]}
    return sorted(wanted.difference(filled, paths))


def _check_weights_taken(listed: list[SourceFile], files: list[SourceFile], selection: Selection) -> None:
    """Patterns meant for another format would take the name, for good, for a version with no weights."""
    if any(file.path.endswith(WEIGHTS) for file in files):
        return
    weights = [f.path for f in listed if f.path.endswith(WEIGHTS) and not selection.excludes(f.path)]
    if weights and (unmet := selection.unmet_includes([file.path for file in listed])):
        raise WeightlineError(
            Code.BAD_SOURCE,
            f"--include {shown(unmet[0])} matches nothing, so the version would have no weights; "
            f"include the source's own, such as {shown(min(weights))}",
        )


def _check_unfollowed_links(listed: list[SourceFile], files: list[SourceFile], selection: Selection) -> None:
    """An entry that cannot be read may stand for a folder, whose files the patterns would take."""
    names = {posixpath.basename(file.path) for file in files}
    for entry in listed:
        may_be_folder = entry.problem and not posixpath.splitext(entry.path)[1][1:].isalpha()
        if may_be_folder and any(selection.wants(f"{entry.path}/{name}") for name in names):
            raise bad_file(entry.path, entry.problem or "")


def _check_unmet_patterns(listed: list[SourceFile], files: list[SourceFile], selection: Selection) -> None:
    """Looks for mistyped patterns, which would publish a file, or omit one, for good.

    A pattern that matches nothing is not enough, since one list may serve many models.
    """
    paths, taken = [file.path for file in listed], [file.path for file in files]
    missed = [path for path in sorted(set(paths).difference(taken)) if not selection.excludes(path)]
    for flag, unmet, candidates, fate in (
        ("--exclude", selection.unmet_excludes(paths), taken, "published"),
        ("--include", selection.unmet_includes(paths), missed, "left out"),
    ):
        for word in unmet:
            if meant := selection.probably_meant(word, candidates):
                raise WeightlineError(
                    Code.BAD_SOURCE,
                    f"{flag} {shown(word)} matches nothing, so {shown(meant)} would be {fate}; "
                    f"correct the pattern (one for each {flag}), or drop it",
                )
        # .git and .cache are never listed.
        if told := [word for word in unmet if not word.startswith((".git", ".cache"))]:
            log.warning("Nothing in the source matches %s %s.", flag, ", ".join(map(shown, told)))


async def _match(files: list[SourceFile], saved: VersionView, storing: Storing) -> list[SourceFile]:
    """Hashes first, so that a name which is taken is refused with nothing uploaded."""
    if different := {(f.path, f.bytes) for f in files} ^ {(f.path, f.bytes) for f in saved.files}:
        raise name_taken(saved.version, min(different)[0])
    expected = {file.path: file.sha256 for file in saved.files}

    async def match_one(file: SourceFile) -> SourceFile:
        sha256 = file.sha256 or (await storing.hash(file)).sha256
        if sha256 != expected[file.path]:
            raise name_taken(saved.version, file.path)
        return replace(file, sha256=sha256)

    return await in_parallel(match_one, files, 8)


async def _check_unchanged(
    source: Source, selection: Selection, files: list[SourceFile], entries: list[FileEntry]
) -> None:
    """Otherwise a version could hold some bytes of one checkpoint and some of the next."""
    stored = {entry.path: entry for entry in entries}

    async def read_again(file: SourceFile) -> None:
        entry, chunk_list = stored[file.path], bytearray()
        async with aclosing(source.parts(file, PART_BYTES, 2)) as parts:
            async for part in parts:
                chunk_list += await asyncio.to_thread(hash_chunks, part, entry.chunk_bytes)
        if digest_of(bytes(chunk_list)) != entry.digest:
            raise changed(file.path)

    async def read_small_again(batch: Sequence[SourceFile]) -> None:
        for file, data in zip(batch, await source.read_whole(batch), strict=True):
            if digest_of(bytes(hash_chunks(data, stored[file.path].chunk_bytes))) != stored[file.path].digest:
                raise changed(file.path)

    doubted = [file for file in files if not source.vouches_for(file)]
    for _ in range(_MOST_LOOKS):
        small = {file: None for file in doubted if 0 < file.bytes <= _SMALL_BYTES}
        await in_parallel(read_small_again, source.batches(list(small)), 8)
        await in_parallel(read_again, [file for file in doubted if file not in small], 8)
        before, files = set(files), [file for file in await source.files() if selection.wants(file.path)]
        if different := _untouched(before) ^ _untouched(files):
            raise changed(min(file.path for file in different))
        if not (doubted := [file for file in files if file not in before]):
            return
    raise bad_file(doubted[0].path, "keeps being written, linked or given other rights; publish it when idle")


def _untouched(files: Iterable[SourceFile]) -> set[SourceFile]:
    return {replace(file, touched=0) for file in files}


def _counter(
    files: list[SourceFile], on_progress: Callable[[PublishProgress], None] | None
) -> Callable[[str, int], None]:
    total = sum(file.bytes for file in files)
    done_of: dict[str, int] = {}
    done = 0

    def count(path: str, file_done: int) -> None:
        nonlocal done
        done += file_done - done_of.get(path, 0)
        done_of[path] = file_done
        if on_progress is not None:
            on_progress(PublishProgress(done, total, path))

    return count
