"""A source's URL that has lost a part is refused, and not taken for another source."""

import pytest

from weightline.common.config import OriginAccess
from weightline.publish.selection import Selection
from weightline.publish.sources import open_source
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    "url", ["hf://org/repo@", "hf://org/repo@/folder", "file://./tmp", "file://data/tmp"]
)
def test_it_is_refused(url):
    with pytest.raises(WeightlineError, match=r"no revision|three slashes"):
        open_source(url, Selection(url, (), (), ()), OriginAccess(url="http://127.0.0.1:0"))
