"""What the CSI driver tells a Pod whose agent hangs, or that it has refused."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from tests.support.kubernetes.control_plane import pod
from weightline.kubernetes.csi import protocol
from weightline.kubernetes.csi.driver import Driver
from weightline.kubernetes.csi.progress import Progress
from weightline.records.reasons import WeightlineError


async def test_each_time_out_makes_an_event_even_the_first(tmp_path: Path) -> None:
    """If the first made none, the Pod would show nothing for over 8 of its 10 s."""
    wanted, api = pod("p", "m:1"), AsyncMock()
    wanted.metadata.uid, api.get.return_value = "u", wanted
    context = {protocol.POD_NAMESPACE: "default", protocol.POD_NAME: "p", protocol.POD_UID: "u"}
    calls: asyncio.Queue[asyncio.StreamWriter] = asyncio.Queue()
    socket = str(tmp_path / "a")
    hung_agent = await asyncio.start_unix_server(lambda _, writer: calls.put_nowait(writer), socket)

    async with hung_agent, asyncio.TaskGroup() as tasks:
        driver = Driver(socket, api, Progress(api, "node", tasks), tasks)
        publishing = tasks.create_task(driver.publish(str(tmp_path / "mount"), context | {"version": "m:1"}))
        unanswered = [await calls.get() for _ in range(3)]
        publishing.cancel()
        for writer in unanswered:
            writer.close()

    assert ["no answer" in call.args[2]["message"] for call in api.patch.call_args_list] == [True, True]


async def test_a_refusal_is_repeated_while_the_kubelet_pauses(tmp_path: Path) -> None:
    wanted, api, told = pod("p", "m:1"), AsyncMock(), asyncio.Queue[str]()
    wanted.metadata.uid, wanted.spec.volumes[0].csi.readOnly, api.get.return_value = "u", False, wanted
    api.patch.side_effect = lambda _kind, _name, news, **_: told.put_nowait(news["message"])
    context = {protocol.POD_NAMESPACE: "default", protocol.POD_NAME: "p", protocol.POD_UID: "u"}

    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        progress = Progress(api, "node", tasks)
        driver = Driver(str(tmp_path / "a"), api, progress, tasks, tmp_path)
        with pytest.raises(WeightlineError, match="readOnly"):
            await driver.publish(str(tmp_path / "mount"), context | {"version": "m:1"})
        reminding = tasks.create_task(progress.keep_reminding())
        assert ["readOnly" in await told.get() for _ in range(2)] == [True, True]
        reminding.cancel()
