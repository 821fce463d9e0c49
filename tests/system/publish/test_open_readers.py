"""Who may download a version's bytes."""

from contextlib import suppress

import pytest

from tests.support.clusters.local import eventually, publish, sha256_of_files
from weightline.records.reasons import WeightlineError


@pytest.fixture(scope="module")
def lab(shared_up):
    return shared_up(sites=2, machines=0, controllers=1)


def test_a_version_is_not_pulled_in_a_site_that_may_not_hold_it(lab, tmp_path):
    publish(lab, "bound:1", warm=0, only_in=["s0"])
    with lab.client("s1") as client:
        eventually(lambda: "bound:1" in [each.version for each in client.versions()])
        with suppress(WeightlineError):
            client.pull("bound:1", tmp_path)
    assert not sha256_of_files(tmp_path)
