"""Open bugs in what `publish` takes, refuses and records."""

import pytest

from tests.support.origin.fake_bucket import refusal
from tests.support.origin.stand_in import noise, read_all, write_folder
from tests.support.publish.publishing import as_origin
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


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
