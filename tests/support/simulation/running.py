"""Runs the simulation for a test."""

import json
import os
import subprocess
import sys

from weightline.common.cgroups import usable_cores


def run(*options: object, before: str = "", hash_seed: int = 0) -> tuple[dict[str, int], str]:
    """In processes of their own, since killed nodes leave suspended coroutines behind."""
    program = f"{before}\nfrom tests.simulation.__main__ import main\nmain()"
    command = [sys.executable, "-c", program, "--jobs", str(min(8, usable_cores())), *map(str, options)]
    result = subprocess.run(
        command, capture_output=True, text=True, env=os.environ | {"PYTHONHASHSEED": str(hash_seed)}
    )
    assert result.stdout, result.stderr
    return json.loads(result.stdout), result.stderr
