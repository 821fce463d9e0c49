"""Open bug: which mirror a cluster has after a takeover."""

import pytest

from weightline.records.mirrors import Mirror


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two first mirrors tie, and the URL decides")
def test_the_spelling_of_an_address_does_not_decide_between_the_backups_mirror_and_the_new_clusters():
    of_backup = Mirror("mirror", "https://origin-5:7400/mirror")
    of_new_clusters = (Mirror("mirror", f"https://origin-{number}:7400/mirror") for number in (1, 9))
    assert len({of_backup.merged(each) == of_backup for each in of_new_clusters}) == 1
