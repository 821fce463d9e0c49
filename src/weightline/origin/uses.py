"""An index of the holds by file, so that a purge reads only the holds that concern it.

Each entry is an empty object, and is there for as long as its hold is. Release 0.8.0 writes
none, so the index counts only once every cluster on the origin has said that its holds are in it. A restore
can take a cluster back to 0.8.0, so it must say that again for each beacon that such a release may have left.
"""

import sys
from collections import Counter
from collections.abc import Collection
from functools import partial

from msgspec import DecodeError, json

from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.listing import read_listed, whole_pages, whole_sizes
from weightline.origin.tasks import in_parallel
from weightline.records.reasons import Code, WeightlineError

COMPLETE = f"{layout.USES}/complete"
STILL_INDEXED = ".indexed"
"""Ends the key of a beacon whose catalog 0.8.0 cannot open, if those of all before it end so too."""
MOST_ENTRIES = 512
"""A hold on more files has a single entry, which every purge follows."""
MOST_LOOKS = 4_000
"""For more files than this, it is cheaper to go through all versions."""
_ANY_FILE = "any"
_BYTES_A_HASH = len(json.encode("0" * 64)) + 1

Beside = Collection[str] | None
"""The hashed names of the versions that only a store knows of, or None if any may be such.

Their holds are read even if the index lacks them, since one lost entry would otherwise free their files.
"""


async def put_hold(bucket: Bucket, hold: str, hashes: Collection[str]) -> None:
    await in_parallel(lambda key: bucket.put(key, b""), entries(hold, hashes))
    await bucket.put(hold, json.encode(sorted(hashes)))


async def drop_hold(bucket: Bucket, hold: str, hashes: Collection[str]) -> None:
    await bucket.delete(hold)
    await in_parallel(bucket.delete, entries(hold, hashes))


async def read_hold(bucket: Bucket, hold: str, size: int) -> list[str] | None:
    """None if it has been deleted since it was listed."""
    try:
        content = await read_listed(bucket, hold, size)
        return None if content is None else json.decode(content, type=list[str])
    except (DecodeError, UnicodeDecodeError):
        message = f"{hold} is damaged at the origin, so the files that it protects are unknown"
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None


def vouchers(clusters: Collection[str], beacons: Collection[str]) -> set[str]:
    """The keys by which those clusters say that their holds are in the index."""
    doubted = (key.split("/")[2:] for key in beacons if not key.endswith(STILL_INDEXED))
    names = (*clusters, *(".".join(parts) for parts in doubted if parts[0] in clusters))
    return {f"{COMPLETE}/{name}" for name in names}


async def users_of(bucket: Bucket, hashes: Collection[str], beside: Beside = ()) -> set[str] | None:
    """The hashed names of all versions that may hold one of these files. None if any may."""
    if beside is None:
        return None
    folders = layout.CATALOGS, layout.CONTROLLERS, COMPLETE
    lists, beacons, complete = await in_parallel(partial(whole_sizes, bucket), folders)
    is_whole = complete and vouchers({key.split("/")[2] for key in lists}, beacons) <= complete.keys()
    if not is_whole or len(hashes) > MOST_LOOKS:
        return None
    found = await in_parallel(lambda file: whole_sizes(bucket, f"{layout.USES}/{file}"), (_ANY_FILE, *hashes))
    return {name_hash_in(key) for listed in found for key in listed}.union(beside)


def folders_for(sha256: str) -> tuple[str, str]:
    """Each hold on that file has an entry in one of them."""
    return f"{layout.USES}/{sha256}", f"{layout.USES}/{_ANY_FILE}"


def name_hash_in(entry: str) -> str:
    return entry.split("/")[3].partition(".")[0]


async def enter_all(bucket: Bucket) -> None:
    """Writes the entries that an earlier release has left out, or that the store has lost."""
    holds, entered = await whole_sizes(bucket, layout.HOLDS), Counter[str]()
    async for page in whole_pages(bucket, layout.USES):
        for _, _, file, hold in (one["path"].split("/", 3) for one in page):
            entered[f"{layout.HOLDS}/{hold.replace('.', '/', 1)}"] += sys.maxsize if file == _ANY_FILE else 1

    async def enter(hold: str) -> None:
        for key in entries(hold, await read_hold(bucket, hold, holds[hold]) or ()):
            await bucket.put(key, b"")

    await in_parallel(enter, (key for key, size in holds.items() if entered[key] < size // _BYTES_A_HASH), 8)


def entries(hold: str, hashes: Collection[str]) -> list[str]:
    name = hold.removeprefix(f"{layout.HOLDS}/").replace("/", ".")
    files = hashes if len(hashes) <= MOST_ENTRIES else [_ANY_FILE]
    return [f"{layout.USES}/{file}/{name}" for file in files]
