"""Long lists, cut into pages and built in slices so that the event loop stays free."""

import asyncio
import base64
import time
from collections.abc import Callable, Iterable
from typing import Annotated, TypeVar

from msgspec import Meta

from weightline.records.limits import MAX_PAGE_ITEMS
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import Body, Page

Item = TypeVar("Item")

SLICE_S = 0.001
LEAST_SHARE, LONGEST_SLICE_S = 0.125, 0.025
"""A slice grows with the loop's turns, or a busy controller would never finish a long job."""


class PageQuery(Body):
    """The parameters that every list takes."""

    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_ITEMS)] = MAX_PAGE_ITEMS
    cursor: Annotated[str, Meta(description="The `next` of the previous page.")] | None = None

    @property
    def after(self) -> str:
        """The sort key of the previous page's last item, which means the same on every controller."""
        if self.cursor is None:
            return ""
        try:
            if self.cursor.startswith("c"):
                return base64.b16decode(self.cursor[1:]).decode()
        except ValueError:
            pass
        raise WeightlineError(Code.BAD_REQUEST, "`cursor` is not the `next` of an earlier page")


def cursor_after(key: str) -> str:
    return "c" + base64.b16encode(key.encode()).decode()


class Pacer:
    """Lets long jobs take turns, so that each turn of the event loop runs one slice of one job."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self.slice_s = SLICE_S

    async def yield_turn(self) -> None:
        async with self._turn:
            began = time.monotonic()
            await asyncio.sleep(0)
            self.slice_s = min(max(LEAST_SHARE * (time.monotonic() - began), SLICE_S), LONGEST_SLICE_S)

    async def collect(
        self, items: Iterable[Item | None], enough: Callable[[list[Item]], bool] | None = None
    ) -> list[Item]:
        """Drops each None. The state may change between items, so `items` must not iterate over it."""
        collected: list[Item] = []
        pause_at = time.monotonic() + SLICE_S
        for item in items:
            if item is not None:
                collected.append(item)
                if enough and enough(collected):
                    break
            if time.monotonic() > pause_at:
                await self.yield_turn()
                pause_at = time.monotonic() + self.slice_s
        return collected

    async def page(self, items: Iterable[Item | None], limit: int, key: Callable[[Item], str]) -> Page[Item]:
        found = await self.collect(items, lambda found: len(found) > limit)
        return Page(found[:limit], cursor_after(key(found[limit - 1])) if len(found) > limit else None)
