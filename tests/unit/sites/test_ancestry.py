"""A site imports the releases that it has skipped, if they can lead on from a copy that it holds."""

import pytest

from tests.support.policy.rebuilding import delta_between, release
from weightline.policy.state import CatalogState
from weightline.records.machines import Inventory
from weightline.records.versions import Version
from weightline.sites.ancestry import Ancestry


@pytest.mark.parametrize(
    ("held", "barred", "imported"), [(True, None, [4, 3, 2, 1]), (False, None, [4]), (True, 2, [4, 3, 2])]
)
async def test_it_goes_back_until_a_release_is_known_or_of_no_use(held, barred, imported):
    state = CatalogState()

    async def make_known(name: str) -> None:
        number = int(name.partition(":")[2])
        delta = delta_between(release(number - 1), release(number))
        state.apply(Version(name, release(number), 1, 0.0, delta=delta, barred=number == barred))

    await make_known("hot:0")
    state.apply(Inventory("m0", 1, 1, ("hot:0",) * held, ""))
    await make_known("hot:4")
    await Ancestry(lambda: state, make_known).trace(["hot:4"], 60)
    assert list(state.versions) == [f"hot:{number}" for number in (0, *imported)]
    assert bool(state.rebuild_on("m0", "hot:4")) == (held and not barred)
