"""Tells a story in a process of its own, since killed nodes leave suspended coroutines behind."""

import subprocess
import sys


def tell(module: str, story: str) -> subprocess.CompletedProcess[str]:
    """The process leaves without finalising, because closing those coroutines then can crash Python."""
    program = f"import os; from tests.support.simulation.{module} import tell; tell({story!r}); os._exit(0)"
    return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
