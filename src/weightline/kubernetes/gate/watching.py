"""Following every object of one kind."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

from httpx2 import HTTPError
from lightkube import AsyncClient
from lightkube.core.resource import api_info
from msgspec import DecodeError

RETRY_S = 1.0
PAGE = 1_000
WATCH_S = 300
"""The server ends each watch after this long, so one that has been silent for longer is dead."""

log = logging.getLogger(__name__)


async def follow(
    kube: AsyncClient,
    kind: Any,
    put: Callable[[Any], None],
    remove: Callable[[str, str], None],
    listed: asyncio.Event,
    **scope: Any,
) -> None:
    """Lists and then watches, for ever. `remove` gets the name and UID, also of what went during a gap."""
    names: dict[str, str] = {}
    while True:
        try:
            listing, present = kube.list(kind, chunk_size=PAGE, **scope), {}
            async for each in listing:
                present[each.metadata.uid] = each
            for uid in names.keys() - present.keys():
                remove(names[uid], uid)
            names = {uid: each.metadata.name for uid, each in present.items()}
            for each in present.values():
                put(each)
            present.clear()
            listed.set()
            events = kube.watch(
                kind, resource_version=listing.resourceVersion, server_timeout=WATCH_S, **scope
            )
            while True:
                async with asyncio.timeout(2 * WATCH_S):
                    event, each = await anext(aiter(events))
                if event == "DELETED":
                    names.pop(each.metadata.uid, None)
                    remove(each.metadata.name, each.metadata.uid)
                else:
                    names[each.metadata.uid] = each.metadata.name
                    put(each)
        except TimeoutError:
            continue
        except (HTTPError, DecodeError) as error:
            log.warning("cannot follow %s, and will list them again: %r", api_info(kind).plural, error)
            await asyncio.sleep(RETRY_S)
