"""What the CSI driver leaves behind when the kubelet dies during a call."""

import asyncio
from contextlib import closing
from itertools import count
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.kubernetes.control_plane import pod
from weightline.kubernetes.csi import binding, protocol
from weightline.kubernetes.csi.driver import Driver
from weightline.kubernetes.csi.notes import Notes
from weightline.protocol import volumes

CONTEXT = {protocol.POD_NAMESPACE: "default", protocol.POD_NAME: "p", protocol.POD_UID: "u", "version": "m:1"}


async def test_a_mount_that_stays_is_noted_whenever_its_call_is_cancelled(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bound: set[Path] = set()
    monkeypatch.setattr(binding, "bind", lambda _folder, _agent, target, _link, _hub: bound.add(target))
    monkeypatch.setattr(binding, "unbind", bound.discard)
    monkeypatch.setattr(binding, "is_bound", bound.__contains__)
    wanted, api, socket = pod("p", "m:1"), AsyncMock(), str(tmp_path / "a")
    wanted.metadata.uid, api.get.return_value = "u", wanted
    confirmed = asyncio.Event()

    async def agent(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            await volumes.receive(reader, volumes.Call)
            volumes.send(writer, volumes.Granted("copy"))
            await volumes.receive(reader, volumes.Mounted)
            volumes.send(writer, volumes.Done())
            confirmed.set()

    async with await asyncio.start_unix_server(agent, socket), asyncio.TaskGroup() as tasks:
        for steps in count():
            driver, target = Driver(socket, api, Mock(), tasks, tmp_path / str(steps)), tmp_path / f"m{steps}"
            confirmed.clear()
            publishing = tasks.create_task(driver.publish(str(target), CONTEXT))
            await confirmed.wait()
            for _ in range(steps):
                await asyncio.sleep(0)
            if not publishing.cancel():
                break
            await asyncio.wait([publishing])
            assert (str(target) in Notes(tmp_path / str(steps)).mounted) == (target in bound)
    assert len(bound) > 1
