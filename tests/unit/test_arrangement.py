"""The tests keep to the arrangement that tests/README.md describes."""

import re

from tests.support.ordering import LONGEST, SPLIT, TESTS
from tests.support.paths import REPOSITORY


def test_every_test_is_of_one_of_the_four_kinds():
    kinds = {file.relative_to(TESTS).parts[0] for file in TESTS.rglob("test_*.py")}
    assert kinds == {"unit", "contract", "simulation", "system"}


def test_only_support_is_imported_from():
    """Programs in strings count too. One of them runs the simulation's command."""
    forbidden = re.compile(r"\b(?:from|import) tests(?:\.(?!support\b|simulation\.__main__)\w| import).*")
    files = [*TESTS.rglob("*.py"), *REPOSITORY.glob("bench/**/*.py")]
    assert [(file, line) for file in files for line in forbidden.findall(file.read_text())] == []


def test_the_files_that_begin_first_exist():
    assert [file for file in (*LONGEST, *SPLIT) if not file.exists()] == []
