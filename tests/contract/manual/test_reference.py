"""The generated pages of docs/reference say what the code says."""

import os
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[3]


def test_no_generated_page_is_stale(tmp_path: Path) -> None:
    elsewhere = os.environ | {"COLUMNS": "37", "LC_ALL": "C", "HOME": str(tmp_path)}
    subprocess.run([sys.executable, "-m", "tools.reference", tmp_path], cwd=ROOT, env=elsewhere, check=True)
    fresh = {page.name: page.read_bytes() for page in tmp_path.glob("*.md")}
    stale = [name for name, text in fresh.items() if (ROOT / "docs/reference" / name).read_bytes() != text]
    assert "cli.md" in fresh
    assert not stale, "run make docs"
