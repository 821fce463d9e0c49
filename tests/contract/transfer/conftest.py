from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Model, Rig, transfer_rig


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    async with transfer_rig(tmp_path) as rig:
        yield rig


@pytest.fixture
async def model(rig: Rig) -> Model:
    """About 4 MB, with every awkward size."""
    sizes = {"a.bin": 2_500_001, "b.bin": 24 * 65536, "one-chunk": 65536, "config": 7, "empty": 0}
    files = {path: noise(size) for path, size in sizes.items()}
    return await rig.publish(files | {"same/config": files["config"]})
