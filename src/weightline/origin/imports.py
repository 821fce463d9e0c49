"""What one store shows of the versions that one site may be using.

    imports/STORE/SEAT/rounds/N.open          the site has begun round N, so no earlier one counts
    imports/STORE/SEAT/rounds/N.whole-HASH    what it had when that began; until this is there, it has all
    imports/STORE/SEAT/marks/N/NAME           made once: as a mark by that site, or as a bar by another
    imports/STORE/SEAT/marks/N/NAME.ruling    the retirement for which it was barred
    imports/pulses/STORE/SEAT/ID              written again and again, so that an old copy of the store shows

No mark or bar is deleted but with a whole round that has ended, so no late request can undo one. STORE
keeps a provider's replication from copying one over the other.
"""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from blake3 import blake3
from msgspec import msgpack

from weightline.common import checked_json
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.listing import whole_sizes
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.records.base import Data
from weightline.records.rulings import Ruling

MARK, BAR = b"", b"barred"
_RULING = ".ruling"


class Had(Data):
    scope: tuple[str, ...]
    """As in `ImportRound`."""
    clusters: frozenset[str]
    """The ids under which the origin has the site's versions."""
    idle_s: dict[str, float]
    """For how long each known version had been unused. It is 0 for one that is marked."""
    cluster: str
    generation: int
    has_lost_writes: bool
    """Those of the site's catalog."""


class Rounds(NamedTuple):
    latest: int
    whole: int
    name: str
    """That of the object which makes the round `whole` so."""


def pulses_folder(store: Origin) -> str:
    return f"{layout.IMPORTS}/pulses/{store.hashed_as}"


class Ledger:
    """Beside the origin's usual errors, its calls raise `Gone`, and ValueError for a damaged object."""

    def __init__(self, store: Origin, seat: str) -> None:
        self._bucket, self._folder = store.bucket, f"{layout.IMPORTS}/{store.hashed_as}/{seat}"

    async def rounds(self) -> Rounds:
        names = [key.rpartition("/")[2] for key in await whole_sizes(self._bucket, f"{self._folder}/rounds")]
        numbered = [(int(name.partition(".")[0]), name) for name in names]
        whole = max((each for each in numbered if not each[1].endswith(".open")), default=(0, ""))
        return Rounds(max(numbered, default=(0, ""))[0], *whole)

    async def open(self, number: int = 0) -> bool:
        """That round, or else the next. It replaces one that never became whole, so no tries pile up."""
        before = await self.rounds()
        number = number or before.latest + 1
        is_new = await self._bucket.create(f"{self._folder}/rounds/{number}.open", b"")
        if before.whole < before.latest < number:
            await self._bucket.delete(f"{self._folder}/rounds/{before.latest}.open")
        return is_new and before.latest < number

    async def complete(self, number: int, had: Had) -> None:
        name = f"{number}.whole-{blake3(content := msgpack.encode(had)).hexdigest(16)}"
        await self._bucket.create(f"{self._folder}/rounds/{name}", content)

    async def had(self, rounds: Rounds) -> Had:
        content = await self._bucket.get(f"{self._folder}/rounds/{rounds.name}")
        if not rounds.name.endswith(blake3(content).hexdigest(16)):
            raise ValueError(f"{self._folder}/rounds/{rounds.name} is damaged")
        return msgpack.decode(content, type=Had)

    async def delete_before(self, number: int) -> None:
        """The rounds go first, since nothing else shows that their marks have."""
        for folder in (f"{self._folder}/rounds", f"{self._folder}/marks"):
            keys = await self._bucket.sizes(folder)
            old = (k for k in keys if int(k[len(folder) + 1 :].replace("/", ".").partition(".")[0]) < number)
            await in_parallel(self._bucket.delete, old)

    async def peek(self, number: int, version: str, suffix: str = "") -> bytes | None:
        with suppress(Gone):
            return await self._bucket.get(self._key(number, version) + suffix)
        return None

    async def settle(self, number: int, version: str, wanted: bytes) -> bool:
        """Makes a mark or a bar, unless the other is there. One write decides, so it takes one round trip."""
        key = self._key(number, version)
        return await self._bucket.create(key, wanted) or await self._bucket.get(key) == wanted

    async def mark(self, number: int, version: str) -> bool | Ruling:
        """For a site in that round. False if a retirement is being decided."""

        async def mark_in(each: int) -> bool | Ruling:
            won, ruling = await asyncio.gather(
                self.settle(each, version, MARK), self.peek(each, version, _RULING)
            )
            return checked_json.decode(ruling, Ruling) if ruling else won

        verdict, rounds = await asyncio.gather(mark_in(number), self.rounds())
        # The site's catalog or this store may have been set back, and others go by the store.
        return await mark_in(rounds.whole) if verdict is True and rounds.whole not in (0, number) else verdict

    async def explain_bar(self, number: int, ruling: Ruling) -> None:
        await self._bucket.create(self._key(number, ruling.name) + _RULING, checked_json.encode(ruling))

    async def unexplained_bars(self) -> set[str]:
        sizes = await whole_sizes(self._bucket, f"{self._folder}/marks")
        return {k for k, size in sizes.items() if size and not (k.endswith(_RULING) or k + _RULING in sizes)}

    async def rulings(self) -> list[Ruling]:
        keys = [k for k in await whole_sizes(self._bucket, f"{self._folder}/marks") if k.endswith(_RULING)]
        rulings = []
        for content in await in_parallel(self._bucket.get, keys):
            with suppress(ValueError):  # Other sites tell of it too, and no round could ever end otherwise.
                rulings.append(checked_json.decode(content, Ruling))
        return rulings

    def _key(self, number: int, version: str) -> str:
        return f"{self._folder}/marks/{number}/{layout.name_hash_in(layout.version_key(version))}"
