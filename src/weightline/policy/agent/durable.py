"""The order of writes. Whichever step a crash or a loss of power follows, a folder in `copies` is whole."""

from collections.abc import Iterable

from msgspec import json

from weightline.policy.agent import layout
from weightline.policy.agent.actions import Link, MakeFolder, Remove, Rename, Stat, Step, Sync, Write
from weightline.records.manifests import Manifest


def save_chunk_lists(chunk_lists: dict[str, bytes]) -> list[Step]:
    """They are synced with the first copy that uses them."""
    return [Write(layout.chunk_list_path(digest), hashes) for digest, hashes in chunk_lists.items()]


def commit_copy(manifest: Manifest) -> list[Step]:
    """Two rounds of syncs: everything that the copy consists of, then the rename that makes it exist."""
    digests = tuple(manifest.distinct_files())
    staged = layout.staged_path(manifest.version)
    folders = [staged, *(f"{staged}/{folder}" for folder in layout.subfolders(manifest))]
    record = layout.manifest_path(manifest.version)
    contents = [*map(layout.blob_path, digests), *map(layout.chunk_list_path, digests), record]
    return [
        Write(record, json.encode(manifest)),
        *map(MakeFolder, folders),
        Stat(digests),
        *(Link(layout.blob_path(file.digest), f"{staged}/{file.path}") for file in manifest.files),
        Stat(digests),
        Sync((*contents, *folders, layout.BLOBS, layout.CHUNK_LISTS, layout.MANIFESTS)),
        Rename(staged, layout.copy_path(manifest.version)),
        Sync((layout.COPIES,)),
    ]


def unlist_copy(manifest: Manifest) -> list[Step]:
    """The folder goes in one step, and for good, before any of its blobs is deleted or repaired."""
    digests = tuple(manifest.distinct_files())
    staged = layout.staged_path(manifest.version)
    return [
        Rename(layout.copy_path(manifest.version), staged),
        Sync((layout.COPIES,)),
        Stat(digests),
        Remove(staged),
        Stat(digests),
        Remove(layout.manifest_path(manifest.version)),
    ]


def delete_files(digests: Iterable[str]) -> list[Step]:
    return [Remove(path(digest)) for digest in digests for path in (layout.blob_path, layout.chunk_list_path)]
