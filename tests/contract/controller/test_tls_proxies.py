"""Connections that reach a controller through real proxy processes."""

import asyncio

import psutil
import pytest
from msgspec import msgpack

from weightline.controller.clock import Clock
from weightline.controller.sessions import tls_proxies
from weightline.net.channel import MAX_MESSAGE_BYTES, Channel, connect
from weightline.net.listening import listening_socket
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role

TEXT = msgpack.Decoder(str)


class Caller:
    def __init__(self, channel: Channel) -> None:
        self.channel, self.heard = channel, asyncio.Queue()
        channel.on_message = self.heard.put_nowait
        channel.on_close = lambda: self.heard.put_nowait(None)

    async def say(self, message: object) -> str | None:
        self.channel.send(message)
        return await self.heard.get()


@pytest.fixture
def clock() -> Clock:
    return Clock()


@pytest.fixture
async def call(tmp_path, monkeypatch, clock):
    """Connects, under a name, to a controller that answers each text with the caller's name and the text."""
    monkeypatch.setattr(tls_proxies, "CONNECTIONS_A_PROXY", 3)
    authority = Authority.create(tmp_path / "authority")
    with listening_socket("127.0.0.1", 0) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"

    def opened(channel: Channel) -> None:
        channel.on_message = lambda text: channel.send(f"{channel.peer.name} {text}")

    async def call(name: str, issuer: Authority = authority) -> Caller:
        credentials = issuer.issue(tmp_path / name, Role.AGENT, name)
        credentials.authority.write_bytes((tmp_path / "c" / "ca.pem").read_bytes())
        return Caller(await connect(address, credentials.client_context(), lambda: Channel(TEXT, None)))

    credentials = authority.issue(tmp_path / "c", Role.CONTROLLER, "c")
    serving = asyncio.create_task(
        tls_proxies.serve("c", address, credentials, lambda: Channel(TEXT, None, opened), clock)
    )
    await asyncio.sleep(0)
    yield call
    serving.cancel()
    await asyncio.wait([serving])
    assert not running_proxies()


def running_proxies() -> list[psutil.Process]:
    children = (child for child in psutil.Process().children() if child.status() != psutil.STATUS_ZOMBIE)
    return [child for child in children if "weightline.controller.sessions.tls_proxy" in child.cmdline()]


async def test_each_caller_gets_its_own_answers_as_proxies_are_added(call):
    callers = {f"m{number}": await call(f"m{number}") for number in range(7)}
    while len(running_proxies()) < 3:
        await asyncio.sleep(0.05)
    for text in ("short", "long" * 500_000):
        answers = await asyncio.gather(*(caller.say(text) for caller in callers.values()))
        assert answers == [f"{name} {text}" for name in callers]


async def test_the_clock_learns_how_far_the_slowest_proxy_has_passed_everything_on(call, clock):
    async def passes(listening_s: float) -> None:
        clock.listening_s = listening_s
        while clock.passed_on_s < listening_s:
            await asyncio.sleep(0.05)

    callers = [await call(f"m{number}") for number in range(4)]
    while len(running_proxies()) < 2:
        await asyncio.sleep(0.05)
    await passes(1.0)
    (stopped := running_proxies()[0]).suspend()
    while stopped.status() != psutil.STATUS_STOPPED:
        await asyncio.sleep(0.05)
    passing = asyncio.create_task(passes(2.0))
    assert not (await asyncio.wait([passing], timeout=4 * tls_proxies.CHECK_S))[0]
    stopped.resume()
    await passing
    assert await callers[0].say("hello") == "m0 hello"


async def test_nonsense_ends_only_its_own_connection(call):
    good, bad = await call("good"), await call("bad")
    assert await bad.say(["not", "text"]) is None
    assert await good.say("hello") == "good hello"


async def test_so_does_an_answer_that_is_too_large(call):
    good, greedy = await call("good"), await call("a-caller-with-a-long-name")
    assert await greedy.say("x" * (MAX_MESSAGE_BYTES - 16)) is None
    assert await good.say("hello") == "good hello"


async def test_a_certificate_from_another_authority_gets_no_answer(call, tmp_path):
    stranger = await call("stranger", Authority.create(tmp_path / "other"))
    assert await stranger.say("hello") is None


async def test_a_proxy_that_dies_is_replaced(call):
    first = await call("first")
    assert await first.say("hello") == "first hello"
    running_proxies()[0].kill()
    assert await first.heard.get() is None
    assert await (await call("second")).say("hello") == "second hello"
