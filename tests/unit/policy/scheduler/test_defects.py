"""A record on which the scheduler fails is set aside and named, and the rest go on."""

import pytest

from tests.support.policy.queueing import QueueFleet
from weightline.policy.scheduler.deployments import Deployments
from weightline.policy.scheduler.lifecycle import Lifecycle
from weightline.records.starts import StartSpec


@pytest.mark.parametrize(
    ("part", "method", "name"), [(Deployments, "_advance", "chat"), (Lifecycle, "reconcile", "m0")]
)
def test_it_ends_two_terms_and_is_tried_again_later(monkeypatch, part, method, name):
    fleet, real = QueueFleet(2), getattr(part, method)
    fleet.deploy("chat", StartSpec("a:1", machine="m0"), 1)
    monkeypatch.setattr(part, method, lambda self, record: 1 / (record.name != name) and real(self, record))
    for _ in range(2):
        with pytest.raises(ZeroDivisionError):
            fleet.run(1)
        fleet.fail_over(rebuilt=True)
    fleet.run(1)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    assert fleet.latest(start).is_serving and name in str(fleet.scheduler.notices(fleet.now))
    monkeypatch.undo()
    fleet.run(605)
    assert fleet.serving("chat") and fleet.catalog.deployments["chat"].reason is None
    assert not fleet.scheduler.notices(fleet.now)
