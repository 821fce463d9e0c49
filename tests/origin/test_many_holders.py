"""When most holders of a version evict it at once, one of the few that keep it vouches."""

from tests.origin.test_departures import WEIGHTS, Fleet
from weightline.policy.keepers import keeper_rank


async def test_the_search_goes_on_past_any_number_of_holders_that_refuse(origin, tmp_path):
    fleet = Fleet(origin.writer(), tmp_path)
    await fleet.publish("m:1", w=WEIGHTS)
    willing, *refusing, asker = sorted((f"m{i}" for i in range(30)), key=lambda m: keeper_rank(m, "m:1"))
    for name in (*refusing, asker):
        fleet.add(name, "m:1", condition="damaged")
    fleet.add(willing, "m:1")
    assert await fleet.holders.find(fleet.catalog.state.versions["m:1"], [asker], asker) == willing
