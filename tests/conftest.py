"""The order of the files, and fixtures that bring up real local clusters and leave no process behind."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from hypothesis import settings

from tests.support.clusters.local import Up
from tests.support.ordering import ByFile, turns
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree

# Every run draws the same examples, and a busy host fails none of them.
settings.register_profile("repeatable", derandomize=True, deadline=None, suppress_health_check=["too_slow"])
settings.load_profile("repeatable")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    turn = turns({item.path for item in items})
    items.sort(key=lambda item: (turn[item.path], item.path))


def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> ByFile | None:
    return ByFile(config, log) if config.getvalue("dist") == "loadfile" else None


@contextmanager
def _clusters() -> Iterator[Up]:
    # Not under pytest's own folder, which a server that runs as another user cannot enter.
    folder = Path(tempfile.mkdtemp(prefix="weightline-test-"))
    folder.chmod(0o755)
    made: list[LocalCluster] = []

    def up(**options: object) -> LocalCluster:
        made.append(LocalCluster(folder / str(len(made))))
        made[-1].up(**{"machines": 3} | options)
        return made[-1]

    try:
        yield up
    finally:
        for cluster in made:
            if cluster.layout.blueprint.exists():
                cluster.down()
            # pytest shows this if the test failed.
            for log in sorted(cluster.layout.logs.glob("*.log")):
                print(f"--- {log.name}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
        remove_tree(folder)


@pytest.fixture
def up() -> Iterator[Up]:
    """`up(machines=2, disk_bytes=...)` takes the fields of `lab.blueprint.Options`."""
    with _clusters() as up:
        yield up


@pytest.fixture(scope="module")
def shared_up() -> Iterator[Up]:
    """As `up`, for a cluster that a module's tests share."""
    with _clusters() as up:
        yield up


@pytest.fixture(scope="module")
def cluster(shared_up: Up) -> LocalCluster:
    """Three machines with eight GPUs each, shared by a module's tests."""
    return shared_up()
