from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.catalog import Replicas, running_replicas


@pytest.fixture
async def replicas(tmp_path: Path) -> AsyncIterator[Replicas]:
    async with running_replicas(tmp_path) as replicas:
        yield replicas
