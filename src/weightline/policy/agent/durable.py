"""The order of writes. Whichever step a crash or a loss of power follows, a folder in `copies` is whole."""

from collections.abc import Collection, Sequence

from weightline.policy.agent import layout
from weightline.policy.agent.actions import Link, MakeFolder, Remove, Rename, Stat, Step, Sync, Write
from weightline.records.manifests import Manifest

SYNC_REMOVALS = Sync((layout.STAGING, layout.MANIFESTS, layout.BLOBS, layout.CHUNK_LISTS))
"""Freed space is reused at once, so files that came back after a loss of power would break the cap."""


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
        Write(record, layout.encode_manifest(manifest)),
        *map(MakeFolder, folders),
        Stat(digests),
        *(Link(layout.blob_path(file.digest), f"{staged}/{file.path}") for file in manifest.files),
        Stat(digests),
        Sync((*contents, *folders, layout.BLOBS, layout.CHUNK_LISTS, layout.MANIFESTS)),
        Rename(staged, layout.copy_path(manifest.version)),
        Sync((layout.COPIES,)),
    ]


def remove(copies: Sequence[Manifest], digests: Collection[str] = ()) -> list[Step]:
    """The folders go in one step each, and for good, before any blob is deleted or repaired."""
    staying = tuple(sorted({file.digest for manifest in copies for file in manifest.files} - {*digests}))
    versions = [manifest.version for manifest in copies]
    return [
        *(Rename(layout.copy_path(v), layout.staged_path(v), missing_ok=True) for v in versions),
        *([Sync((layout.COPIES,))] if copies else []),
        Stat(staying),
        *(Remove(layout.staged_path(version)) for version in versions),
        Stat(staying),
        *(Remove(layout.manifest_path(version)) for version in versions),
        *(Remove(path(digest)) for digest in digests for path in (layout.blob_path, layout.chunk_list_path)),
        SYNC_REMOVALS,
    ]
