"""Following every object of one kind."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any

from httpx2 import HTTPError
from lightkube import AsyncClient
from lightkube.core.resource import api_info
from msgspec import DecodeError, Raw, Struct, defstruct, field, json, structs

from weightline.kubernetes.objects import Metadata

RETRY_S = 1.0
PAGE = 1_000
WATCH_S = 3
"""The server ends each watch after this long, and the client goes on from where it was."""
SILENT_WATCH_S = WATCH_S + 4.0
"""A watch that has been silent for this long has lost its connection."""

log = logging.getLogger(__name__)


class _Undecoded(Struct, omit_defaults=True):
    """An object of any kind. Each is decoded by itself, so one that cannot be read spoils no list."""

    head: Raw = field(name="metadata")

    @property
    def metadata(self) -> Metadata:
        return json.decode(self.head, type=Metadata)


async def follow(
    kube: AsyncClient,
    kind: Any,
    put: Callable[[Any], None],
    remove: Callable[[str, str], None],
    listed: asyncio.Event,
    **scope: Any,
) -> None:
    """Lists and then watches, for ever. `remove` gets the name and UID, also of what went during a gap.

    `listed` is set while it is following, and clear from a failure until it has listed them again.
    """
    info, names = api_info(kind), dict[str, str]()
    parts = [(each.encode_name, Raw, Raw()) for each in structs.fields(kind) if each.name != "metadata"]
    undecoded: Any = defstruct(
        kind.__name__, parts, bases=(kind.__bases__[0], _Undecoded), namespace={"_api_info": info}
    )

    def take(each: _Undecoded) -> None:
        about = each.metadata
        names[about.uid or ""] = about.name or ""
        try:
            put(json.decode(json.encode(each), type=kind))
        except Exception:  # Any tenant can write such an object, and the others must not wait for it.
            log.exception("passing over %s %s/%s", info.resource.kind, about.namespace or "", about.name)

    while True:
        try:
            listing = kube.list(undecoded, chunk_size=PAGE, **scope)
            present = {each.metadata.uid: each async for each in listing}
            for uid in names.keys() - present.keys():
                remove(names.pop(uid), uid)
            for each in present.values():
                take(each)
            present.clear()
            listed.set()
            async for event, each in kube.watch(
                undecoded, resource_version=listing.resourceVersion, server_timeout=WATCH_S, **scope
            ):
                if event == "DELETED":
                    about = each.metadata
                    names.pop(about.uid, None)
                    remove(about.name, about.uid)
                else:
                    take(each)
        except (HTTPError, DecodeError) as error:
            listed.clear()
            log.warning("cannot follow %s, and will list them again: %r", info.plural, error)
            await asyncio.sleep(RETRY_S)
