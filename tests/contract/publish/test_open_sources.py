"""Open bugs in what `publish` takes, refuses and records."""

from contextlib import suppress

import pytest
from model_signing.hashing import Config

from tests.support.origin.fake_bucket import refusal
from tests.support.origin.stand_in import noise, read_all, write_folder
from tests.support.publish.publishing import as_origin
from tests.support.publish.signing import new_key, sign
from weightline.origin.stores import Stores
from weightline.publish.signatures import check_stored, read_key
from weightline.publish.upload import upload
from weightline.records.manifests import Manifest
from weightline.records.reasons import WeightlineError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`published_from` keeps a URL's whole path")
async def test_the_secret_in_a_share_links_path_is_not_recorded(origin, bucket):
    secret, plans = noise(16).hex(), []
    bucket.objects[f"{secret}/weights.dat"] = b"weights"
    await upload(f"{bucket.endpoint}/share/{secret}/weights.dat", origin.writer(), on_plan=plans.append)
    assert secret not in plans[0].source


@pytest.mark.xfail(strict=True, raises=WeightlineError, reason="a part's 400 ends a file's five attempts")
async def test_a_publish_outlasts_eight_throttled_uploads_of_one_part(bucket, tmp_path):
    refusals = [refusal(400, "ThrottlingException") for _ in range(8)]

    async def throttle(request):
        if refusals and request.query.get("partNumber") == "2":
            await request.content.read()
            return refusals.pop()
        return None

    bucket.fault, files = throttle, {"w": noise(9 * 1024**2)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert not refusals and await read_all(as_origin(bucket), entries) == files


@pytest.mark.xfail(strict=True, raises=WeightlineError, reason="signed hidden files are left out unasked")
async def test_a_signed_folder_is_saved_so_that_it_passes_its_signature_or_is_refused(origin, tmp_path):
    key, entries = new_key(tmp_path / "ours.pub"), None
    model = sign(write_folder(tmp_path / "m", {"w": b"weights", ".eval_results/score": b"1"}), key)
    with suppress(WeightlineError):
        entries = await upload(str(model), origin.writer())
    entries = entries or await upload(str(model), origin.writer(), include=["*", ".*"])
    await check_stored(Stores(origin.reader()), Manifest(1, "m:1", tuple(entries)), read_key(key))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Git's paths always count as ignored")
async def test_an_unsigned_file_of_gits_is_refused_unless_the_signer_ignored_it(origin, tmp_path):
    key, nothing = new_key(tmp_path / "ours.pub"), Config()
    nothing.set_ignored_paths(paths=[], ignore_git_paths=False)
    model = sign(write_folder(tmp_path / "m", {"w": b"weights"}), key, nothing)
    (model / ".gitattributes").write_text("*")
    with pytest.raises(WeightlineError, match=r"\.gitattributes"):
        await upload(str(model), origin.writer(), include=["*", ".*"], signed_by=read_key(key))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file's size is checked after its upload")
async def test_a_file_of_over_4_tib_is_refused_before_its_upload_begins(origin, tmp_path):
    def stop(plan):
        raise AssertionError(f"about to upload {plan.files[0].bytes} bytes")

    with (tmp_path / "image.dat").open("wb") as sparse:
        sparse.truncate(4 * 1024**4 + 1)
    with pytest.raises(WeightlineError, match=r"image\.dat"):
        try:
            await upload(str(tmp_path / "image.dat"), origin.writer(), on_plan=stop)
        finally:
            (tmp_path / "image.dat").unlink()
