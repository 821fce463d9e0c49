"""Orbax's checkpoints. On a disk it commits one by a rename, and everywhere by noting the time."""

import posixpath
import re
from collections.abc import Iterator

import msgspec

from weightline.publish.layouts.base import Finding, Listing, Verdict, beside

_UNCOMMITTED = "shows that a save of Orbax's did not finish; if it is left over, exclude its folder"
_TEMPORARY = re.compile(r".*?\.orbax-checkpoint-tmp[-\d]*(?=/)")


class _Checkpoint(msgspec.Struct):
    commit_timestamp_nsecs: int | None = 0


class _Tree(msgspec.Struct):
    use_ocdbt: bool | None = None


def read(listing: Listing) -> Iterator[Verdict]:
    for folder in sorted({found[0] for found in map(_TEMPORARY.match, listing.sizes) if found}):
        yield Verdict("Orbax", folder, tuple(listing.under(folder)), (Finding(folder, _UNCOMMITTED),))
    for path, stated in listing.documents("_CHECKPOINT_METADATA", _Checkpoint):
        if _TEMPORARY.match(path):
            continue
        # The mark comes after the last array, but only some releases and file systems have it.
        is_marked = beside(path, "commit_success.txt") in listing.sizes
        committed = stated is not None and (stated.commit_timestamp_nsecs is not None or is_marked)
        files = tuple(listing.under(folder := posixpath.dirname(path)))
        yield Verdict("Orbax", path, files, () if committed else (Finding(path, _UNCOMMITTED, folder),))
    for path, tree in listing.documents("_METADATA", _Tree):
        manifest = beside(path, "manifest.ocdbt")
        if tree and tree.use_ocdbt and not (listing.sizes.get(manifest) or _TEMPORARY.match(path)):
            yield Verdict("Orbax", path, findings=(listing.lack(path, "keeps its arrays under", manifest),))
