"""Calling a local cluster's controller as an agent does."""

import asyncio

from msgspec import msgpack

from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.net.channel import Channel, connect
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Credentials, Role
from weightline.protocol.messages import ToAgent


async def call(cluster: LocalCluster, name: str) -> tuple[Channel, asyncio.Queue]:
    configs, heard = cluster.layout.configs, asyncio.Queue()
    if not (configs / name).exists():
        Authority(configs / "authorities" / "nodes").issue(configs / name, Role.AGENT, name)
    credentials = Credentials(configs / name)
    address = cluster.nodes(Kind.CONTROLLER)[0].addresses["nodes"]
    decoder = msgpack.Decoder(ToAgent)
    channel = await connect(address, credentials.client_context(), lambda: Channel(decoder, None))
    channel.on_message = heard.put_nowait
    return channel, heard


async def next_of(heard: asyncio.Queue, kind: type):
    while not isinstance(message := await heard.get(), kind):
        pass
    return message
