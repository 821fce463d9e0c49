"""Nobody else who can write to the origin's bucket can make a publish take one file for another."""

import hashlib

import pytest

from tests.support.origin.stand_in import noise
from tests.support.publish.publishing import bucket
from weightline.common.config import OriginAccess
from weightline.origin import layout
from weightline.origin.store import Origin
from weightline.publish.upload import upload

__all__ = ["bucket"]

SIZE = 2_000_000


@pytest.mark.parametrize("forgery", ["another hint", "another hash"])
async def test_a_false_hint_at_a_bucket_is_passed_over(bucket, forgery):
    async def publish(name: str) -> str:
        origin = Origin(OriginAccess(url="s3://b", options=bucket.options), token="the publisher's")
        return (await upload(f"s3://b/{name}", origin))[0].sha256

    def hints() -> set[str]:
        return {key for key in bucket.objects if layout.is_hint(key)}

    bucket.objects |= {"right/w": noise(SIZE), "wrong/w": noise(SIZE, "wrong")}
    wrong = bytes.fromhex(await publish("wrong"))
    [others] = hints()
    await publish("right")
    [own] = hints() - {others}
    false = wrong + bucket.objects[own][len(wrong) :]
    bucket.objects[own] = bucket.objects[others] if forgery == "another hint" else false
    assert await publish("right") == hashlib.sha256(noise(SIZE)).hexdigest()
