"""Starting a Python child process quickly."""

import sys
from importlib.util import find_spec
from pathlib import Path


def light_python(module: str, *packages: str) -> list[str]:
    """Runs the module's `main` without site set-up, which would take longer than all the rest."""
    specs = filter(None, map(find_spec, ("weightline", *packages)))
    folders = [str(Path(spec.origin or "").parents[1]) for spec in specs]
    return [sys.executable, "-ISc", f"import sys; sys.path += {folders!r}; import {module} as m; m.main()"]
