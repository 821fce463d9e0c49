"""What a real controller takes from an agent, and what it tells it."""

import asyncio
from contextlib import closing

from msgspec import msgpack

from tests.support.agent.scene import SPEC
from tests.support.clusters.local import eventually, publish
from tests.support.clusters.sessions import call, next_of
from weightline.controller.sessions.agents import CROWD
from weightline.net.pki.identity import Signed
from weightline.protocol.messages import Heartbeat, Hello, PackedKeys, Revoked, Welcome
from weightline.records.machines import Inventory
from weightline.records.orders import Orders
from weightline.records.reports import Holding, Phase, Report
from weightline.records.starts import StartSpec

LATER = 10**9


async def test_an_agent_speaks_neither_for_another_machine_nor_for_another_incarnation(up):
    cluster = await asyncio.to_thread(up, machines=1, controllers=1)
    for version in ("true:1", "false:1"):
        await asyncio.to_thread(publish, cluster, version, warm=0)
    channel, heard = await call(cluster, "stranger")
    with closing(channel), cluster.client() as client:
        channel.send(Hello("process", 0, 0, SPEC))
        welcome = await next_of(heard, Welcome)
        own, generation = welcome.incarnation, welcome.generation
        for name, incarnation in [("m0", own), ("m0", LATER), ("stranger", own + 1), ("stranger", own - 1)]:
            channel.send(
                Inventory(name, incarnation, LATER, ("false:1",), "/w"),
                Report(name, incarnation, LATER, generation, 0, fetched_bytes=666, remains=()),
            )
        channel.send(
            Inventory("stranger", own, 1, ("true:1",), "/w"),
            Report("stranger", own, 2, generation, 0, fetched_bytes=1, remains=()),
        )
        copies = await asyncio.to_thread(eventually, lambda: list(client.copies()))
        assert [(copy.machine, copy.version) for copy in copies] == [("stranger", "true:1")]
        assert {each.name: each.fetched_bytes for each in client.machines()} == {"m0": 0, "stranger": 1}


async def test_a_new_process_is_not_shown_with_the_disk_use_of_the_last(up):
    cluster = await asyncio.to_thread(up, machines=0, controllers=1)
    with cluster.client() as client:
        channel, heard = await call(cluster, "m")
        with closing(channel):
            channel.send(Hello("first", 0, 0, SPEC))
            welcome = await next_of(heard, Welcome)
            channel.send(Inventory("m", welcome.incarnation, 1, (), "/w"))
            channel.send(Report("m", welcome.incarnation, 2, welcome.generation, 0, used_bytes=9, remains=()))
            await asyncio.to_thread(eventually, lambda: client.status().used_bytes == 9)
        while True:
            channel, heard = await call(cluster, "m")
            with closing(channel):
                channel.send(Hello("second", 0, 0, SPEC))
                if isinstance(await heard.get(), Welcome):
                    break
        assert [machine.used_bytes for machine in client.machines()] == [client.status().used_bytes] == [0]


async def test_an_agent_is_told_of_each_revocation_once(up):
    cluster = await asyncio.to_thread(up, machines=2, controllers=1)
    new, to_new = await call(cluster, "new")
    with closing(new), cluster.client() as client:
        new.send(Hello("process", 0, 0, SPEC, 0))
        assert isinstance(await next_of(to_new, Revoked | Welcome), Welcome)
        told = []
        for machine in ("m0", "m1"):
            await asyncio.to_thread(client.manage, "forget", machine)
            change = await next_of(to_new, Revoked | Welcome)
            assert (len(change.added), change.whole) == (1, False)
            told += change.added
        new.send(Hello("process", 0, 0, SPEC, change.digest))
        assert isinstance(await next_of(to_new, Revoked | Welcome), Welcome)
        new.send(Hello("process", 0, 0, SPEC, 0))
        whole = await next_of(to_new, Revoked | Welcome)
        assert whole == Revoked(change.digest, whole=True, proof=whole.proof, packed=True)
        keys = msgpack.decode(msgpack.decode(whole.proof, type=Signed).content, type=PackedKeys).keys
        assert list(keys) == list(zip(("m0", "m1"), told, strict=True))


async def test_echoes_say_crowded_only_while_many_agents_arrive(up):
    cluster = await asyncio.to_thread(up, machines=0, controllers=1)
    channel, heard = await call(cluster, "m")
    with closing(channel):
        channel.send(Hello("process", 0, 0, SPEC))
        await next_of(heard, Welcome)
        channel.send(*[Hello("process", 0, 0, SPEC)] * CROWD, Heartbeat())
        assert (await next_of(heard, Heartbeat)).crowded
        while True:
            await asyncio.sleep(0.1)
            channel.send(Heartbeat())
            if not (await next_of(heard, Heartbeat)).crowded:
                break


async def test_a_server_whose_start_has_ended_is_ordered_to_stop_and_is_not_adopted(up):
    cluster = await asyncio.to_thread(up, machines=1, controllers=1)
    await asyncio.to_thread(publish, cluster, "m:1", warm=0)
    channel, heard = await call(cluster, "returned")
    with closing(channel), cluster.client() as client:
        [start] = await asyncio.to_thread(lambda: client.wait(client.start("m:1")))
        await asyncio.to_thread(client.manage, "declare-dead", ["m0"])
        channel.send(Hello("process", 0, 0, SPEC))
        orders = await next_of(heard, Orders)
        held = Holding(start.id, start.attempt, StartSpec("m:1", 1), (0,), Phase.READY)
        channel.send(
            Report(
                "returned",
                orders.machine.incarnation,
                1,
                orders.generation,
                orders.revision,
                (held,),
                remains=(),
            )
        )
        orders = await next_of(heard, Orders)
        assert (orders.machine.lost, orders.starts) == ((start.id,), ())
