"""A head start that can write nothing says so, or it would pass for a fetch that advances."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.launcher import until
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.filling import Filling
from weightline.policy.agent.actions import BeginFetch
from weightline.records.reasons import Code


@pytest.mark.parametrize(("size", "import_dirs"), [(1000, ()), (8_000_000, ("/data",))])
async def test_it_has_a_reason_while_it_waits_for_its_room(tmp_path, size, import_dirs):
    manifest = manifest_of("m:1", a=size, b=size)
    order = BeginFetch(1, manifest, "staging/m@1", manifest.files, (), None, True, short_bytes=size)
    filling = Filling(Disk(Directory(str(tmp_path)), 1 << 20), Mock(), Mock(), import_dirs, order)
    running = asyncio.create_task(filling.run())
    assert (await until(lambda: filling.work().reason)).code is Code.STALLED
    running.cancel()
    await filling.close()
