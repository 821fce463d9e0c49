"""A claim settles a name's bytes and terms, and no cluster ever changes it."""

import pytest
from msgspec.structs import replace

from tests.support.origin.stand_in import listing, read_all, save, write_folder
from weightline.origin import layout
from weightline.origin.layout import Claim
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Terms


async def claim_for(writer, folder, content: bytes = b"w") -> Claim:
    files = listing(await upload(write_folder(folder, {"a": content, "b": b"b"}), writer))
    return Claim(
        await writer.complete_manifest("m:1", files), 1, 2, "first", Terms(only_in=("eu",)), "paris", 1.5
    )


@pytest.mark.parametrize(
    "terms",
    [Terms(), Terms(only_in=("eu",), guests=("g",)), Terms(2, (("a",), ("b",)), ("eu",))],
)
async def test_the_same_bytes_with_other_terms_are_refused(origin, tmp_path, terms):
    writer = origin.writer()
    first = await writer.claim(await claim_for(writer, tmp_path / "1"))
    assert await writer.claim(replace(first, gpus=8, cluster="second")) == first
    with pytest.raises(WeightlineError, match="terms never change"):
        await writer.claim(replace(first, terms=terms, cluster="second"))


async def test_a_catalog_with_other_bytes_does_not_replace_a_whole_claim(origin, tmp_path):
    writer = origin.writer()
    first = await writer.claim(await claim_for(writer, tmp_path / "1"))
    with pytest.raises(WeightlineError, match="other bytes or terms"):
        await writer.mend_claim(await claim_for(writer, tmp_path / "2", b"other"), "second")
    assert await writer.claim_of("m:1") == first


async def test_a_site_that_completes_anothers_claim_holds_its_files(origin, tmp_path):
    writer = origin.writer()
    claim = await writer.claim(await claim_for(writer, tmp_path / "1"))
    for hold in await writer.bucket.sizes(layout.holds_folder("m:1")):
        await writer.bucket.delete(hold)
    assert await writer.adopt(claim, "second")
    await writer.purge(await save(writer, "twin:1", str(tmp_path / "1")), [])
    assert await read_all(origin.reader(), claim.manifest.files) == {"a": b"w", "b": b"b"}
    await writer.purge(claim.manifest, [])
    assert not await writer.adopt(claim, "third")
    assert not await writer.bucket.sizes(layout.holds_folder("m:1"))
