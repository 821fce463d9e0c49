"""No message, reader or defect holds a controller up without limit."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.agent.scene import SPEC
from tests.support.policy.scheduling import manifest
from weightline.controller.api import catalog
from weightline.controller.api.render import Renderer
from weightline.controller.leader import leadership
from weightline.controller.sessions import agents
from weightline.controller.sessions.relay import Relay
from weightline.net.channel import MAX_MESSAGE_BYTES, frame
from weightline.policy.state import CatalogState
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import Heartbeat
from weightline.records.loads import Load
from weightline.records.machines import Machine
from weightline.records.orders import Orders
from weightline.records.reasons import Code
from weightline.records.reports import Holding, Phase, Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version


@pytest.mark.parametrize(("servers", "loads"), [(9_000, 0), (40, 1_000)])
def test_the_reports_of_crowded_machines_are_introduced_in_messages_that_fit(servers, loads):
    telemetry, sent = Telemetry(), []
    mesh = SimpleNamespace(name="c0", send=lambda _, news: sent.append(news))
    relay = Relay(SimpleNamespace(listening_s=0.0), mesh, telemetry)
    held = Holding("s", 1, StartSpec("a:1", params={"prompt": "x" * 2_000}), (), Phase.WAITING)
    held = replace(held, loads=(Load("n" * 200, "v" * 200, 1),) * loads)
    for name in ("m0", "m1", "m2", "m3"):
        telemetry.claim("c0", [name])
        telemetry.hear(Report(name, 1, 1, 1, 1, (held,) * servers), 0.0)
    relay.introduce("c1")
    assert [report.machine for news in sent for report in news.reports] == ["m0", "m1", "m2", "m3"]
    assert max(len(frame(news)) for news in sent) < MAX_MESSAGE_BYTES


async def test_a_backup_that_is_not_read_is_given_up(monkeypatch):
    async def blocks():
        yield b"block"

    response = AsyncMock(write=lambda _: asyncio.Event().wait())
    monkeypatch.setattr(catalog, "STALLED_BACKUP_S", 0.01, raising=False)
    monkeypatch.setattr(catalog.operations, "back_up", AsyncMock(return_value=blocks()))
    monkeypatch.setattr(catalog.web, "StreamResponse", lambda **_: response)
    with pytest.raises(ConnectionAbortedError):
        await asyncio.wait_for(catalog.back_up_catalog(AsyncMock(role_of=lambda _: "admin"), Mock()), 10)


async def test_a_scheduler_that_cannot_be_rebuilt_neither_ends_the_controller_nor_leads(monkeypatch):
    monkeypatch.setattr(leadership, "Scheduler", Mock())
    monkeypatch.setattr(leadership, "REBUILD_AGAIN_S", 0.0, raising=False)
    follower = leadership.Leadership(
        Mock(wan_bytes_per_s=None), Mock(stretch=1.0), Mock(), Mock(), Mock(), Mock(), Random(0)
    )
    follower._rebuild, follower._is_time_to_campaign = Mock(side_effect=KeyError), Mock()
    follower.start_over()
    running = asyncio.create_task(follower.run())
    while follower._rebuild.call_count < 3 and not running.done():
        await asyncio.sleep(0.01)
    assert not running.done() and not follower._is_time_to_campaign.called
    running.cancel()


def test_manifests_that_would_not_fit_in_one_message_are_sent_in_parts_before_the_orders():
    state, sent = CatalogState(), []
    state.apply(Machine("m0", SPEC, 1, "process"))
    for number in range(8):
        version = manifest(f"v:{number}", size=1)
        version = replace(version, files=(replace(version.files[0], path="x" * 2_100_000),))
        state.apply(Version(version.version, version, 1, 0.0))
        state.apply(Start(f"s-{number}", StartSpec(version.version), State.QUEUED, 0.0, "m0"))
    image = SimpleNamespace(state=state, generation=1, revision=1, format=3)
    sessions = agents.AgentSessions(
        SimpleNamespace(awake_s=0.0, listening_s=0.0), image, Mock(still_s=0.0), Mock(), Mock()
    )
    channel = Mock(send=lambda *messages: sent.extend(messages))
    session = sessions._sessions["m0"] = agents._Session("m0", channel, incarnation=1)
    sessions._send_orders(session)
    for _ in range(3):
        assert not any(isinstance(message, Orders) for message in sent)
        sessions._receive(session, Heartbeat())
    *parts, orders = sent
    assert [len(part.manifests) for part in parts] == [2, 2, 2, 2] and len(orders.starts) == 8
    assert {each.version for part in parts for each in part.manifests} == state.versions.keys()


def test_a_placed_start_has_a_reason_while_its_restarted_agent_has_not_reported():
    state, telemetry = CatalogState(), Telemetry()
    state.apply(Machine("m0", SPEC, 2, "process"))
    telemetry.claim("c0", ["m0"])
    core = SimpleNamespace(
        catalog=SimpleNamespace(state=state, format=2), telemetry=telemetry, monotonic=float
    )
    start = Start("s", StartSpec("a:1"), State.PLACED, 0.0, "m0")
    telemetry.hear(Report("m0", 1, 1, 1, 1), 0.0)
    assert Renderer(core).start(start).reason.code is Code.STALLED
    telemetry.hear(Report("m0", 2, 1, 1, 1), 0.0)
    assert Renderer(core).start(start).reason is None
