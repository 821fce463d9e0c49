"""Open bugs of what is sent to stores, and of what is concluded about them."""

import base64
import json
from contextlib import suppress

import pytest

from tests.support.origin.fake_bucket import fake_bucket, refusal
from tests.support.origin.stand_in import may_read, origin_in_loop
from weightline.common.config import OriginAccess
from weightline.controller.origin_tokens import OriginTokens
from weightline.net.network import HOST_NETWORK
from weightline.origin.errors import Gone
from weightline.origin.machine_tokens import revocation_key
from weightline.origin.mirroring import check_mirror
from weightline.origin.store import Origin
from weightline.origin.stores import KEYS_VARIABLE, Stores
from weightline.records.machines import Enrolment
from weightline.records.mirrors import Mirror
from weightline.records.reasons import WeightlineError


def open_bug(reason: str, raises: type[BaseException] = AssertionError) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@open_bug("the whole list is compared only daily while its mark and latest keys are there")
async def test_an_origin_regains_any_revocation_that_its_backup_lacked(tmp_path):
    async with origin_in_loop(tmp_path) as origin:
        tokens = OriginTokens(origin.access, Stores(writer := origin.writer()))
        tokens.catalog_changed([(None, Enrolment("m", None, tuple(f"c{n}" for n in range(30))))])
        await tokens._tell_origin()
        if await may_read(origin.url, revoked := tokens.token_for("c3")):
            pytest.fail("the token was never revoked")
        await writer.bucket.delete(revocation_key("c3"))
        for _ in range(2):  # A controller does so once a minute.
            await tokens._tell_origin()
        assert not await may_read(origin.url, revoked)


@open_bug("obstore ranks the origin's variables above a mirror's own keys")
@pytest.mark.parametrize("variable", ["AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_TOKEN"])
async def test_an_azure_mirror_is_sent_its_own_credential(monkeypatch, variable):
    sent = set()

    async def note(request):
        sent.add((request.headers.get("authorization"), request.query.get("sig")))
        return refusal(404, "BlobNotFound")

    monkeypatch.setenv(variable, base64.b64encode(b"the origin's").decode())
    monkeypatch.setenv(KEYS_VARIABLE, json.dumps({"mirror": {"sas_token": "sv=2022-11-02&sig=own"}}))
    async with fake_bucket() as server:
        server.fault, place = note, {"endpoint": server.endpoint}
        stores = Stores(Origin(OriginAccess(url="az://origin", options=place | {"account_name": "first"})))
        with suppress(Gone):
            await stores.open(Mirror("mirror", "az://mirror", place | {"account_name": "second"})).bucket.get(
                "k"
            )
    assert sent == {(None, "own")}


@open_bug("a bucket's device is the text of its endpoint")
async def test_two_buckets_of_one_server_are_one_device():
    def store(name: str) -> Origin:
        options = {"endpoint": f"https://{name}.s3.invalid", "virtual_hosted_style_request": "true"}
        return Origin(OriginAccess(url=f"s3://{name}", options=options))

    assert await store("origin").device() == await store("mirror").device()


@open_bug("a new mirror is probed only with a plain write", raises=pytest.fail.Exception)
async def test_a_bucket_that_refuses_conditional_writes_is_no_mirror():
    async def refuse(request):
        return refusal(501, "NotImplemented") if "if-none-match" in request.headers else None

    async with fake_bucket() as origin, fake_bucket() as mirror:
        stores = Stores(Origin(OriginAccess(url="s3://origin", options=origin.options), HOST_NETWORK))
        mirror.fault, store = refuse, stores.open(Mirror("mirror", "s3://mirror", mirror.options))
        with pytest.raises(WeightlineError, match=r"501|conditional"):
            await check_mirror(store, [stores.origin], ["cluster"])
