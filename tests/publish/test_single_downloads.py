"""Files that are fetched one by one, as `from_pretrained` does, leave no listing in the hub's cache."""

import pytest

from tests.publish.test_folders import safetensors
from tests.publish.test_images import images  # noqa: F401
from tests.publish.test_registry import published
from tests.support.origin import write_folder
from weightline.records.reasons import WeightlineError

SNAPSHOT = "models--acme--chat/snapshots/a"
STOPPED = "has no weights, and a lock .*--allow-incomplete"


def cache(names: list[str], stopped: bool = True, links: bool = True) -> dict[str, bytes]:
    files = {".locks/models--acme--chat/lost.lock": b""} if stopped else {}
    for number, name in enumerate(names):
        content = safetensors("a") if name.endswith(".safetensors") else b"{}"
        files |= {f"{SNAPSHOT}/{name}": content, f".locks/models--acme--chat/{number}.lock": b""}
        files |= {f"models--acme--chat/blobs/{number}": content} if links else {}
    return files


@pytest.mark.parametrize("links", [True, False])
@pytest.mark.parametrize(
    ("names", "inner"),
    [
        (["config.json"], ""),
        (["adapter_config.json", "training_args.bin"], ""),
        (["unet/config.json", "vae/config.json", "vae/model.safetensors"], ""),
        (["config.json", "unet/config.json"], "/unet"),
    ],
)
async def test_a_snapshot_that_was_stopped_in_its_weights_is_refused(origin, tmp_path, names, inner, links):
    source = f"{write_folder(tmp_path / 'hub', cache(names, links=links))}/{SNAPSHOT}{inner}"
    for patterns in ({}, {"exclude": ["*.bin"]}):
        with pytest.raises(WeightlineError, match=STOPPED):
            await published(origin, source, **patterns)
    assert await published(origin, source, allow_incomplete=True)
    assert await published(origin, source, include=["*.json"])


@pytest.mark.xfail(strict=True, reason="stopped_from_pretrained_is_saved: it looks like a finished snapshot")
@pytest.mark.parametrize(
    ("names", "stopped"), [(["config.json"], False), (["config.json", "model.safetensors"], True)]
)
async def test_one_that_was_stopped_between_files_or_after_its_weights_is_refused(
    origin, tmp_path, names, stopped
):
    with pytest.raises(WeightlineError):
        await published(origin, f"{write_folder(tmp_path / 'hub', cache(names, stopped))}/{SNAPSHOT}")


async def test_it_is_refused_in_an_image_too(origin, images):  # noqa: F811
    url = images.of({f"models/{path}": content for path, content in cache(["config.json"]).items()})
    with pytest.raises(WeightlineError, match=STOPPED):
        await published(origin, f"{url}/models/{SNAPSHOT}")


@pytest.mark.parametrize("links", [True, False])
@pytest.mark.parametrize(
    ("names", "stopped"),
    [
        (["config.json", "tokenizer.json"], False),
        (["config.json", "model.safetensors", "1_Pooling/config.json"], True),
        (["config.json", "onnx/model.tflite"], True),
        (["model_index.json", "scheduler/scheduler_config.json", "vae/config.json", "vae/a.bin"], True),
    ],
)
async def test_a_finished_snapshot_passes_beside_older_locks(origin, tmp_path, names, stopped, links):
    root = write_folder(tmp_path / "hub", cache(names, stopped, links))
    assert set(await published(origin, f"{root}/{SNAPSHOT}")) == set(names)
