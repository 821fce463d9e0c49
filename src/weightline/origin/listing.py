"""Listings of the origin that can show that something is absent.

obstore reads any markup, such as a gateway's maintenance page, as a last page with no keys. So the end of a
listing proves nothing. These listings run on beyond their folder instead: keys come in order, so a later key
shows that none was missed. The witness is an object that sorts last, so that there always is a later key.
"""

from collections.abc import AsyncGenerator, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from weightline.origin.bucket import FEW_KEYS, Bucket, Gone
from weightline.origin.layout import FORMAT, WITNESS
from weightline.records.reasons import Code, WeightlineError

if TYPE_CHECKING:
    from obstore import ObjectMeta


async def whole_pages(
    bucket: Bucket, folder: str, strict: bool = False, after: str = ""
) -> AsyncGenerator[list["ObjectMeta"], None]:
    """Every object in the folder that sorts after `after`, or an error.

    `strict` is for a caller that knows of a later key, and so does not accept a bucket that has none.
    """
    inside, last = f"{folder}/", after
    for final in False, True:
        try:
            async for page in _pages(bucket, folder, last or just_before(folder)):
                # Some servers begin every listing at the first key.
                yield [one for one in page if one["path"].startswith(inside) and one["path"] > last]
                last = max(last, page[-1]["path"])
                if is_beyond(last, folder):
                    return
        except Gone:
            raise _unbelievable(bucket, "it answers 404 to a listing") from None
        # If the witness is there, it may have been written just after the first listing.
        if not (final or strict or await exists(bucket, WITNESS)):
            return
    raise _unbelievable(bucket, f"its listing of {folder} ends too early")


async def _pages(bucket: Bucket, folder: str, after: str) -> AsyncGenerator[Sequence["ObjectMeta"], None]:
    """A short page, which is all that most callers need, and then full ones.

    The own origin pays for each key, so it lists the rest of the folder alone, and then a short page again.
    """
    for is_first in (True, False) if bucket.is_own else (False,):
        if not (short := await anext(bucket.pages(FORMAT, after, FEW_KEYS), None)):
            return
        yield short
        after = max(after, short[-1]["path"])
        async for page in bucket.pages(folder if is_first else FORMAT, after):
            yield page
            after = max(after, page[-1]["path"])


async def whole_sizes(bucket: Bucket, folder: str, strict: bool = False) -> dict[str, int]:
    return {one["path"]: one["size"] async for page in whole_pages(bucket, folder, strict) for one in page}


async def read_listed(bucket: Bucket, key: str, size: int, surely: bool = True) -> bytes | None:
    """An object that a listing showed with that size, or None if it has been deleted since.

    Unless `surely` is off, another listing must bear that out.
    """
    try:
        if len(data := await bucket.get(key)) == size:
            return data
    except Gone:
        if not surely or key not in await whole_sizes(bucket, key.rpartition("/")[0]):
            return None
    raise _unbelievable(bucket, f"it lists {key} but does not send it")


async def leave_witness(bucket: Bucket) -> None:
    """Raises if the origin does not answer, but not if it only refuses the write."""
    if not await exists(bucket, WITNESS):
        with suppress(Gone, WeightlineError):
            await bucket.put(WITNESS, b"")


def just_before(folder: str) -> str:
    """Where to begin a listing. Told to start after a folder's exact name, SeaweedFS skips what is in it."""
    before = folder[:-1]
    return f"{before}!" if before.endswith("/") else before


def is_beyond(key: str, folder: str) -> bool:
    return key > f"{folder}/" and not key.startswith(f"{folder}/")


async def exists(bucket: Bucket, key: str) -> bool:
    """A gateway that answers everything with its own page seems to have every key."""
    try:
        await bucket.head(key)
    except Gone:
        return False
    return True


def _unbelievable(bucket: Bucket, problem: str) -> WeightlineError:
    return WeightlineError(
        Code.ORIGIN_UNAVAILABLE,
        f"cannot use {bucket.access.url}: {problem}, as when a gateway answers with a page of its own",
    )
