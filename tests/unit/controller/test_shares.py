"""A share of an accepted request is always taken or refused for good."""

from types import SimpleNamespace

from tests.support.policy.scheduling import Fleet
from weightline.controller.clock import Clock
from weightline.controller.leader.term import Term
from weightline.controller.messages import Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.catalog import CATALOG_FORMAT, Fence
from weightline.records.commands import TakeShare
from weightline.records.limits import MAX_REPLICAS
from weightline.records.starts import StartSpec


def take(key: str, replicas: int, *shortages: str | None) -> Fleet:
    """Sends one copy of the share for each state of the catalog."""
    site, used = Fleet(1), {}
    site.publish("m:1")
    ids = tuple(f"s-{number:019x}-x" for number in range(replicas))
    share = TakeShare(key, StartSpec("m:1"), replicas, ids, generation=1)
    for number, shortage in enumerate(shortages):
        catalog = SimpleNamespace(generation=1, format=CATALOG_FORMAT, limits=Limits(), shortage=shortage)
        term = Term(Fence("c0", 1, 0), Clock(), catalog, site.scheduler, lambda _: None)
        assert term._apply_once(Submit(number, f"call {number}", share), used, []).refusal is None
        site.commit()
    return site


async def test_the_key_of_a_share_does_not_count_for_each_replica():
    assert len(take("k" * 1_000, MAX_REPLICAS, None).catalog.starts) == 1


async def test_a_full_catalog_refuses_a_share_so_that_no_later_copy_begins_it():
    site = take("key", 2, "nearly full", None)
    assert [(each.state, each.reason.cause) for each in site.ended.values()] == [
        ("refused", "catalog_full")
    ] * 2
    assert not site.catalog.starts
