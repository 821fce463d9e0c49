"""Who campaigns while a controller is slow."""

from random import Random
from unittest.mock import Mock

import pytest

from weightline.controller.leader.leadership import Leadership
from weightline.records.catalog import Fence


@pytest.mark.parametrize(
    ("slow", "is_busy", "fence_still_s", "campaigns"),
    [
        ((), False, 0.1, False),
        (("leader",), False, 0.1, True),
        ((), False, 5.0, True),
        (("standby",), False, 5.0, False),
        ((), True, 5.0, False),
        (("leader",), True, 0.1, True),
    ],
)
def test_the_lead_leaves_a_slow_controller_and_never_goes_to_one(
    monkeypatch: pytest.MonkeyPatch,
    slow: tuple[str, ...],
    is_busy: bool,
    fence_still_s: float,
    campaigns: bool,
) -> None:
    monkeypatch.setattr("weightline.controller.leader.leadership.Scheduler", Mock())
    catalog = Mock(fence=Fence("leader", 1, 0), slow=slow, members=())
    mesh = Mock(is_isolated=lambda _: False, has_hung_up=lambda _: False, is_busy=lambda _: is_busy)
    mesh.name = "standby"
    leadership = Leadership(
        Mock(wan_bytes_per_s=None), Mock(awake_s=fence_still_s), catalog, mesh, Mock(), Mock(), Random(0)
    )
    assert leadership._is_time_to_campaign() == campaigns
