"""Nothing is written to a replica's disk for a member that has ended."""

import asyncio
import threading
from pathlib import Path

import pytest

from tests.support.catalog.replicas import running_replicas
from weightline.etcd.supervisor.disk import ReplicaDisk


async def test_a_member_does_not_end_while_its_note_is_being_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    begun, may_end = threading.Event(), threading.Event()

    def write_slowly(*_: object) -> None:
        begun.set()
        may_end.wait(60)

    monkeypatch.setattr(ReplicaDisk, "note_quorum", write_slowly)
    async with running_replicas(tmp_path, 1) as replicas:
        assert await asyncio.to_thread(begun.wait, 60)
        ending = asyncio.create_task(replicas.kill("c0"))
        ended_early, _ = await asyncio.wait([ending], timeout=1)
        may_end.set()
        await ending
        assert not ended_early
