"""What comes by the hundred shares a turn of the event loop, and a write."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from weightline.controller.api import events
from weightline.controller.api.replies import WRITE
from weightline.controller.mesh import Mesh
from weightline.controller.messages import Decided, Probe
from weightline.net.channel import frame
from weightline.records.commands import Outcome
from weightline.records.positions import Position


async def test_the_outcomes_of_one_commit_go_to_a_controller_in_one_write():
    mesh, channel = Mesh("c0", *[Mock()] * 5), Mock()
    mesh._outbound["c1"] = channel
    outcomes = [Decided(number, Outcome(), 1) for number in range(100)]
    for each in outcomes:
        mesh.send("c1", each)
    mesh.send("c1", Probe(1, 1))
    channel.send.assert_called_once_with(Probe(1, 1))
    await asyncio.sleep(0)
    channel.send_framed.assert_called_once_with(b"".join(map(frame, outcomes)))


async def test_a_stream_that_is_behind_reads_for_its_whole_slice_before_it_gives_up_its_turn():
    async def turns_given_up(slice_s: float) -> int:
        log = Mock(
            newest=Position(1, 20), wait=AsyncMock(side_effect=lambda _: setattr(api, "closing", True))
        )
        pacer = Mock(slice_s=slice_s, yield_turn=AsyncMock())
        api = SimpleNamespace(events=log, pacer=pacer, closing=False, role_of=lambda _: "read")
        request = {WRITE: AsyncMock()}
        await events._follow(api, request, Mock(), Position(1, 0), lambda at: ([], Position(1, at[1] + 1)))
        assert request[WRITE].await_count == 20
        return pacer.yield_turn.await_count

    assert (await turns_given_up(3_600), await turns_given_up(-1)) == (0, 19)
