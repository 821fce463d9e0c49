"""Writes every generated page, into docs/reference or the folder that is given."""

import sys
from pathlib import Path

from tools.reference import FOLDER, PAGES, render

folder = Path(sys.argv[1]) if sys.argv[1:] else FOLDER
for page in PAGES:
    (folder / page).write_text(render(page), encoding="utf-8")
