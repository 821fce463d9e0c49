"""Notices an origin that is away, even while no start needs it."""

import asyncio
import time
from contextlib import suppress

from weightline.origin.bucket import Bucket, Gone
from weightline.records.reasons import WeightlineError

PROBE_EVERY_S = 5.0
ANSWER_WITHIN_S = 10.0
_KEY = "v1/probe"
"""No such object exists. To be told so is an answer."""


class OriginProbe:
    """Asks the origin one small question every few seconds. Two failures in a row raise a notice."""

    def __init__(self, controller: str, bucket: Bucket) -> None:
        self._controller = controller
        self._bucket = bucket
        self._failures = 0
        self._problem = ""
        self._answered_at = time.monotonic()

    def notices(self) -> list[str]:
        if self._failures < 2:
            return []
        away_s = time.monotonic() - self._answered_at
        return [
            f"the origin has not answered {self._controller} for {away_s:.0f} s, "
            f"so publishing fails and versions that no machine holds cannot start: {self._problem}"
        ]

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PROBE_EVERY_S)
            try:
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    with suppress(Gone):
                        await self._bucket.head(_KEY)
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                self._failures += 1
                known = isinstance(error, WeightlineError)
                self._problem = str(error) if known else f"{self._bucket.access.url}: {error!r}"
            else:
                self._failures, self._answered_at = 0, time.monotonic()
