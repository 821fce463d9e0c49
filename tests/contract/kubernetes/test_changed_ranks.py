"""A Pod is never given the part of a rank that it no longer has."""

import asyncio
from contextlib import closing
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.kubernetes.control_plane import pod
from weightline.kubernetes.csi import binding, protocol
from weightline.kubernetes.csi.driver import Driver
from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import WORKER_INDEX_LABEL
from weightline.protocol import volumes
from weightline.records.reasons import WeightlineError

ATTRIBUTES = {"version": "m:1", "part": "worker-index"}
CONTEXT = {protocol.POD_NAMESPACE: "default", protocol.POD_NAME: "p", protocol.POD_UID: "u"} | ATTRIBUTES


def worker(rank: int) -> Pod:
    made = pod("p", "m:1")
    made.metadata.uid, made.metadata.labels = "u", {WORKER_INDEX_LABEL: str(rank)}
    made.spec.volumes[0].csi.volumeAttributes = ATTRIBUTES
    return made


@pytest.mark.parametrize("is_fetched", [True, False], ids=["just before the mount", "during a long fetch"])
async def test_a_call_fails_if_the_rank_changes_while_it_waits(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_fetched: bool
) -> None:
    monkeypatch.setattr(binding, "bind", bind := Mock())
    api, socket = AsyncMock(), str(tmp_path / "a")
    api.get.return_value = worker(0)

    async def agent(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            if isinstance(await volumes.receive(reader, volumes.Call), volumes.Acquire):
                api.get.return_value = worker(1)
                volumes.send(writer, volumes.Granted("copy") if is_fetched else volumes.Waiting())
                await reader.readline()
            volumes.send(writer, volumes.Done())

    async with (
        asyncio.timeout(60),
        await asyncio.start_unix_server(agent, socket),
        asyncio.TaskGroup() as tasks,
    ):
        with pytest.raises(WeightlineError, match="rank has changed"):
            await Driver(socket, api, Mock(), tasks, tmp_path).publish(str(tmp_path / "mount"), CONTEXT)
    assert not bind.called
