"""A store's object stands for one store, so a new origin inherits nothing from the old one."""

import pytest
from msgspec.structs import replace

from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.mirrors import Mirror
from weightline.records.reasons import WeightlineError

NOWHERE = {"endpoint": "http://127.0.0.1:1", "access_key_id": "key", "secret_access_key": "secret"}
MIRROR = Mirror("spare", "s3://weights", {"endpoint": "http://127.0.0.1:2", "checks_itself": "true"})
PROMOTED = replace(MIRROR, epoch=1)


def stores_at(url: str, **options: str) -> Stores:
    return Stores(Origin(OriginAccess(url=url, options=options)))


def test_a_promoted_mirror_does_not_inherit_that_the_old_origin_checked_itself():
    stores = stores_at("s3://old", checks_itself="true")
    assert stores.origin.bucket.checks_itself
    stores.follow([Mirror("spare", "http://127.0.0.1:2", epoch=1)])
    assert not stores.origin.bucket.checks_itself


async def test_the_objects_that_a_promotion_replaces_keep_their_addresses_and_refuse_writes():
    stores = stores_at("s3://old", **NOWHERE)
    stores.follow([mirror := replace(MIRROR, options=NOWHERE)])
    replaced = stores.every
    stores.follow([replace(mirror, epoch=1)])
    assert [each.bucket.access.url for each in replaced] == ["s3://old", MIRROR.url]
    assert stores.every == [stores.origin] and stores.origin not in replaced
    for store in replaced:
        with pytest.raises(WeightlineError, match="has just been made the origin"):
            await store.bucket.delete("v1/any")


@pytest.mark.parametrize(
    ("url", "options", "counts"),
    [
        (MIRROR.url + "/", {"endpoint": MIRROR.options["endpoint"]}, True),
        ("https://moved", {"promoted_from": "spare"}, True),
        (MIRROR.url, {"endpoint": "http://127.0.0.1:3"}, False),
        ("https://moved", {"promoted_from": "an-earlier-one"}, False),
        ("s3://old", {}, False),
    ],
)
def test_the_configuration_counts_only_if_it_names_the_promoted_store(url, options, counts):
    stores = stores_at(url, checks_itself="false", **options)
    stores.follow([PROMOTED])
    bucket = stores.origin.bucket
    assert (bucket.access.url, bucket.checks_itself) == ((url, False) if counts else (MIRROR.url, True))
    assert stores.origin.hashed_as == MIRROR.id
