"""The usage markers that release 0.9.0 left for one site in one store.

imports/STORE/SEAT/rounds/N.open          round N has begun, so no earlier one counts
imports/STORE/SEAT/rounds/N.whole-HASH    with this, a site of 0.9.0 goes by the round's marks
imports/STORE/SEAT/marks/N/NAME           empty for a mark, and otherwise another site's bar
imports/STORE/SEAT/marks/N/NAME.ruling    the retirement for which it was barred
imports/pulses/STORE/SEAT/ID
"""

from contextlib import suppress

from weightline.common import checked_json
from weightline.origin import layout
from weightline.origin.listing import whole_sizes
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.records.rulings import Ruling

_RULING = ".ruling"


class Ledger:
    """Beside the origin's usual errors, its calls raise `Gone`."""

    def __init__(self, store: Origin, seat: str) -> None:
        self._bucket, self._folder = store.bucket, f"{layout.IMPORTS}/{store.hashed_as}/{seat}"
        self._pulses = f"{layout.IMPORTS}/pulses/{store.hashed_as}/{seat}"

    async def void(self, known: int) -> None:
        """Begins a round that never becomes whole, after the store's last and the `known` one."""
        keys = await whole_sizes(self._bucket, f"{self._folder}/rounds")
        numbers = (int(key.rpartition("/")[2].partition(".")[0]) for key in keys)
        await self._bucket.create(f"{self._folder}/rounds/{max([known, *numbers]) + 1}.open", b"")

    async def has_unexplained_bar(self) -> bool:
        sizes = await whole_sizes(self._bucket, f"{self._folder}/marks")
        return any(size and not (k.endswith(_RULING) or k + _RULING in sizes) for k, size in sizes.items())

    async def rulings(self) -> list[Ruling]:
        keys = [k for k in await whole_sizes(self._bucket, f"{self._folder}/marks") if k.endswith(_RULING)]
        rulings = []
        for content in await in_parallel(self._bucket.get, keys):
            with suppress(ValueError):  # Other sites tell of it too.
                rulings.append(checked_json.decode(content, Ruling))
        return rulings

    async def delete(self) -> None:
        """A site with no round is always asked. The rounds go first, since they vouch for the marks."""
        rounds = await self._bucket.sizes(f"{self._folder}/rounds")
        await in_parallel(self._bucket.delete, [key for key in rounds if not key.endswith(".open")])
        for folder in (self._folder, self._pulses):
            await in_parallel(self._bucket.delete, await self._bucket.sizes(folder))
