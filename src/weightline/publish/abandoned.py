"""The parts that a killed publisher leaves in a bucket, which no listing of objects shows."""

import asyncio
import logging

from msgspec.structs import replace

from weightline.common.config import OriginAccess
from weightline.origin import layout
from weightline.publish.sources.bucket_requests import abort_upload, list_uploads
from weightline.records.reasons import WeightlineError

_LIMIT_S = 30.0

log = logging.getLogger(__name__)


async def abort_old_uploads(origin: OriginAccess, now: float) -> None:
    """Azure and the own origin drop such parts by themselves. A failure costs only room, so it is logged."""
    scheme, _, place = origin.url.partition("://")
    if scheme not in ("s3", "s3a", "gs"):
        return
    name, _, prefix = place.partition("/")
    bucket = replace(origin, url=f"{scheme}://{name}")
    folder = f"{prefix.strip('/')}/{layout.DATA}/".lstrip("/")
    try:
        async with asyncio.timeout(_LIMIT_S):
            for key, upload_id in await list_uploads(bucket, folder):
                copy_id = layout.id_in(key) if key.startswith(folder) else None
                if copy_id and layout.made_at(copy_id) < now - layout.ABANDONED_S:
                    await abort_upload(bucket, key, upload_id)
    except Exception as error:  # The version's own files are gone by now, whatever happens here.
        cause = error if isinstance(error, WeightlineError) else type(error).__name__
        log.warning("cannot abort the unfinished uploads in %s: %s", origin.url, cause)
