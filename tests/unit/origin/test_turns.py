"""Many sites that need the same proof at once."""

import asyncio

import pytest

from tests.support.policy.scheduling import manifest
from weightline.origin.turns import SharedProof
from weightline.policy.sites.proofs import Turns
from weightline.records.proofs import Attempt, Turn


@pytest.mark.parametrize(("shows_in", "reads"), [("nothing", 1), ("a read", 12), ("a look", 12)])
async def test_one_sound_read_serves_all_but_none_hides_damage(shows_in, reads):
    turns, readers = Turns(), list[str]()

    async def prove(site: str) -> Turn:
        async def ask(attempt: Attempt) -> Turn:
            await asyncio.sleep(0)
            return tell(attempt)

        def tell(attempt: Attempt) -> Turn:
            return turns.answer(site, attempt, 0)

        async def lost_among(read: bool) -> tuple[str, ...]:
            readers.extend([site] * read)
            await asyncio.sleep(0.001)
            return ("file",) * (shows_in == "a look" or (read and shows_in == "a read"))

        return await SharedProof(manifest("m:1").files, ask, tell, lost_among, lambda: 600, int, bool).run()

    proofs = await asyncio.gather(*(prove(f"s{number}") for number in range(12)))
    assert len(readers) == reads
    assert all(0 < each.counts_s <= 600 if shows_in == "nothing" else each.lost for each in proofs)
