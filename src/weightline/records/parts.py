"""A part is what one rank of a replica needs of a version: its own files, and those that belong to no rank.

Nothing is stored for it but `Terms.parts`. Its name and record are derived from its version's, so whatever
holds, leases, moves or guards a copy takes a part for one more version.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from weightline.records.limits import MAX_FILES_IN_PARTS
from weightline.records.manifests import FileEntry, Manifest, Share
from weightline.records.names import PART_MARK, copy_name, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import MAX_DAMAGE, Version

REPEATS_BORNE = 0.02
"""The origin may send this much of a version again, in files that are too small to be worth a tree."""
MAX_SHARES = 32

Parts = tuple[tuple[str, ...], ...]
"""As `Terms.parts`."""


def part_names(version: Version) -> list[str]:
    """By rank."""
    return [copy_name(version.name, rank) for rank in range(len(version.terms.parts))]


def copy_names(version: Version) -> list[str]:
    """Every name under which a machine may hold files of the version."""
    return [version.name, *part_names(version)]


def check_parts(paths: Collection[str], machines: int, parts: Parts) -> None:
    """Refuses a division of these paths that no replica of so many machines could use."""
    if not parts:
        return
    if len(parts) != machines:
        problem = f"there are {len(parts)} parts for {machines} machines; each machine needs one"
    elif machines == 1:
        problem = "a replica of one machine needs every file, so it has no parts; give the number of machines"
    elif (empty := next((rank for rank, own in enumerate(parts) if not own), None)) is not None:
        problem = f"rank {empty} would have no files of its own"
    elif unknown := {path for own in parts for path in own}.difference(paths):
        problem = f"a part has the path {shown(min(unknown))}, which is not among the files"
    else:
        return
    raise WeightlineError(Code.BAD_REQUEST, problem)


def check_repeats(files: int, parts: Parts) -> None:
    """Every controller works through each part's files, so a new version's common ones count many times."""
    common = files - len({path for own in parts for path in own})
    if (count := sum(common + len(own) for own in parts)) > MAX_FILES_IN_PARTS:
        message = (
            f"the parts have {count:,} files together, since each also has the {common:,} that belong to no "
            f"rank; the limit is {MAX_FILES_IN_PARTS:,}, so publish it with --whole"
        )
        raise WeightlineError(Code.TOO_LARGE, message)


def in_order(parts: Iterable[Iterable[str]]) -> Parts:
    """The one form in which parts are stored and compared."""
    return tuple(tuple(sorted(set(own))) for own in parts)


def part_manifests(manifest: Manifest, parts: Parts) -> list[Manifest]:
    """By rank."""
    ranked = {path for own in parts for path in own}
    files = [
        tuple(f for f in manifest.files if f.path in own or f.path not in ranked) for own in map(set, parts)
    ]
    shares = _shares(manifest, files) if parts else []
    return [
        replace(
            manifest,
            version=copy_name(manifest.version, rank),
            files=own,
            shares=tuple(share for share, ranks in shares if rank in ranks),
        )
        for rank, own in enumerate(files)
    ]


def _shares(manifest: Manifest, files: list[tuple[FileEntry, ...]]) -> list[tuple[Share, tuple[int, ...]]]:
    """Groups the files by the ranks that need them, and returns the groups that are worth a tree."""
    needing: defaultdict[str, dict[int, None]] = defaultdict(dict)
    for rank, own in enumerate(files):
        for file in own:
            needing[file.digest][rank] = None
    groups: defaultdict[tuple[int, ...], list[str]] = defaultdict(list)
    repeated_bytes = Counter[tuple[int, ...]]()
    for digest, file in (distinct := manifest.distinct_files()).items():
        groups[ranks := tuple(needing[digest])].append(digest)
        repeated_bytes[ranks] += (len(ranks) - 1) * file.bytes
    excess = repeated_bytes.total() - REPEATS_BORNE * sum(file.bytes for file in distinct.values())
    shares: list[tuple[Share, tuple[int, ...]]] = []
    for ranks, size in repeated_bytes.most_common(MAX_SHARES):
        if excess > 0:
            shares.append(
                (Share(f"{manifest.version}{PART_MARK}s{len(shares)}", tuple(groups[ranks])), ranks)
            )
            excess -= size
    return shares


def part_record(version: Version, manifest: Manifest) -> Version:
    """The version as the part with this manifest sees it. Damage to other ranks' files does not count."""
    hashes = {file.sha256 for file in manifest.files} if version.damage else set()
    damage = tuple(each for each in version.damage if each.sha256 in hashes)
    is_all_known = 0 < len(version.damage) < MAX_DAMAGE
    return replace(
        version,
        name=manifest.version,
        manifest=manifest,
        origin_broken=version.origin_broken and (bool(damage) or not is_all_known),
        damage=damage,
        terms=replace(version.terms, machines=1, parts=()),
    )


def parts_of(version: Version) -> list[Version]:
    """By rank."""
    manifests = part_manifests(version.manifest, version.terms.parts) if version.terms.parts else ()
    return [part_record(version, each) for each in manifests]


def copy_record(version: Version, copy: str) -> Version | None:
    """The version itself, or its part of that name, if it has one."""
    if copy == version.name:
        return version
    return next((part for part in parts_of(version) if part.name == copy), None)
