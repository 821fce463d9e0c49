"""Makes the generated pages of docs/reference from the code. `make docs` writes them.

Each module makes one page, as a series of Markdown blocks. Nothing here may depend on the host.
"""

from pathlib import Path

from tools.reference import api, client, commands, limits, metrics, reasons, settings

FOLDER = Path(__file__).parents[2] / "docs/reference"
PAGES = {
    "api.md": api.blocks,
    "cli.md": commands.blocks,
    "limits.md": limits.blocks,
    "metrics.md": metrics.blocks,
    "python-client.md": client.blocks,
    "reasons.md": reasons.blocks,
    "settings.md": settings.blocks,
}


def render(page: str) -> str:
    source = PAGES[page].__module__.replace(".", "/")
    notice = f"<!-- `make docs` generates this page from the code, by {source}.py. Do not edit it. -->"
    return "\n\n".join(filter(None, [notice, *PAGES[page]()])) + "\n"
