"""The catalog's backups in the stores. They are encrypted, since agents and publishers may read a bucket.

Each is a row of objects, whose names say all that a listing needs and are authenticated with their contents.
"""

import asyncio
import logging
import os
import re
from collections import defaultdict
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from typing import NamedTuple

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from weightline.origin import layout
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.every_store import name_of
from weightline.origin.store import Origin
from weightline.records.backups import Stamp
from weightline.records.reasons import Code, WeightlineError

PART_BYTES = 8 * 1024 * 1024
PART_S = 60.0
"""Compaction waits for a backup, so one that the origin does not take would let the catalog fill up."""
_NONCE_BYTES = 12
_KEY = re.compile(rf"{layout.BACKUPS}/([\w-]+)/(\d+)-(\d+)-(\d+)-(\d+)-(\w+)\.(\d+)(\.last)?", re.ASCII)

log = logging.getLogger(__name__)


class Label(NamedTuple):
    cluster: str
    generation: int
    setbacks: int
    """How often that generation was found to lack one of its own backups, as when all disks are put back."""
    revision: int
    """The backup has all up to this one."""
    taken_at: int
    key_id: str

    @property
    def series(self) -> tuple[int, int]:
        return self.generation, self.setbacks

    @property
    def stamp(self) -> Stamp:
        return self.generation, self.setbacks, self.revision, self.taken_at

    @property
    def name(self) -> str:
        return f"{self.generation}-{self.revision}"

    def key(self, index: int, is_last: bool) -> str:
        return f"{layout.BACKUPS}/{self.cluster}/{'-'.join(map(str, self[1:]))}.{index}{'.last' * is_last}"


class Backup(NamedTuple):
    label: Label
    sizes: dict[str, int]
    """By object."""

    @property
    def keys(self) -> list[str]:
        """Those that it must have, if it is whole."""
        return [self.label.key(index, index == len(self.sizes) - 1) for index in range(len(self.sizes))]

    @property
    def is_whole(self) -> bool:
        return self.sizes.keys() == {*self.keys}


Listings = dict[Origin, list[Backup]]


def whole_among(found: Listings) -> list[Label]:
    return sorted({each.label for there in found.values() for each in there if each.is_whole})


def id_of(secret: bytes) -> str:
    return blake3(b"id", key=secret).hexdigest(4)


async def listed(bucket: Bucket, cluster: str = "") -> list[Backup]:
    """Those of one cluster or of all, in order, and with those whose upload has not ended."""
    found = defaultdict[Label, dict[str, int]](dict)
    for key, size in (await bucket.sizes(f"{layout.BACKUPS}/{cluster}".rstrip("/"))).items():
        if parts := _KEY.fullmatch(key):
            generation, setbacks, revision, taken_at = map(int, parts.group(2, 3, 4, 5))
            found[Label(parts[1], generation, setbacks, revision, taken_at, parts[6])][key] = size
    return [Backup(label, found[label]) for label in sorted(found)]


async def write(bucket: Bucket, secret: bytes, label: Label, blocks: AsyncIterable[bytes]) -> None:
    held, index = bytearray(), 0

    async def put(is_last: bool) -> None:
        key, nonce = label.key(index, is_last), os.urandom(_NONCE_BYTES)
        sealed = await asyncio.to_thread(AESGCM(secret).encrypt, nonce, held, key.encode())
        async with asyncio.timeout(PART_S):
            await bucket.put(key, nonce + sealed)

    async for block in blocks:
        if len(held) >= PART_BYTES:
            await put(is_last=False)
            held, index = bytearray(), index + 1
        held += block
    await put(is_last=True)


async def read(found: Listings, secret: bytes, label: Label) -> AsyncIterator[bytes]:
    """Raises once it meets a part that no store has intact."""
    copies = _copies_of(found, label)
    for key in next(iter(copies.values())).keys:
        yield (await _part(copies, secret, key))[1]


async def copy(found: Listings, secret: bytes, label: Label, into: Origin) -> Backup | None:
    """It keeps the parts that are there. None if the other stores cannot give it."""
    copies = _copies_of(found, label)
    backup, there = next(iter(copies.values())), {key for each in found[into] for key in each.sizes}
    for key in (key for key in backup.keys if key not in there):
        try:
            sealed, _ = await _part(copies, secret, key)
        except WeightlineError as error:
            log.warning("cannot copy a backup of the catalog: %s", error)
            return None
        await into.bucket.put(key, sealed)
    return backup


def _copies_of(found: Listings, label: Label) -> dict[Origin, Backup]:
    return {store: e for store, there in found.items() for e in there if e.label == label and e.is_whole}


async def _part(stores: Iterable[Origin], secret: bytes, key: str) -> tuple[bytes, bytes]:
    """As it is stored, and decrypted."""
    trouble, spoilt = None, []
    for store in stores:
        try:
            sealed = await store.bucket.get(key)
            nonce, rest = sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:]
            return sealed, await asyncio.to_thread(AESGCM(secret).decrypt, nonce, rest, key.encode())
        except (Gone, InvalidTag, ValueError):
            spoilt.append(name_of(store))
        except WeightlineError as error:
            trouble = error
    message = f"{key} is lost or altered in {' and '.join(spoilt)}; use another backup"
    raise trouble or WeightlineError(Code.CONFLICT, message, "damaged_backup")


async def delete(bucket: Bucket, backups: Iterable[Backup]) -> None:
    for key in (key for backup in backups for key in backup.sizes):
        await bucket.delete(key)
