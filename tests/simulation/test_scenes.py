import subprocess
import sys

import pytest

from tests.support.simulation.scenes import SCENES


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("name", SCENES)
def test_scene(name: str, seed: int) -> None:
    command = [sys.executable, "-m", "tests.support.simulation.scenes", name, str(seed)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
