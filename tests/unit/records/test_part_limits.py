"""A version's parts together have a bounded number of files."""

import pytest

from weightline.publish.division import Divider
from weightline.records.reasons import WeightlineError


def test_common_files_count_for_each_rank():
    paths = [f"file-{number}" for number in range(2_000)]
    divider = Divider(parts={rank: [paths[rank]] for rank in range(64)})
    assert len(divider.divide(paths[:1_500], ()).parts) == 64
    with pytest.raises(WeightlineError, match="123,968 files together"):
        divider.divide(paths, ())
