"""Seeing within a few round trips that thousands of objects, which were just examined, are still there."""

from collections.abc import Mapping

from weightline.origin.bucket import PAGE_KEYS, Bucket, Gone
from weightline.origin.copies import Copies
from weightline.origin.layout import FORMAT, StoredCopy
from weightline.origin.listing import just_before
from weightline.origin.tasks import in_parallel

_AT_ONCE = 256
_KEYS_A_PAGE = PAGE_KEYS // 4
"""One upload's objects lie close together, but others' may be among them."""


async def still_there(bucket: Bucket, copies: Copies, wanted: Mapping[str, StoredCopy]) -> set[str]:
    """The keys of `wanted` whose objects have their sizes. What no page of a listing shows is asked for."""
    places = {name: await copies.place(copy) for name, copy in wanted.items()}
    own = sorted(place.key for place in places.values() if place.bucket is bucket)
    listed: dict[str, int] = {}

    async def list_from(key: str) -> None:
        try:
            page = await anext(bucket.pages(FORMAT, just_before(key)), None) or []
        except Gone:
            return
        listed.update((one["path"], one["size"]) for one in page)

    async def is_there(name: str) -> bool:
        place, size = places[name], wanted[name].bytes
        try:
            if place.bucket is not bucket or listed.get(place.key) != size:
                await place.bucket.check_size(place.key, size, place.version)
        except Gone:
            return False
        return True

    if len(own) > _AT_ONCE:
        await in_parallel(list_from, own[::_KEYS_A_PAGE], _AT_ONCE)
    found = await in_parallel(is_there, wanted, _AT_ONCE)
    return {name for name, is_found in zip(wanted, found, strict=True) if is_found}
