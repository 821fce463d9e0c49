"""The generated pages of docs/reference say what the code says."""

import os
import subprocess
import sys
from pathlib import Path

from tests.support.paths import REPOSITORY


def test_no_generated_page_is_stale(tmp_path: Path) -> None:
    elsewhere = os.environ | {"COLUMNS": "37", "LC_ALL": "C", "HOME": str(tmp_path)}
    subprocess.run(
        [sys.executable, "-m", "tools.reference", tmp_path], cwd=REPOSITORY, env=elsewhere, check=True
    )
    fresh = {page.name: page.read_bytes() for page in tmp_path.glob("*.md")}
    stale = [
        name for name, text in fresh.items() if (REPOSITORY / "docs/reference" / name).read_bytes() != text
    ]
    assert "cli.md" in fresh
    assert not stale, "run make docs"
