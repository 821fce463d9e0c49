"""What a machine reads only to prove the origin shares its link with its fetches."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="proofs pass the link's limiter by")
async def test_a_proof_is_charged_to_the_link(rig, model) -> None:
    context = (await rig.machine(link_bytes_per_s=50_000_000)).transfers.context
    if await context.origin_reader.lost_among(model.manifest.files, read=True):
        pytest.fail("the origin is sound")
    assert context.inbound.wire_bytes >= context.origin_reader.proof_bytes > 0
