"""The agent's socket for the CSI driver, with a check that is slower than the kubelet's calls."""

import asyncio
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import Mock

from weightline.agent.pods.service import PodService
from weightline.policy.agent import actions, events
from weightline.protocol import volumes
from weightline.records.starts import Owner, StartSpec

CALL_S, CHECK_S, PAUSE_S = 2.0, 2.8, 6.0


async def test_a_check_that_outlasts_each_call_still_meets_one(tmp_path: Path) -> None:
    checking: list[asyncio.TimerHandle] = []
    state, socket = Mock(), str(tmp_path / "s")
    state.holdings.pods.targets, state.model_dir.return_value = ["t"], "/copy"
    state.store.work.return_value = state.verifier.work.return_value = ()
    state.holdings.pods.obstacle.return_value = None

    def checked() -> None:
        checking.clear()
        service.perform(actions.AnswerVolume("t"))

    def emit(event: events.Event) -> None:
        if isinstance(event, events.VolumeAsked) and not checking:
            checking.append(asyncio.get_running_loop().call_later(CHECK_S, checked))

    async def call() -> volumes.Reply | None:
        reader, writer = await asyncio.open_unix_connection(socket)
        with closing(writer), suppress(TimeoutError):
            async with asyncio.timeout(CALL_S):
                volumes.send(writer, volumes.Acquire("t", "m:1", Owner("n", "p", "u"), StartSpec("m:1")))
                while isinstance(reply := await volumes.receive(reader, volumes.Reply), volumes.Waiting):
                    pass
                volumes.send(writer, volumes.Mounted("t"))
                await volumes.receive(reader, volumes.Done)
                return reply
        return None

    async with asyncio.TaskGroup() as tasks:
        service = PodService(tmp_path, state, tasks, emit)
        async with await service.listen(socket):
            for number in range(5):
                if reply := await call():
                    break
                await asyncio.sleep(PAUSE_S + number)
    assert reply == volumes.Granted("/copy")
