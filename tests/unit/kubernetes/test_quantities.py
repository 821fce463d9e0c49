"""Any namespace can write a Pod's amounts, and an error in reading one would end both gate controllers."""

import pytest

from tests.support.kubernetes.control_plane import GPU, pod
from weightline.kubernetes.pods import gpus_of


@pytest.mark.parametrize(("amount", "gpus"), [("2000m", 2), ("1E1", 10), ("1E", 1024), ("1e30", 1024)])
def test_any_amount_that_the_api_server_accepts_can_be_counted(amount: str, gpus: int) -> None:
    container = {"name": "server", "resources": {"limits": {GPU: amount}}}
    assert gpus_of(pod("p", containers=[container])) == gpus
