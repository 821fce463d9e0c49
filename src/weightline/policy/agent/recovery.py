"""Rebuilds the ledger from whatever a crash, an old disk or a meddler left. It reads no weights."""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from weightline.policy.agent import layout
from weightline.policy.agent.actions import Remove, Rename, Step, Sync
from weightline.policy.agent.durable import SYNC_REMOVALS
from weightline.policy.agent.events import Stamp, Surveyed
from weightline.policy.agent.ledger import Blob, Copy, Ledger, Stage
from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest


class Recovery(NamedTuple):
    ledger: Ledger
    steps: list[Step]
    """The ledger is true once these are done."""
    whole: dict[str, FileEntry]
    repairs: dict[str, Manifest]


def recover(survey: Surveyed, capacity_bytes: int, pinned: Collection[str], now: float) -> Recovery:
    files = survey.files
    ledger = Ledger(capacity_bytes)
    children: defaultdict[str, list[str]] = defaultdict(list)
    links: defaultdict[str, dict[str, Stamp]] = defaultdict(dict)
    for path in sorted([*files, *survey.folders]):
        top, *below = path.split("/", 2)
        if top not in layout.STORE_FOLDERS:
            ledger.used_bytes += files[path].bytes if path in files else 0
        elif len(below) == 1:
            children[top].append(below[0])
        elif below and top == layout.COPIES and path in files:
            links[below[0]][below[1]] = files[path]

    kept = set()
    for digest in children[layout.BLOBS]:
        if layout.blob_path(digest) in files:
            parts = [p for p in (layout.blob_path(digest), layout.chunk_list_path(digest)) if p in files]
            kept.update(parts)
            ledger.blobs[digest] = Blob(sum(layout.in_blocks(files[part].bytes) for part in parts))
            ledger.used_bytes += ledger.blobs[digest].cost

    whole: dict[str, FileEntry] = {}
    repairs: dict[str, Manifest] = {}
    for manifest in sorted(survey.manifests, key=lambda manifest: manifest.version):
        folder = copy_folder(manifest.version)
        if folder not in children[layout.COPIES]:
            continue
        present = {file.digest: file for file in manifest.files if _has_right_size(file, files)}
        whole |= present
        if links[folder].keys() == {file.path for file in manifest.files} and all(
            file.digest in present and links[folder][file.path] == files[layout.blob_path(file.digest)]
            for file in manifest.files
        ):
            ledger.add(Copy(manifest, now, Stage.LISTED))
            kept.update((layout.copy_path(manifest.version), layout.manifest_path(manifest.version)))
        else:
            repairs[manifest.version] = manifest
    for digest in whole:
        ledger.blobs[digest].whole = True

    for version in pinned:
        if version not in ledger.copies:
            _strand(ledger, version, links[copy_folder(version)], files)
            kept.update((layout.copy_path(version), layout.manifest_path(version)))
    return Recovery(ledger, _tidy(children, kept), whole, repairs)


def _has_right_size(file: FileEntry, files: dict[str, Stamp]) -> bool:
    blob, hashes = files.get(layout.blob_path(file.digest)), files.get(layout.chunk_list_path(file.digest))
    return bool(blob and hashes and (blob.bytes, hashes.bytes) == (file.bytes, layout.chunk_list_bytes(file)))


def _strand(ledger: Ledger, version: str, links: dict[str, Stamp], files: dict[str, Stamp]) -> None:
    """A live server reads this folder, so it and the blobs behind it stay as they are, whatever they are."""
    sizes = {stamp.inode: stamp.bytes for stamp in links.values()}
    inodes = {
        digest: stamp.inode for digest in ledger.blobs if (stamp := files.get(layout.blob_path(digest)))
    }
    ledger.stranded[version] = [digest for digest, inode in inodes.items() if inode in sizes]
    for digest in ledger.stranded[version]:
        ledger.blobs[digest].users += 1
        sizes.pop(inodes[digest], None)
    record = files.get(layout.manifest_path(version))
    ledger.used_bytes += sum(sizes.values()) + (record.bytes if record else 0)


def _tidy(children: dict[str, list[str]], kept: set[str]) -> list[Step]:
    def unwanted(top: str) -> list[str]:
        return [name for name in children.get(top, ()) if f"{top}/{name}" not in kept]

    if not any(children.values()):
        return []
    unlisted = unwanted(layout.COPIES)
    return [
        *(Remove(f"{layout.STAGING}/{name}") for name in unwanted(layout.STAGING)),
        *(Rename(f"{layout.COPIES}/{name}", f"{layout.STAGING}/{name}") for name in unlisted),
        # Also covers a rename that the last process did not live to sync.
        Sync((layout.COPIES,)),
        *(Remove(f"{layout.STAGING}/{name}") for name in unlisted),
        *(
            Remove(f"{top}/{name}")
            for top in (layout.MANIFESTS, layout.CHUNK_LISTS, layout.BLOBS)
            for name in unwanted(top)
        ),
        SYNC_REMOVALS,
    ]
