"""The tutorial works as it is written."""

import tempfile
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.support.manual.pages import blocks
from tests.support.manual.shell import Shell
from tests.support.paths import REPOSITORY
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree


@pytest.fixture
def folder():
    made = Path(tempfile.mkdtemp(prefix="weightline-test-"))
    made.chmod(0o755)
    yield made / "tutorial"
    if (lab := LocalCluster(made / "tutorial/lab")).layout.blueprint.exists():
        lab.down()
    remove_tree(made)


def test_every_step_prints_what_the_page_shows(folder):
    """The optional step is taken only where its packages are installed."""
    left_out = [] if find_spec("transformers") else blocks("tutorial.md", "Get a completion")
    shell = Shell()
    for block in blocks("tutorial.md"):
        for command in () if block in left_out else block.commands:
            try:
                shell.type(
                    replace(command, line=command.line.replace("/tmp/tutorial", str(folder))), REPOSITORY
                )
            except AssertionError as error:
                if command.line.startswith("hf download"):
                    pytest.skip(f"cannot download the model: {error}")
                raise
    assert not folder.exists()
