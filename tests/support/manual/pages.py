"""Reads the commands of a page of the manual, and what the page says that each one prints."""

import doctest
import re
import textwrap
from dataclasses import dataclass

from tests.support.paths import REPOSITORY

_VARYING = re.compile(
    r"\bs-[0-9a-f]{19}\b|\bm\d\b|(?<=127\.0\.0\.1:)\d+|(?<=generation )\d+|\b(?:\d+m)?[\d.]+m?s\b"
)
"""Ids, a local cluster's machines, ports, generations and ages, for which a page can only give examples."""


@dataclass(frozen=True)
class Command:
    host: str
    """Empty for the reader's own machine."""
    line: str
    shows: str

    @property
    def changes_the_host(self) -> bool:
        """Tests skip these. The package is already installed, and every node runs as the tests' user."""
        return bool(re.match(r"(sudo )?(useradd|chown|sysctl|python3 -m venv|\S*pip install) ", self.line))

    def is_shown_by(self, output: str) -> bool:
        texts = (_VARYING.sub("_", text).replace(" (leader)", "") for text in (self.shows, output))
        wanted, got = (" ".join(text.split()) for text in texts)
        wanted = re.sub(r"^\.\.\. ", "...", wanted)  # It stands for lines of progress, which may not come.
        return doctest.OutputChecker().check_output(wanted, got, doctest.ELLIPSIS)


@dataclass(frozen=True)
class Block:
    commands: tuple[Command, ...]
    each: bool
    """It is fenced as `console each`: written for the first host of a kind, and meant for all of them."""


def blocks(page: str, *headings: str) -> list[Block]:
    """Those of the whole page, or of the sections whose headings have one of these texts."""
    sections = re.split(r"(?m)^(?=## )", (REPOSITORY / "docs" / page).read_text())
    if headings:
        sections = [next(s for s in sections if heading in s.partition("\n")[0]) for heading in headings]
    found = []
    for kind, body in re.findall(r"(?ms)^ *```([^\n]*)\n(.*?)^ *```$", "".join(sections)):
        assert kind in ("console", "console each"), f"{page} has a block that no test would run"
        _, *parts = re.split(r"(?m)^(\w*)\$ (.*)\n", textwrap.dedent(body))
        found.append(Block(tuple(map(Command, parts[::3], parts[1::3], parts[2::3])), kind != "console"))
    return found
