"""A gateway gives a machine of another site what a controller allows, and nothing else."""

import asyncio
import math
import socket
import threading
import time
from collections.abc import AsyncIterator
from contextlib import closing
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from tests.support.origin.audits import rot
from tests.support.origin.mirrored import mirror_of
from tests.support.origin.stand_in import noise, save
from tests.support.transfer.rig import Machine, Model, Rig, until
from weightline.lab.weights import weights
from weightline.net.pki.authority import Authority
from weightline.records.crossings import Passage, Visit
from weightline.records.mirrors import Mirror
from weightline.records.plans import Crossing, FetchPlan, Peer, Route
from weightline.transfer.border import relaying
from weightline.transfer.frames import ENCODINGS, Kind
from weightline.transfer.service import Fetch
from weightline.transfer.wire import ChunkRequest, Hello, frame_of


@dataclass
class Border:
    """A gateway of the site `home`, a machine of the site `away`, and a stand-in for home's controller."""

    gateway: Machine
    visitor: Machine
    peer: Peer
    passage: Passage | None
    """None leaves the gateway unanswered."""
    visits: list[Visit] = field(default_factory=list)

    async def ask(self, visit: Visit, credential: str, again: bool) -> Passage:
        self.visits.append(visit)
        return self.passage or await asyncio.Future()

    def fetch(self, model: Model) -> Fetch:
        return self.visitor.fetch(model, FetchPlan((Route((self.peer,), 600.0),)))

    async def gives_nothing(self, model: Model) -> str:
        fetch = self.fetch(model)
        await until(lambda: (reason := fetch.work().reason) and "gave up" in reason.message)
        assert fetch.work().done_bytes == model.manifest.bytes - sum(map(len, model.content.values()))
        assert not self.gateway.transfers.flows()
        return fetch.work().reason.message


@pytest.fixture
async def border(rig: Rig, model: Model, request: pytest.FixtureRequest) -> AsyncIterator[Border]:
    away = Authority.create(rig.folder / "away")
    gateway, visitor = await rig.machine(**getattr(request, "param", {})), await rig.machine(away)
    with socket.socket() as claim:
        claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        claim.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{claim.getsockname()[1]}"
        crossing = Crossing("home", gateway.peer.name, rig.authority.pem.decode(), "away", lanes=6)
        passage = Passage("", away.pem.decode(), model.manifest.files, gateway.peer)
        border = Border(gateway, visitor, Peer("home/m0", "home/", address, crossing), passage)
        gateway.transfers.open_border(address, border.ask)
        yield border


@pytest.mark.parametrize("source", ["itself", "another machine", "the origin"])
async def test_a_copy_crosses_whole_and_is_counted(
    rig: Rig, model: Model, border: Border, source: str
) -> None:
    holder = border.gateway if source == "itself" else await rig.machine()
    holder.hold(model)
    border.passage = replace(border.passage, source=None if source == "the origin" else holder.peer)
    fetch, size = border.fetch(model), sum(map(len, model.content.values()))
    await border.visitor.finish(fetch, model)
    await fetch.close()
    await until(lambda: not any(thread.name == "bond" for thread in threading.enumerate()))
    assert set(border.visits) == {Visit("away", ""), Visit("away", model.manifest.version)}
    [received] = border.visitor.transfers.flows()
    sent = {flow.site: flow for flow in border.gateway.transfers.flows()}
    assert received.site == "home"
    assert size <= received.received_bytes <= sent["away"].sent_bytes
    assert ("origin" in sent) == (source == "the origin")


