"""Open bugs in where `pull` puts a version."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin.stores import Stores
from weightline.publish.publisher import Publisher
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Archived

WEIGHTS = noise(3_000_000)


@pytest.fixture
async def pull(origin, tmp_path):
    manifest = await save(origin.writer(), "m:1", write_folder(tmp_path / "source", {"w": WEIGHTS}))
    saved = SimpleNamespace(version="m:1", digest=Archived.of(manifest).identity, only_in=())
    publisher = Publisher(origin.url, origin.admin_token)
    return lambda folder, on_progress=None: asyncio.to_thread(publisher.pull, saved, folder, (), on_progress)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`..` is dropped as text, even after a link")
async def test_the_files_are_found_by_the_path_that_was_given(pull, tmp_path):
    (tmp_path / "releases/1").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/1")
    await pull(folder := tmp_path / "current/../next")
    assert (folder / "w").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks for earlier work in one place only")
async def test_a_pull_resumes_although_its_folder_has_been_made_meanwhile(pull, tmp_path, monkeypatch):
    def cut(progress):
        if progress.done_bytes == progress.total_bytes:
            raise InterruptedError

    with suppress(WeightlineError):
        await pull(folder := tmp_path / "pulled/m", cut)
    folder.mkdir()
    read, lengths = Stores.read, []
    monkeypatch.setattr(
        Stores, "read", lambda *given, **more: lengths.append(given[3]) or read(*given, **more)
    )
    await pull(folder)
    assert sum(lengths) < len(WEIGHTS) and [*folder.parent.iterdir()] == [folder]
    assert (folder / "w").read_bytes() == WEIGHTS
