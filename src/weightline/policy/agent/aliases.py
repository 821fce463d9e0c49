"""A server keeps the id that it was launched under, also once the catalog has adopted it under another.

The rest of the agent knows only the first, so ids are changed where orders come in and reports go out.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from weightline.records.orders import Orders
from weightline.records.reports import Holding


class Aliases:
    def __init__(self) -> None:
        self._in_catalog: dict[str, str] = {}

    def inward(self, orders: Orders) -> Orders:
        self._in_catalog = {start.launched_as: start.name for start in orders.starts if start.launched_as}
        if not self._in_catalog:
            return orders
        here = {start.name: start.server_id for start in orders.starts}
        return replace(
            orders,
            starts=tuple(replace(start, name=start.server_id) for start in orders.starts),
            attachments={here[name]: wanted for name, wanted in orders.attachments.items()},
        )

    def outward(self, holdings: Iterable[Holding]) -> tuple[Holding, ...]:
        if not (names := self._in_catalog):
            return tuple(holdings)
        return tuple(replace(held, start_id=names.get(held.start_id, held.start_id)) for held in holdings)