@pytest.mark.parametrize("source", ["plain", "packed", "the origin"])
async def test_no_byte_of_a_wrong_chunk_is_passed_on(
    rig: Rig, border: Border, source: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = await rig.publish({"w": weights("bf16", 3 * 65536, 1)}, "floats:1")
    holder, digest, read = await rig.machine(), model.digest("w"), relaying._read
    holder.transfers.context.encodings = ENCODINGS if source == "packed" else ENCODINGS[:1]
    holder.hold(model)
    with open(holder.path(digest), "r+b") as file:
        file.seek(100_000)
        file.write(b"rot")

    async def read_with_rot(context: object, file: object, index: int) -> bytes:
        return (await read(context, file, index))[:: -1 if index == 1 else 1]

    def sizes_of_answers() -> list[int]:
        """It does not ask for the chunk list, which a stripe may have from another."""
        streams, sizes = border.visitor.transfers.context.streams, []
        with closing(streams.connect(border.peer, 45, version="floats:1")) as stream:
            stream.send([frame_of(Hello("r", ENCODINGS)), frame_of(ChunkRequest(digest, 0, 3, True, True))])
            while len(sizes) < 3:
                if (frame := stream.receive_one(65536)).kind != Kind.MESSAGE:
                    sizes.append(len(frame.body))
        return sizes

    monkeypatch.setattr(relaying, "_read", read_with_rot)
    inner = None if source == "the origin" else holder.peer
    border.passage = replace(border.passage, files=model.manifest.files, source=inner)
    before, wrong, after = await asyncio.to_thread(sizes_of_answers)
    assert wrong == 0
    assert all(0 < size < 60_000 if source == "packed" else size == 65536 for size in (before, after))


@pytest.mark.parametrize("first", ["", "mirror"])
async def test_a_guest_is_fed_from_the_store_that_has_a_chunk_right(
    rig: Rig, border: Border, first: str
) -> None:
    context, heard = border.gateway.transfers.context, []
    async with mirror_of(rig.origin, rig.folder / "mirror") as mirror:
        model = await rig.publish({"w": (data := noise(1_000_000))}, "rotten:1")
        await save(mirror.writer(), "rotten:1", str(rig.folder / "rotten:1"))
        rot((mirror if first else rig.origin).holding(data))
        context.origin_reader.follow([Mirror("mirror", mirror.url)], first)
        context.stores.on_lost = heard.append
        border.passage = replace(border.passage, files=model.manifest.files, source=None)
        await border.visitor.finish(border.fetch(model), model)
    assert heard == [model.manifest.files[0].sha256]


async def test_a_machine_behind_a_gateway_learns_of_its_damage(
    rig: Rig, model: Model, border: Border
) -> None:
    holder, digest = await rig.machine(), model.digest("one-chunk")
    holder.hold(model)
    holder.path(digest).write_bytes(bytes(65536))
    border.passage = replace(border.passage, source=holder.peer)
    border.fetch(model)
    await until(lambda: holder.damaged)


async def test_a_site_cannot_speak_for_another(rig: Rig, model: Model, border: Border) -> None:
    border.gateway.hold(model)
    border.passage = replace(border.passage, authority=Authority.create(rig.folder / "third").pem.decode())
    await border.gives_nothing(model)


async def test_a_gateway_must_be_of_the_planned_site(rig: Rig, model: Model, border: Border) -> None:
    border.gateway.hold(model)
    crossing = replace(border.peer.crossing, authority=Authority.create(rig.folder / "third").pem.decode())
    border.peer = replace(border.peer, crossing=crossing)
    assert "no agent of home answers" in await border.gives_nothing(model)
    assert not border.visits


@pytest.mark.parametrize("source", ["itself", "another machine", "the origin"])
async def test_leave_for_one_version_opens_no_other(
    rig: Rig, model: Model, border: Border, source: str
) -> None:
    secret = await rig.publish({"weights": b"secret" * 1000}, "secret:1")
    holder = border.gateway if source == "itself" else await rig.machine()
    holder.hold(secret)
    border.passage = replace(border.passage, source=None if source == "the origin" else holder.peer)
    await border.gives_nothing(secret)


async def test_the_port_for_peers_stays_closed_to_other_sites(model: Model, border: Border) -> None:
    border.gateway.hold(model)
    border.peer = border.gateway.peer
    await border.gives_nothing(model)


@pytest.mark.parametrize("border", [{"link_bytes_per_s": 50_000}], indirect=True)
@pytest.mark.parametrize("answer", [Passage("it was removed"), None])
async def test_a_visit_lasts_only_while_a_controller_confirms_it(
    model: Model, border: Border, answer: Passage | None
) -> None:
    border.gateway.hold(model)
    fetch = border.fetch(model)
    await until(lambda: fetch.work().done_bytes > 65_536)
    border.passage = answer
    await until(lambda: (reason := fetch.work().reason) and "gave up" in reason.message)
    sent, visits = border.gateway.transfers.flows(), len(border.visits)
    await until(lambda: len(border.visits) > visits)
    await asyncio.sleep(0.5)
    assert border.gateway.transfers.flows() == sent


@pytest.mark.parametrize("path", ["direct", "the gateway's own copy", "through the gateway"])
async def test_requests_that_are_out_take_on_the_priority_of_a_start(
    rig: Rig, model: Model, border: Border, path: str
) -> None:
    holder = await rig.machine() if path == "through the gateway" else border.gateway
    holder.hold(model)
    border.passage = replace(border.passage, source=holder.peer)
    machine, peer = (await rig.machine(), holder.peer) if path == "direct" else (border.visitor, border.peer)
    # As if it never ran out of chunks that other starts wait for.
    holder.transfers._uploads.awaited_at.value = math.inf
    fetch = machine.fetch(model, FetchPlan((Route((peer,), 600.0),)), urgent=False)
    await until(lambda: (reason := fetch.work().reason) and "a start waits for" in reason.message)
    streams = set(machine.transfers.context.source_streams)
    fetch.update(None, urgent=True)
    await until(lambda: machine.transfers.fetched_bytes)
    assert not any(stream._aborted for stream in streams) or fetch.work().done_bytes == model.manifest.bytes
    await machine.finish(fetch, model)


async def test_a_gateway_sends_no_faster_than_its_visitor_asks(model: Model, border: Border) -> None:
    size = sum(map(len, model.content.values()))
    crossing = replace(border.peer.crossing, bytes_per_s=size // 2, is_paced=True)
    border.peer = replace(border.peer, crossing=crossing)
    border.gateway.hold(model)
    began_at = time.monotonic()
    plan = FetchPlan((Route((border.peer,), 600.0),), stripes=1)
    await border.visitor.finish(border.visitor.fetch(model, plan), model)
    assert time.monotonic() > began_at + 1.5, "load can only make it later"
