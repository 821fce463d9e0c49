"""The seeded simulations of promotions, that their judges notice what they should, and single stories."""

import pytest

from tests.support.simulation import apart
from tests.support.simulation.promotion_stories import STORIES
from tests.support.simulation.running import run

BREAKAGES = {
    "a site saves at the old origin": """
from weightline.sites import quorum
ballot = quorum.Ballot
quorum.Ballot = lambda *fields: ballot(*fields[:3])
""",
    "a site that is cut off promotes": """
import asyncio
from weightline.controller import election, origin_survey, promotion
promotion.is_majority = election.is_majority = lambda *_: True
origin_survey.OriginSurvey.who_reaches = lambda *_: asyncio.sleep(0, "")
promotion.check_writable = promotion.Promotion._leave_mark = lambda *_: asyncio.sleep(0)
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
Stores.find_promotion = never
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


BREAKAGES_OF_THE_VOTE = {
    "an epoch has two origins": """
from weightline.controller import election
election.is_majority = election.is_quorum = lambda *_: True
""",
    "the origin lacks an acknowledged version": """
from weightline.controller.election import Election
canvass = Election._canvass
Election._canvass = lambda self, asked, check: canvass(self, asked, None if asked.is_binding else check)
""",
}


def test_each_epoch_has_one_origin_and_that_has_every_acknowledged_version():
    counts, failures = run("--elections", "--seeds", 4)
    assert "failures" not in counts, failures


@pytest.mark.parametrize("invariant", BREAKAGES_OF_THE_VOTE)
def test_the_simulation_of_elections_notices(invariant):
    before = BREAKAGES_OF_THE_VOTE[invariant]
    runs = (run("--elections", "--first", first, "--seeds", 1, before=before) for first in range(16))
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)


@pytest.mark.parametrize("story", STORIES)
def test_the_story_ends_well(story):
    result = apart.tell("promotion_stories", story)
    assert result.returncode == 0, result.stderr[:6000]
