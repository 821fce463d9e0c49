"""Notices an origin that is away, even while no start needs it."""

import asyncio
import time
from collections.abc import Callable

from weightline.origin.listing import leave_witness
from weightline.origin.stores import Stores
from weightline.records.reasons import WeightlineError

PROBE_EVERY_S = 5.0
USUAL_S, ANSWER_WITHIN_S = 1.0, 10.0


class OriginProbe:
    """Looks for the origin's witness every few seconds. Two failures in a row raise a notice."""

    def __init__(self, controller: str, stores: Stores, is_needed: Callable[[], bool]) -> None:
        self._is_needed = is_needed
        self._controller = controller
        self._stores = stores
        self._failures = 0
        self._problem = ""
        self._asked_at: float | None = None
        self._answered_at = time.monotonic()

    def is_away(self) -> bool:
        """Whether the latest look has failed, or is taking long."""
        if self._asked_at is not None and asyncio.get_running_loop().time() - self._asked_at > USUAL_S:
            return True
        return self._failures > 0

    @property
    def has_failed(self) -> bool:
        return self._failures > 0

    def notices(self) -> list[str]:
        if self._failures < 2:
            return []
        away_s = time.monotonic() - self._answered_at
        return [
            f"the origin has not answered {self._controller} for {away_s:.0f} s, "
            f"so publishing fails and versions that no machine or mirror holds cannot start: {self._problem}"
        ]

    async def run(self) -> None:
        while True:
            bucket = self._stores.origin.bucket
            self._asked_at = asyncio.get_running_loop().time()
            try:
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    if self._is_needed():
                        await leave_witness(bucket)
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                self._failures += 1
                known = isinstance(error, WeightlineError)
                self._problem = str(error) if known else f"{bucket.access.url}: {error!r}"
            else:
                self._failures, self._answered_at = 0, time.monotonic()
            self._asked_at = None
            await asyncio.sleep(PROBE_EVERY_S)
