"""The seeded simulation of a mirror's promotion, and that its judge notices what it should."""

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    "a site saves at the old origin": """
from weightline.sites import quorum
ballot = quorum.Ballot
quorum.Ballot = lambda *fields: ballot(*fields[:3])
""",
    "a site that is cut off promotes": """
from weightline.controller import promotion
promotion.is_majority = lambda *_: True
async def never(self):
    return False
async def nothing(self, *_):
    pass
promotion.Promotion._origin_answers = never
from weightline.origin.bucket import Bucket
put = Bucket.put
Bucket.put = lambda self, key, data: nothing(self) if "promoted" in key else put(self, key, data)
""",
    "a file is deleted before every site": """
from weightline.controller.promotion import Promotion
one_origin = Promotion.one_origin
Promotion.one_origin = lambda self, deleting=False: one_origin(self)
""",
    "a restore from the old origin undoes": """
from weightline.origin.stores import Stores
async def never(self, records):
    return []
Stores.look_for_marks = never
Stores.with_those_of = lambda self, *_, but: [self.origin]
""",
}


def test_no_name_changes_and_nothing_retired_returns_through_a_promotion():
    counts, failures = run("--promotions", "--seeds", 2)
    assert "failures" not in counts, failures


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_promotions_notices(invariant):
    runs = (
        run("--promotions", "--first", first, "--seeds", 1, before=BREAKAGES[invariant]) for first in range(8)
    )
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)
