"""The order of writes. Whichever step a crash or a loss of power follows, no torn copy is listed.

A `name` is that of a copy's folder, which also names its manifest's record.
"""

from collections.abc import Iterable, Mapping

from weightline.policy.agent import layout
from weightline.policy.agent.actions import (
    BeginFlush,
    FreeMemory,
    Link,
    MakeFolder,
    MakeInMemory,
    MoveFiles,
    OwnFile,
    Prune,
    Remove,
    RemoveSpare,
    Rename,
    Step,
    Sync,
    Write,
)
from weightline.policy.footprint import stored_list_bytes, subfolders
from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest

SYNC_REMOVALS = Sync((layout.STAGING, layout.MANIFESTS, layout.CHUNK_LISTS))
"""Makes deletions durable.

Their space is reused at once, so files that came back after a loss of power would break the cap.
"""


def trim_leftover(manifest: Manifest, files: Iterable[FileEntry], twins: Mapping[str, str]) -> list[Step]:
    """Leaves only what can become these files of the new copy.

    A path in `twins` may hold a version's last good file. If its twin cannot stand in for that, it stays and
    fails the job, since its room has been promised to others. The next try makes it the copy's own.
    """
    staged, paths = layout.staged_path(manifest.version), frozenset([*twins, *(file.path for file in files)])
    return [
        MoveFiles(layout.copy_path(manifest.version), staged),
        Prune(staged, paths, frozenset(subfolders(manifest))),
        *(RemoveSpare(f"{staged}/{f.path}", twins[f.path], f) for f in manifest.files if f.path in twins),
    ]


def make_folder(manifest: Manifest, links: Mapping[str, str], in_memory: bool = False) -> list[Step]:
    """Makes the staged folder, with links (by path) to other copies' files."""
    staged, folders = layout.staged_path(manifest.version), subfolders(manifest)
    return [
        MakeInMemory(staged, manifest.bytes) if in_memory else MakeFolder(staged),
        *(MakeFolder(f"{staged}/{folder}") for folder in folders),
        *(Link(existing, f"{staged}/{path}") for path, existing in links.items()),
    ]


def make_files(
    manifest: Manifest, files: Iterable[FileEntry], links: Mapping[str, str], migrated: bool
) -> list[Step]:
    """Creates the copy's own files. With `migrated`, they go on from where format 1 left off."""
    staged = layout.staged_path(manifest.version)
    steps: list[Step] = [Link(existing, f"{staged}/{path}") for path, existing in links.items()]
    for file in files:
        path = f"{staged}/{file.path}"
        if migrated:
            steps.append(Rename(f"{layout.STAGING}/{layout.UNFINISHED_BLOBS}/{file.digest}", path, True))
        steps.append(OwnFile(path, file.bytes))
    steps.append(Remove(layout.damage_mark(copy_folder(manifest.version))))
    return [*steps, Write(layout.manifest_path(manifest.version), layout.encode_manifest(manifest))]


def mark_damaged(versions: Iterable[str]) -> list[Step]:
    """A mark stays until its folder is deleted, or has become a new copy that is hashed from its start."""
    marks = (Write(layout.damage_mark(copy_folder(version)), b"") for version in versions)
    return [*marks, Sync((layout.MANIFESTS,))]


def flush(job: int, manifest: Manifest, read_back: bool = False) -> BeginFlush:
    """The action that syncs everything that a copy consists of, before `commit` makes it exist."""
    staged = layout.staged_path(manifest.version)
    lists = (layout.chunk_list_path(file.digest) for file in manifest.files if stored_list_bytes(file))
    records = (
        *dict.fromkeys(lists),
        layout.manifest_path(manifest.version),
        staged,
        *(f"{staged}/{folder}" for folder in subfolders(manifest)),
        layout.CHUNK_LISTS,
        layout.MANIFESTS,
    )
    return BeginFlush(job, staged, manifest.files, records, read_back)


def flush_record(job: int, version: str) -> BeginFlush:
    """For a copy in memory. After a reboot, its record says what is to be rebuilt."""
    return BeginFlush(job, layout.staged_path(version), (), (layout.manifest_path(version), layout.MANIFESTS))


def commit(version: str) -> list[Step]:
    return [Rename(layout.staged_path(version), layout.copy_path(version)), Sync((layout.COPIES,))]


def uncommit(name: str, is_evicted: bool = False) -> list[Step]:
    """The folder leaves `copies` in one step, and for good, before any of its files is deleted or repaired.

    Where it cannot be renamed, as in the lower layer of an overlay, it loses its record and then its files.
    Those may be a version's last, so only an eviction deletes them.
    """
    folder, staged = f"{layout.COPIES}/{name}", f"{layout.STAGING}/{name}"
    return [
        Rename(folder, staged, optional=True),
        Remove(f"{layout.MANIFESTS}/{name}"),
        Remove(folder) if is_evicted else MoveFiles(folder, staged),
        Sync((layout.COPIES,)),
    ]


def bequeath(version: str, heir: Manifest) -> list[Step]:
    """Links a copy's files into the staged folder of another, for good, and only then removes the copy."""
    return [*_stage_links(version, heir), *_remove_copy(version)]


def move_to_disk(backing: str, heir: Manifest) -> list[Step]:
    """A folder with the backing's files replaces the link into memory, so the copy's path never fails."""
    freeing = FreeMemory(copy_folder(heir.version))
    return [*_stage_links(backing, heir), *commit(heir.version), freeing, *_remove_copy(backing)]


def _stage_links(version: str, heir: Manifest) -> list[Step]:
    staged = layout.staged_path(heir.version)
    links = {file.path: f"{layout.copy_path(version)}/{file.path}" for file in heir.files}
    folders = (*(f"{staged}/{folder}" for folder in subfolders(heir)), staged, layout.STAGING)
    # If its old link into memory came back, the new folder would be cleared away with that.
    return [Remove(staged), Sync((layout.COPIES,)), *make_folder(heir, links), Sync(folders)]


def _remove_copy(version: str) -> list[Step]:
    name = copy_folder(version)
    return [*uncommit(name, is_evicted=True), *remove_leftover(name), SYNC_REMOVALS]


def remove_from_memory(name: str, keeps_record: bool = False) -> list[Step]:
    record, *rest = remove_leftover(name)
    return [*([] if keeps_record else [record]), *rest, FreeMemory(name)]


def remove_leftover(name: str) -> list[Step]:
    paths = [f"{top}/{name}" for top in (layout.MANIFESTS, layout.COPIES, layout.STAGING)]
    return [Remove(path) for path in (*paths, layout.damage_mark(name))]
