"""An unfinished download is as unfinished after its folder was copied into an image or a bucket."""

import json

import pytest

from tests.support.origin.fake_bucket import refusal
from tests.support.publish.model_files import safetensors
from tests.support.publish.publishing import published
from weightline.publish.sources.hub_downloads import _short_hash
from weightline.records.reasons import WeightlineError

NOTES = ".cache/huggingface/download"


PART = f"{NOTES}/{_short_hash('model.safetensors.metadata')}.etag.incomplete"


BEGUN = {f"{NOTES}/model.safetensors.lock": b""}


def tree(commit: str, weights: str) -> dict[str, bytes]:
    files = {weights: {"size": 100, "lfs_sha256": "etag"}}
    return {f".cache/huggingface/trees/{commit}.json": json.dumps({"files": files}).encode()}


def finished(etag: str) -> dict[str, bytes]:
    note = f"a\n{etag}\n1.0\n".encode()
    return BEGUN | {"model.safetensors": safetensors("a"), f"{NOTES}/model.safetensors.metadata": note}


def model(files: dict[str, bytes], folder: str = "") -> dict[str, bytes]:
    return {f"models/{folder}{path}": content for path, content in ({"config.json": b"{}"} | files).items()}


@pytest.mark.parametrize("folder", ["", "chat/"])
@pytest.mark.parametrize(
    "files",
    [
        BEGUN | {PART: b"half"},
        BEGUN,
        finished("earlier") | {PART: b"half"},
        tree("a", "model.safetensors"),
        {".model.safetensors.Xy12Ab": b"half"},
        {".tmpXy12Ab": b"half"},
        {"._____temp/model.safetensors": b"half"},
    ],
    ids=["killed", "failed", "updating", "not begun", "rsync", "safetensors", "ModelScope"],
)
async def test_its_traces_are_seen_in_an_image(origin, images, files, folder):
    url = images.of(model(files, folder))
    with pytest.raises(WeightlineError, match="--allow-incomplete"):
        await published(origin, url)
    assert f"{folder}config.json" in await published(origin, url, allow_incomplete=True)


async def test_a_finished_download_passes_beside_what_earlier_ones_left(origin, images):
    earlier = {PART: b"half"} | tree("z", "pytorch_model.bin")
    url = images.of(model(finished("etag") | tree("a", "model.safetensors") | earlier))
    assert set(await published(origin, url)) == {"config.json", "model.safetensors"}


async def test_an_unfinished_file_can_be_excluded(origin, images):
    url = images.of(model(BEGUN | {PART: b"half"}))
    assert set(await published(origin, url, exclude=["*.safetensors"])) == {"config.json"}


SNAPSHOT = "models--acme--chat/snapshots/a"


ABOVE = {
    SNAPSHOT: {"models--acme--chat/blobs/etag.incomplete": b"half"},
    "fp16": {f"{NOTES}/fp16/model.safetensors.lock": b""},
}


@pytest.mark.parametrize("inner", ABOVE)
async def test_traces_above_the_folder_that_is_named_count_in_an_image(origin, images, inner):
    files = model(ABOVE[inner] | {f"{inner}/config.json": b"{}"})
    with pytest.raises(WeightlineError, match="download from the hub"):
        await published(origin, f"{images.of(files)}/models/{inner}")
    ended = {"models--acme--chat/blobs/etag": b"whole", f"{NOTES}/fp16/model.safetensors.metadata": b"a e 1"}
    assert set(await published(origin, f"{images.of(files | model(ended))}/models/{inner}")) == {
        "config.json"
    }


@pytest.mark.parametrize("inner", ABOVE)
async def test_traces_above_the_prefix_count_in_a_bucket(origin, bucket, inner):
    bucket.objects.update(model(ABOVE[inner] | {f"{inner}/config.json": b"{}"}))
    with pytest.raises(WeightlineError, match="download from the hub"):
        await published(origin, f"s3://b/models/{inner}")
    ended = {"models--acme--chat/blobs/etag": b"whole", f"{NOTES}/fp16/model.safetensors.metadata": b"a e 1"}
    bucket.objects.update(model(ended))
    assert set(await published(origin, f"s3://b/models/{inner}")) == {"config.json"}


async def test_a_part_of_another_commit_does_not_refuse_a_snapshot_in_a_bucket(origin, bucket):
    listing = {"models--acme--chat/trees/a.json": json.dumps({"files": {"config.json": {}}}).encode()}
    bucket.objects.update(model(ABOVE[SNAPSHOT] | listing | {f"{SNAPSHOT}/config.json": b"{}"}))
    assert set(await published(origin, f"s3://b/models/{SNAPSHOT}")) == {"config.json"}


@pytest.mark.parametrize(
    ("status", "code"), [(403, "AccessDenied"), (403, "AuthorizationFailure"), (400, "InvalidRequest")]
)
async def test_only_a_refusal_excuses_the_look_above_the_prefix(origin, bucket, status, code):
    async def only_the_prefix(request):
        return None if request.query.get("prefix", "m/").startswith("m/") else refusal(status, code)

    bucket.objects["m/config.json"], bucket.fault = b"{}", only_the_prefix
    if status == 403:
        assert set(await published(origin, "s3://b/m")) == {"config.json"}
    else:
        with pytest.raises(WeightlineError, match=code):
            await published(origin, "s3://b/m")


async def test_weights_that_were_never_begun_show_in_a_snapshot_of_an_image(origin, images):
    (listing,) = tree("a", "model.safetensors").values()
    files = model({"models--acme--chat/trees/a.json": listing, f"{SNAPSHOT}/config.json": b"{}"})
    with pytest.raises(WeightlineError, match="no weights of its kind"):
        await published(origin, f"{images.of(files)}/models/{SNAPSHOT}")


async def test_its_traces_are_seen_in_a_bucket(origin, bucket):
    bucket.objects.update(model(dict.fromkeys(BEGUN, b"1") | {PART: b"half"}))
    with pytest.raises(WeightlineError, match="download was interrupted"):
        await published(origin, "s3://b/models")


async def test_a_note_that_cannot_be_read_is_not_needed_with_allow_incomplete(origin, bucket):
    async def archived(request):
        return refusal(403, "InvalidObjectState") if request.path.endswith(".metadata") else None

    bucket.objects.update(model(finished("etag") | dict.fromkeys(BEGUN, b"1")))
    bucket.fault = archived
    with pytest.raises(WeightlineError, match=r"archive tier.*--allow-incomplete"):
        await published(origin, "s3://b/models")
    assert "model.safetensors" in await published(origin, "s3://b/models", allow_incomplete=True)


async def test_a_part_that_may_be_left_over_is_named(origin, images):
    with pytest.raises(WeightlineError, match=f"delete {PART}"):
        await published(origin, images.of(model(finished("later") | {PART: b"half"})))


async def test_the_notes_of_a_download_beside_the_prefix_are_not_read(origin, bucket):
    asked = []

    async def watch(request):
        asked.append(request.path)

    bucket.objects.update(model({"chat/config.json": b"{}", f"{NOTES}/data/rows.metadata": b"a e 1"}))
    bucket.fault = watch
    assert set(await published(origin, "s3://b/models/chat")) == {"config.json"}
    assert asked and not [path for path in asked if path.endswith(".metadata")]
