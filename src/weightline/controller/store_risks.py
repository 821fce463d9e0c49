"""What could lose a version, although nothing is wrong yet."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from heapq import nsmallest

from msgspec.structs import replace

from weightline.controller.basics import Basics
from weightline.controller.mirrors import Mirrors
from weightline.origin.bucket import Gone
from weightline.origin.store import Origin
from weightline.policy.state import Transition
from weightline.publish.sources.bucket_requests import keeps_versions
from weightline.records.mirrors import Stored
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Version

POLL_S, LOOK_EVERY_S = 5.0, 3600.0
ANSWER_S = 10.0
MOST_NAMED = 3


class StoreRisks:
    def __init__(self, core: Basics, mirrors: Mirrors) -> None:
        self._core, self._mirrors = core, mirrors
        self._unversioned: list[str] = []
        self._share_a_disk = False
        self._alone: set[str] = set()
        """The versions that were in one store only, when the stores were `_judged_by`."""
        self._judged_by: list[str] = []

    def catalog_changed(self, transitions: list[Transition]) -> None:
        records = (new or old for old, new in transitions if self._judged_by)
        self._judge(each.name for each in records if isinstance(each, Version | Stored))

    def _judge(self, names: Iterable[str]) -> None:
        for name in names:
            version = self._core.catalog.state.versions.get(name)
            is_alone = version and not (version.purged or self._mirrors.is_mirrored(version))
            (self._alone.add if is_alone else self._alone.discard)(name)

    def found(self) -> list[str]:
        core, stores = self._core, self._core.stores
        if core.names.is_guest:
            return []
        risks = [
            f"{url} has no versioning, so whatever is deleted there is gone" for url in self._unversioned
        ]
        if stores.origin.bucket.checks_itself:
            return risks
        if (ids := [each.id for each in stores.every]) != self._judged_by:
            self._judged_by = ids
            self._judge(core.catalog.state.versions)
        if alone := self._alone:
            more = f" and {len(alone) - MOST_NAMED} more" * (len(alone) > MOST_NAMED)
            cure = "`weightline mirrors` says why" if stores.mirrors else "see `weightline mirror add`"
            named = ", ".join(nsmallest(MOST_NAMED, alone))
            risks.append(f"one store, which does not check itself, has {named}{more}; {cure}")
        return risks + ["the origin and its mirror lie on one device"] * self._share_a_disk

    async def run(self) -> None:
        core, looked = self._core, None
        while True:
            await asyncio.sleep(POLL_S)
            stores = core.stores.every
            occasion = [each.bucket.access.url for each in stores], core.monotonic() // LOOK_EVERY_S
            if occasion != looked and core.catalog.state.versions and not core.names.is_guest:
                looked = occasion
                devices, lacks = zip(*await asyncio.gather(*map(_look_at, stores)), strict=True)
                self._unversioned = [url for url, is_so in zip(occasion[0], lacks, strict=True) if is_so]
                self._share_a_disk = len(stores) > 1 and all(devices) and len({*devices}) == 1


async def _look_at(store: Origin) -> tuple[str, bool]:
    """Its device, and whether it is known to lack versioning. Azure's cannot be read with these rights."""
    scheme, _, place = store.bucket.access.url.partition("://")
    device = ""
    with suppress(Gone, WeightlineError, TimeoutError):
        async with asyncio.timeout(ANSWER_S):
            device = await store.device()
            bucket = replace(store.bucket.access, url=f"{scheme}://{place.partition('/')[0]}")
            return device, scheme in ("s3", "gs") and not await keeps_versions(bucket)
    return device, False
