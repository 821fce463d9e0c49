"""The demo, as someone who has only the wheel runs it."""

import json
import subprocess
import sys
from pathlib import Path

from tests.support.paths import REPOSITORY

UV = Path(sys.executable).with_name("uv")


def test_the_demo_runs_from_a_wheel_outside_the_checkout(tmp_path):
    def run(*command: object) -> str:
        result = subprocess.run(list(map(str, command)), cwd=tmp_path, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    run(UV, "build", "--wheel", "--out-dir", "dist", REPOSITORY)
    run(UV, "venv", "--python", sys.executable, "venv")
    [wheel] = (tmp_path / "dist").glob("*.whl")
    locked = REPOSITORY / "requirements.lock"
    run(UV, "pip", "install", "--compile-bytecode", "--python", "venv", "--constraint", locked, wheel)

    outcome = json.loads(run(tmp_path / "venv/bin/weightline", "demo", "--json"))
    assert outcome["cold"]["replicas"] == outcome["warm"]["replicas"] == 12
    assert outcome["cold"]["origin_bytes"] >= 50_000_000
    assert outcome["warm"]["origin_bytes"] == 0
    assert outcome["from_standbys"]["replicas"] == 4
