"""The sabotages take minutes to run, so here it is only checked that each still fits the source."""

import ast

import pytest

from tests.support.faults.sabotage import SAFEGUARDS, spoiled
from tests.support.paths import REPOSITORY


@pytest.mark.parametrize("name", SAFEGUARDS)
def test_each_sabotage_still_matches_the_source(name):
    for text in spoiled(REPOSITORY / "src", SAFEGUARDS[name]).values():
        ast.parse(text)
