"""Rebuilds the account of the store from what a crash, an old disk or another program left on the disk."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from weightline.policy.agent import durable, layout
from weightline.policy.agent.actions import Remove, Step, Sync
from weightline.policy.agent.disk_usage import Copy, DiskUsage, HeldFile, Links, Stage
from weightline.policy.agent.events import DiskScanned, Stamp, Stamps
from weightline.policy.footprint import (
    BLOCK_BYTES,
    Room,
    footprint_in_memory,
    in_blocks,
    overhead,
    refuses_links,
    shareable_files,
    stored_list_bytes,
    total_of,
)
from weightline.records.machines import copy_folder
from weightline.records.manifests import MANIFEST_FORMAT, Manifest


class Recovery(NamedTuple):
    usage: DiskUsage
    steps: list[Step]
    """Clean-up work. The account of space is an upper bound whether or not it succeeds."""
    stray_bytes: int
    """What the account of space includes only until the steps have succeeded."""
    repairs: dict[str, Manifest]
    damaged: set[str]
    """The versions whose folders hold wrong bytes, or lack some."""
    lost_from_memory: list[Manifest]


def recover(
    survey: DiskScanned,
    capacity_bytes: int,
    pinned: Collection[str],
    now: float,
    known_damage: Collection[str] = (),
    must_keep: Collection[str] = (),
) -> Recovery:
    usage = DiskUsage(capacity_bytes, unit := survey.unit_bytes)
    usage.used_bytes = layout.OWN_FOLDERS * (unit - BLOCK_BYTES)
    # By store folder, then by name in it, then by path below that name.
    tree: dict[str, defaultdict[str, Stamps]] = {top: defaultdict(dict) for top in layout.STORE_FOLDERS}
    foreign: dict[int, int] = {}
    for path in sorted([*survey.files, *survey.folders]):
        top, *below = path.split("/", 2)
        stamp = survey.files.get(path)
        if top not in tree:
            foreign |= {stamp.inode: stamp.bytes} if stamp else {}
        elif below:
            inside = tree[top][below[0]]
            if stamp:
                inside["".join(below[1:])] = stamp
    usage.count_foreign(sum(foreign.values()))
    # A link to a staged folder stands in for it until the commit, and is no copy.
    stand_ins = [name for name in tree[layout.STAGING] if "" in tree[layout.COPIES].get(name, ())]
    for name in stand_ins:
        del tree[layout.COPIES][name]
    # A pin that came before the write-back is on a staged folder, whose flush is taken up again.
    early = ({*map(copy_folder, pinned)} & tree[layout.STAGING].keys()) - tree[layout.COPIES].keys()
    folders = tree[layout.COPIES] | {name: tree[layout.STAGING].pop(name) for name in sorted(early)}

    found = {m.version: m for m in survey.manifests if copy_folder(m.version) in folders}
    damaged = {layout.version_in(name) for name in folders if name + layout.DAMAGED in tree[layout.MANIFESTS]}
    damaged |= {version for version in known_damage if copy_folder(version) in folders or version in pinned}
    damaged |= {v for v, m in found.items() if v in pinned and _lacks_files(m, folders[copy_folder(v)])}
    whole = [
        manifest
        for version, manifest in sorted(found.items())
        if version not in damaged and _is_whole(manifest, folders[copy_folder(version)], survey.files)
    ]
    stranded = [version for version in pinned if version not in {manifest.version for manifest in whole}]
    names = [copy_folder(version) for version in (*(manifest.version for manifest in whole), *stranded)]
    links = Counter(
        stamp.inode for name in {*names} - survey.in_memory for stamp in folders.get(name, {}).values()
    )
    inodes: dict[int, HeldFile] = {}
    for manifest in whole:
        name = copy_folder(manifest.version)
        copy = Copy(manifest, now, Stage.RESERVED if name in early else Stage.LISTED, exposed=name in early)
        if record := survey.files.get(layout.manifest_path(manifest.version)):
            copy.used_at = copy.checked_at = min(now, record.modified_ns / 1e9)
        if name in survey.in_memory:
            copy.in_memory = True
            usage.add(copy, footprint_in_memory(manifest, unit))
        else:
            _list(usage, copy, folders[name], links, inodes)
    intact = []
    for version in stranded:
        manifest = found.get(version, Manifest(MANIFEST_FORMAT, version, ()))
        fault = "a file does not match its checksum" if version in damaged else "its folder is incomplete"
        copy = Copy(manifest, now, Stage.WITHDRAWN, fault=fault)
        if copy_folder(version) in early:
            copy.folder = layout.staged_path(version)
        copy.in_memory = copy_folder(version) in survey.in_memory
        folder = folders.get(copy_folder(version), {})
        own = {file.path: folder[file.path] for file in manifest.files if file.path in folder}
        is_intact = version not in damaged and not copy.staged and _is_whole(manifest, own, survey.files)
        intact += [manifest] * is_intact
        _strand(usage, copy, {} if copy.in_memory else folder, inodes, is_intact)

    # A fetch into memory goes on from what it has, unless the first orders no longer want it.
    for manifest in survey.manifests:
        name = copy_folder(manifest.version)
        begun = (
            tree[layout.STAGING].get(name, {}) if name in survey.in_memory.difference(folders, names) else {}
        )
        if begun.keys() == {file.path for file in manifest.files} and any(s.bytes for s in begun.values()):
            usage.add(
                Copy(manifest, now, advanced_at=now, in_memory=True), footprint_in_memory(manifest, unit)
            )
            names.append(name)
            del tree[layout.STAGING][name]

    marks = (name + layout.DAMAGED for name in folders)
    # The record of a kept release is all that says how to make it again, so it stays through further crashes.
    owed = {copy_folder(m.version): m for m in survey.manifests if m.version in must_keep}
    kept = {layout.MANIFESTS: {*names, *marks, *owed}, layout.CHUNK_LISTS: _listed_digests(whole + intact)}
    strays = [(top, name) for top in kept for name in tree[top] if name not in kept[top]]
    stray_bytes = sum(_room(tree[top][name].values(), unit).bytes for top, name in strays)
    usage.used_bytes += stray_bytes
    steps: list[Step] = [Remove(f"{top}/{name}") for top, name in strays]
    steps += [Remove(f"{layout.COPIES}/{name}") for name in stand_ins if name not in early]
    for name in sorted(survey.in_memory.difference(names)):
        steps += durable.remove_from_memory(name, keeps_record=name in owed)
        folders.pop(name, None)
        tree[layout.STAGING].pop(name, None)
    for name, files in tree[layout.STAGING].items():
        if name in names:
            stray_bytes += _room(files.values(), unit).bytes
            usage.used_bytes += _room(files.values(), unit).bytes
            steps.append(Remove(f"{layout.STAGING}/{name}"))
        else:
            usage.add_leftover(name, _room(files.values(), unit), _links(files, inodes, unit))
    for name in sorted(folders.keys() - names):
        usage.add_leftover(name, _room(folders[name].values(), unit), _links(folders[name], inodes, unit))
        steps += durable.uncommit(name)
    if any(tree.values()):
        # The first also covers a commit that the last process did not live to sync.
        steps = [Sync((layout.COPIES,)), *steps, durable.SYNC_REMOVALS]
    repairs = {v: m for v, m in found.items() if v not in usage.copies}
    lost = [repairs.pop(version) for version in sorted(repairs) if copy_folder(version) in survey.in_memory]
    lost += [
        each for name, each in sorted(owed.items()) if name not in {*folders, *names} and each not in lost
    ]
    return Recovery(usage, steps, stray_bytes, repairs, damaged, lost)


def _lacks_files(manifest: Manifest, folder: Stamps) -> bool:
    return any(file.path not in folder or folder[file.path].bytes != file.bytes for file in manifest.files)


def _is_whole(manifest: Manifest, folder: Stamps, everything: Stamps) -> bool:
    """Whether a copy is whole as far as names and sizes show. The bytes are read before a pin."""
    if {path: stamp.bytes for path, stamp in folder.items()} != {f.path: f.bytes for f in manifest.files}:
        return False
    digests: dict[int, str] = {}
    for file in manifest.files:
        hashes = everything.get(layout.chunk_list_path(file.digest))
        if stored_list_bytes(file) not in (0, hashes and hashes.bytes):
            return False
        if digests.setdefault(folder[file.path].inode, file.digest) != file.digest:
            return False
    return True


def _list(
    usage: DiskUsage, copy: Copy, folder: Stamps, links: Counter[int], inodes: dict[int, HeldFile]
) -> None:
    """Books the files as they are linked in fact. Format 1 also linked files that are now private."""
    shareable, files = shareable_files(copy.manifest), {}
    for entry in copy.manifest.files:
        inode = folder[entry.path].inode
        file = inodes.get(inode)
        if file is None or file.entry.digest != entry.digest:
            file = inodes[inode] = HeldFile(entry, usage.unit_bytes, shareable=True, whole=True)
        file.shareable &= entry.digest in shareable
        files[entry.path] = file
    shared = {f: None for path, f in files.items() if f.shareable or links[folder[path].inode] > 1}
    own = total_of(file.room for file in files.values() if file not in shared)
    copy.outdated = refuses_links(copy.manifest) and any(stamp.links > 1 for stamp in folder.values())
    usage.enter(copy, files, list(shared), own.plus(overhead(copy.manifest, usage.unit_bytes)))


def _strand(
    usage: DiskUsage, copy: Copy, folder: Stamps, inodes: dict[int, HeldFile], is_intact: bool
) -> None:
    """Counts a folder that a live server reads, and leaves it as it is, whatever it holds."""
    files = {path: inodes[stamp.inode] for path, stamp in folder.items() if stamp.inode in inodes}
    own = _room((stamp for path, stamp in folder.items() if path not in files), unit := usage.unit_bytes)
    # They can be read for a server that is yet to be offered, or by peers, but nothing relies on them.
    unknown = {f.path: HeldFile(f, unit, shareable=False, whole=is_intact) for f in copy.manifest.files}
    own = own.plus(overhead(copy.manifest, unit))
    usage.enter(copy, unknown | files, list(dict.fromkeys(files.values())), own)


def _listed_digests(manifests: Iterable[Manifest]) -> set[str]:
    return {file.digest for manifest in manifests for file in manifest.files if stored_list_bytes(file)}


def _links(folder: Stamps, inodes: dict[int, HeldFile], unit: int) -> Links:
    return {inodes.get(s.inode, s.inode): in_blocks(s.bytes, unit) for s in folder.values() if s.links > 1}


def _room(stamps: Iterable[Stamp], unit: int) -> Room:
    """The room that a folder with these files takes."""
    sizes = {stamp.inode: in_blocks(stamp.bytes, unit) for stamp in stamps}
    return Room(unit + sum(sizes.values()), 1 + len(sizes))
