"""Sources that trickle or cannot be reached, slow disks and name servers, and a shortage of descriptors."""

import asyncio
import errno
import os
import resource
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import pytest
from msgspec.structs import replace

from tests.support.origin.proxy import trickling
from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import CHUNK, Model, Rig, holder_of, until, via
from weightline.records.plans import FetchPlan, Peer, Route
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import files
from weightline.transfer.mover import Mover
from weightline.transfer.peer_source import SLOW_RUN_S


def plan_of(*peers: Peer, origin_after_s: float = 600.0) -> FetchPlan:
    return FetchPlan((Route(peers, origin_after_s),))


@pytest.mark.parametrize("share", [0.002, 0.5, 0.98])
@pytest.mark.parametrize("better", ["peer", "origin"])
async def test_a_peer_that_begins_to_trickle_is_left(
    rig: Rig, model: Model, share: float, better: str
) -> None:
    slow, good, machine = [await rig.machine() for _ in range(3)]
    slow.hold(model)
    good.hold(model)
    async with trickling(slow.peer.address, round(share * model.manifest.bytes), 200) as address:
        peer = replace(slow.peer, address=address)
        await machine.get(
            model, plan_of(peer, good.peer) if better == "peer" else plan_of(peer, origin_after_s=3)
        )


@pytest.mark.parametrize("better", ["connection", "holder"])
async def test_an_origin_that_begins_to_trickle_is_asked_again_or_left(
    rig: Rig, model: Model, better: str
) -> None:
    holder = await rig.machine()
    holder.hold(model)
    bytes_per_s, connections = (200, 1) if better == "connection" else (6000, 1000)
    scheme, _, origin = rig.origin.url.partition("//")
    async with trickling(origin, model.manifest.bytes // 3, bytes_per_s, connections) as address:
        machine = await rig.machine(origin=replace(rig.origin.access, url=f"{scheme}//{address}"))
        await machine.get(model, FetchPlan((Route(last_resort=(holder.peer,) * (better == "holder")),)))
    assert (holder.transfers.sent_bytes > model.manifest.bytes / 4) == (better == "holder")


@contextmanager
def dropping_packets(host: str = "127.0.0.1", port: int = 0) -> Iterator[str]:
    """An address that never answers, since its listener's queue is full."""
    with (
        socket.create_server((host, port), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        yield f"{host}:{listener.getsockname()[1]}"


async def test_with_every_peer_behind_a_firewall_it_reads_the_origin_and_names_them(
    rig: Rig, model: Model
) -> None:
    machine = await rig.machine()
    with dropping_packets() as address:
        peers = [Peer(f"walled{index}", "r0", address) for index in range(7)]
        fetch = machine.fetch(model, plan_of(*peers, origin_after_s=3))
        await machine.finish(fetch, model)
    named = {(each.name, each.address, each.problem) for each in fetch.work().detail.unreachable}
    assert ("walled0", address, "connecting timed out") in named


async def test_a_machine_that_dials_itself_reads_the_origin_and_says_who_answered(
    rig: Rig, model: Model
) -> None:
    machine = await rig.machine()
    fetch = machine.fetch(model, plan_of(replace(machine.peer, name="other"), origin_after_s=0.5))
    await machine.finish(fetch, model)
    [unreachable] = fetch.work().detail.unreachable
    assert (unreachable.name, unreachable.problem) == ("other", f"{machine.peer.name} answers there instead")


@pytest.mark.parametrize("trouble", ["slow name server", "one family drops packets"])
async def test_a_peer_is_reached_by_name(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch, trouble: str
) -> None:
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as free:
        port = free.getsockname()[1]
    holder, machine = await rig.machine(listen_peer=f"[::1]:{port}"), await rig.machine()
    holder.hold(model)
    name, resolve, asked = f"{trouble.split()[0]}.test", socket.getaddrinfo, []

    def name_server(host: str, *arguments: Any, **options: Any) -> Any:
        if host != name:
            return resolve(host, *arguments, **options)
        asked.append(host)
        time.sleep(5 * (trouble == "slow name server"))
        return resolve("127.0.0.77", *arguments, **options) + resolve("::1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", name_server)
    with ExitStack() as stack:
        if trouble != "slow name server":
            stack.enter_context(dropping_packets("127.0.0.77", port))
        fetch = machine.fetch(model, plan_of(replace(holder.peer, address=f"{name}:{port}")))
        await machine.finish(fetch, model)
    assert len(asked) == 1 and not fetch.work().detail.unreachable


async def test_a_slow_disk_holds_up_no_peer_and_is_named(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    model = await rig.publish({"w": noise(4_000_000)})
    relay, machine = await rig.machine(link_bytes_per_s=4_000_000), await rig.machine()
    disk, write_back = threading.Semaphore(0), files._write_back

    def slow_disk(descriptor: int, *arguments: int) -> None:
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(relay.config.dir):
            assert disk.acquire(timeout=60)
        write_back(descriptor, *arguments)

    monkeypatch.setattr(files, "_write_back", slow_disk)
    fetch = relay.fetch(model, FetchPlan())
    await machine.get(model, via(relay))
    await until(lambda: fetch.work().reason)
    assert (fetch.backlog(), fetch.work().reason.cause) == ((model.manifest.bytes, 0), "slow_disk")
    assert fetch.work().detail.disk_bytes_per_s == 1
    disk.release()  # The fetch waits only for the call that is under way.
    await relay.finish(fetch, model)


async def test_write_back_begins_before_the_last_byte(rig: Rig, model: Model) -> None:
    machine = await rig.machine(link_bytes_per_s=100_000)
    fetch = machine.fetch(model, FetchPlan())
    await until(lambda: fetch.backlog()[1])
    assert machine.transfers.fetched_bytes < model.manifest.bytes


async def test_a_failed_write_back_ends_the_fetch(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    def broken_disk(*_: int) -> None:
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(files, "_write_back", broken_disk)
    with pytest.raises(WeightlineError) as caught:
        await (await rig.machine(link_bytes_per_s=500_000)).fetch(model, FetchPlan()).wait()
    assert (caught.value.reason.code, caught.value.__cause__.errno) == (Code.DISK_ERROR, errno.EIO)


@contextmanager
def descriptors_left(count: int) -> Iterator[None]:
    limits, taken = resource.getrlimit(resource.RLIMIT_NOFILE), []
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(map(int, os.listdir("/proc/self/fd"))) + 64, limits[1]))
    try:
        with suppress(OSError):
            while True:
                taken.append(os.open(os.devnull, os.O_RDONLY))
        for _ in range(count):
            os.close(taken.pop())
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        for descriptor in taken:
            os.close(descriptor)


@pytest.mark.parametrize("source", ["peer", "origin"])
@pytest.mark.parametrize("when", ["before", "midway"])
async def test_a_time_without_descriptors_fails_no_fetch(
    rig: Rig, model: Model, source: str, when: str
) -> None:
    holder, machine = await rig.machine(), await rig.machine(link_bytes_per_s=2_000_000)
    holder.hold(model)
    fetch = machine.fetch(model, via(holder) if source == "peer" else FetchPlan())
    if when == "midway":
        await until(lambda: machine.transfers.fetched_bytes > 200_000)
    with descriptors_left(0):
        await asyncio.sleep(2.5)
    await machine.finish(fetch, model)
    assert not holder.damaged and not fetch.work().detail.unreachable


async def test_connections_that_take_the_last_descriptors_still_get_at_their_files(
    rig: Rig, model: Model
) -> None:
    holder, machine = await rig.machine(), await rig.machine()
    holder.hold(model)
    with descriptors_left(4):  # Both ends of two stripes.
        await asyncio.wait_for((fetch := machine.fetch(model, via(holder))).wait(), 45)
    await machine.finish(fetch, model)


async def test_a_slow_fetch_counts_small_chunks_several_at_a_time(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    model, waits, collect = await rig.publish({"w": noise(128 * CHUNK)}), [], Mover.collect
    monkeypatch.setattr(Mover, "collect", lambda *given: waits.append(1) or collect(*given))
    holder, machine = await holder_of(rig, model), await rig.machine(link_bytes_per_s=4_000_000)
    began_at = time.monotonic()
    await machine.get(model, replace(via(holder), stripes=1))
    took_s = time.monotonic() - began_at
    assert took_s > 0.95 * 128 * CHUNK / 4_000_000
    # A busy host makes the fetch longer, and with that the number of runs.
    assert len(waits) < 50 + took_s / SLOW_RUN_S
