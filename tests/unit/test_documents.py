"""What the Markdown files point to exists."""

import re
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

from tests.support.paths import REPOSITORY

FOLDERS = ("bench", "deploy", "docs", "examples", "journal", "src", "tests", "tools")
SOURCE = REPOSITORY / "src/weightline"


def files(*suffixes: str) -> list[Path]:
    found = [*REPOSITORY.iterdir(), *(path for name in FOLDERS for path in (REPOSITORY / name).rglob("*"))]
    return sorted(path for path in found if path.suffix in suffixes)


@cache
def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.S | re.M)


def links(page: Path) -> Iterator[tuple[Path, str]]:
    """The file and the anchor of each relative link."""
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        if not re.match(r"[a-z]+:", link):
            path, _, anchor = unquote(link).partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub derives them from the headings."""
    headings = re.findall(r"^#+ (.*)", re.sub(r"\]\([^)]*\)", "", prose(page)), flags=re.M)
    slugs = Counter(re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def resolves(target: Path, anchor: str) -> bool:
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def test_every_relative_link_and_anchor_resolves() -> None:
    found = [(page, *link) for page in files(".md") for link in links(page)]
    assert any(anchor for _, _, anchor in found)
    broken = [f"{page}: {target}#{anchor}" for page, target, anchor in found if not resolves(target, anchor)]
    assert not broken, "\n".join(broken)


def test_every_page_that_code_or_configuration_names_exists() -> None:
    broken = [
        f"{path}: {page}#{anchor}"
        for path in files(".py", ".sh", ".toml", ".txt", ".yaml", ".yml")
        for page, anchor in re.findall(r"\b(docs/[\w/-]+\.md)(?:#([\w-]+))?", path.read_text())
        if not resolves(REPOSITORY / page, anchor)
    ]
    assert not broken, "\n".join(broken)


def test_the_table_of_contents_lists_every_page() -> None:
    contents = REPOSITORY / "docs/README.md"
    listed = {contents, *(target for target, _ in links(contents))}
    assert not set(contents.parent.rglob("*.md")) - listed


def test_the_maps_of_the_source_name_only_what_exists() -> None:
    """They may give a path from a folder that they have just named."""
    paths = [str(path) for folder in (SOURCE, REPOSITORY / "tests") for path in (folder, *folder.rglob("*"))]
    for page in ("docs/internals/architecture.md", "docs/reference/source-map.md"):
        named = re.findall(r"`([\w/]+(?:\.py|\.c|/))`", prose(REPOSITORY / page))
        assert named
        assert not [name for name in named if not any(p.endswith("/" + name.rstrip("/")) for p in paths)]


def test_a_takeover_hands_out_the_folder_of_each_store_that_init_makes() -> None:
    page = (REPOSITORY / "docs/runbooks/take-over.md").read_text()
    assert [store for store in ("origin", "mirror") if f"setup/{store}" not in page] == []
