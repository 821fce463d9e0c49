"""What `catalog status` tells an operator to do."""

import asyncio

from tests.support.catalog.replicas import Replicas, until
from weightline.etcd.supervisor.rejoin import NEWS_LASTS_S


async def test_no_loss_is_advised_while_only_the_news_of_etcds_leader_is_missing(replicas: Replicas) -> None:
    leader = replicas.raft_leader()
    assert leader
    replicas.muted.add(leader)
    others = [catalog.replica for name, catalog in replicas.catalogs.items() if name != leader]
    await until(lambda: all(replica.states()[leader] == "down" for replica in others))
    await asyncio.sleep(NEWS_LASTS_S + 0.5)
    await replicas.write()
    assert [replica.trouble() for replica in others] == [None, None]
