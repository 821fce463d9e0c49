"""Where `pull` puts a version, and where it finds what it had begun."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise, save, write_folder
from weightline.origin.stores import Stores
from weightline.publish import pulling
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


async def test_the_files_are_found_by_the_path_that_was_given(pull, tmp_path):
    (tmp_path / "releases/1").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/1")
    await pull(folder := tmp_path / "current/../next")
    assert (folder / "w").exists()


async def test_a_folder_that_appears_during_the_download_gets_the_files(pull, tmp_path):
    def meanwhile(_):
        folder.mkdir(exist_ok=True)
        (folder / "notes").touch()

    await pull(folder := tmp_path / "m", meanwhile)
    assert (folder / "w").read_bytes() == WEIGHTS and (folder / "notes").exists()


async def test_a_failure_at_the_last_step_costs_no_download(pull, tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(WeightlineError):
        patch.setattr(pulling, "sync", lambda path: path.read_bytes())  # It fails on a folder.
        await pull(folder := tmp_path / "m")
    monkeypatch.setattr(Stores, "read", None)
    await pull(folder)
    assert (folder / "w").read_bytes() == WEIGHTS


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
