"""A fleet's register of the names that are taken. Unlike a claim, it cannot be lost unnoticed.

A name that has no claim may be free, or its claim may be lost. But each shelf of the register exists from the
fleet's first day, so a name is shown to be free by an object that is there, and lacks it.

No object is ever replaced, since not every origin can make that conditional. A writer adds one with all of
those that it has read, deletes those, and repeats this until each that is left has its entries.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from zlib import crc32

from blake3 import blake3

from weightline.origin import layout
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.listing import read_listed
from weightline.origin.tasks import NextCall, in_parallel
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Taken

SHELVES = 16
_HASH_BYTES = 12
_ENTRY_BYTES = 2 * _HASH_BYTES
"""The hashes of a name and of its contents."""
_MOST_TRIES = 30


def shelf_of(name: str) -> int:
    return crc32(name.encode()) % SHELVES


class Shelf:
    def __init__(self, bucket: Bucket, fleet: str, number: int) -> None:
        self._bucket = bucket
        self._folder = f"{layout.FLEETS}/{fleet}/names/{number:x}"
        self._seen: dict[str, bytes] = {}
        self._waiting: set[bytes] = set()
        self._read_with_others = NextCall(self._read)
        self._enter_with_others = NextCall(self._enter_waiting)

    async def contents_of(self, name: str) -> tuple[str, ...] | None:
        """Empty if the name is free, and None if the shelf is lost."""
        if not (whole := self._whole(await self._read_with_others())):
            return None
        return tuple(sorted({each.hex() for body in whole for each in _contents(body, _hash(name.encode()))}))

    async def has_only(self, names: Iterable[str]) -> bool:
        """Whether it shows every other name to be free."""
        whole, hashes = self._whole(await self._read()), {_hash(name.encode()) for name in names}
        return bool(whole) and all(each[:_HASH_BYTES] in hashes for body in whole for each in _entries(body))

    async def enter(self, names: Iterable[Taken], are_all: bool = False) -> bool:
        """False if the shelf is lost. It is begun anew only if these `are_all` that belong on it.

        Callers share a write, since writers that race must each write again for the others.
        """
        wanted = {_hash(each.name.encode()) + bytes.fromhex(one) for each in names for one in each.contents}
        if are_all:
            return await self._enter(wanted, are_all)
        self._waiting |= wanted
        return await self._enter_with_others()

    async def copy_to(self, other: "Shelf") -> bool:
        """The copy lags, as the shelf of an origin that was set back does, and the votes make up for both."""
        whole = self._whole(await self._read())
        return bool(whole) and await other._enter({e for body in whole for e in _entries(body)}, are_all=True)

    async def _enter_waiting(self) -> bool:
        wanted, self._waiting = self._waiting, set()
        return await self._enter(wanted, are_all=False)

    async def _enter(self, wanted: set[bytes], are_all: bool) -> bool:
        for _ in range(_MOST_TRIES):
            whole = self._whole(objects := await self._read())
            if not (whole or are_all):
                return False
            if whole and all(_has(body, entry) for body in whole for entry in wanted):
                return True
            await self._write(_joined({*whole}, wanted))
            await in_parallel(self._bucket.delete, objects)
        raise self._unusable("does not keep what is written to")

    async def _write(self, body: bytes) -> None:
        key = f"{self._folder}/{layout.new_id()}"
        try:
            await self._bucket.put(key, content := body + self._checksum(body))
        except Gone:
            raise self._unusable("answers 404 to a write in") from None
        self._seen = self._seen | {key: content}

    async def _read(self) -> dict[str, bytes]:
        async def read(key: str) -> bytes | None:
            # Racing writers delete what was just listed, and the next listing shows that anyway.
            return self._seen.get(key) or await read_listed(self._bucket, key, sizes[key], key in missed)

        missed = set[str]()
        for _ in range(_MOST_TRIES):
            try:
                # A false listing is empty, which only makes the shelf look lost.
                sizes = await self._bucket.sizes(self._folder)
            except Gone:
                raise self._unusable("answers 404 to a listing of") from None
            read_in_turn = zip(sizes, await in_parallel(read, sizes), strict=True)
            objects = {key: content for key, content in read_in_turn if content is not None}
            if len(objects) == len(sizes):
                self._seen = {key: content for key, content in objects.items() if self._is_whole(content)}
                return objects
            missed |= sizes.keys() - objects.keys()
        raise self._unusable("has too many writers in")

    def _whole(self, objects: dict[str, bytes]) -> list[bytes]:
        return [content[:-_HASH_BYTES] for content in filter(self._is_whole, objects.values())]

    def _is_whole(self, content: bytes) -> bool:
        return content[-_HASH_BYTES:] == self._checksum(content[:-_HASH_BYTES])

    def _checksum(self, body: bytes) -> bytes:
        return _hash(self._folder.encode() + body)

    def _unusable(self, problem: str) -> WeightlineError:
        return WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{self._bucket.access.url} {problem} {self._folder}")


def _entries(body: bytes) -> list[bytes]:
    return [body[at : at + _ENTRY_BYTES] for at in range(0, len(body), _ENTRY_BYTES)]


def _place(body: bytes, start: bytes) -> int:
    """Of the first entry that does not sort before those bytes. Every release has written them in order."""
    places = range(0, len(body), _ENTRY_BYTES)
    return _ENTRY_BYTES * bisect_left(places, start, key=lambda at: body[at : at + _ENTRY_BYTES])


def _has(body: bytes, entry: bytes) -> bool:
    return body.startswith(entry, _place(body, entry))


def _contents(body: bytes, hashed_name: bytes) -> Iterator[bytes]:
    at = _place(body, hashed_name)
    while body.startswith(hashed_name, at):
        yield body[at + _HASH_BYTES : (at := at + _ENTRY_BYTES)]


def _joined(bodies: set[bytes], entries: set[bytes]) -> bytes:
    """Mostly there is one body, which is not taken apart."""
    body = bodies.pop() if len(bodies) == 1 else b""
    pieces, done = list[bytes](), 0
    for entry in sorted(entries.union(*map(_entries, bodies))):
        if not body.startswith(entry, at := _place(body, entry) if body else 0):
            pieces += body[done:at], entry
            done = at
    return b"".join([*pieces, body[done:]])


def _hash(data: bytes) -> bytes:
    return blake3(data).digest(_HASH_BYTES)
