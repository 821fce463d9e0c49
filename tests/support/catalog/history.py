"""A catalog of keys and ended starts, under a small quota."""

from weightline.controller.leader.history import History
from weightline.records.catalog import Change, Deletion, Expiry
from weightline.records.starts import Request

QUOTA_BYTES = 8_000_000


class Store:
    def __init__(self) -> None:
        self.tables: dict[type, dict] = {Expiry: {}, Request: {}}
        self.monotonic_s = 0.0

    async def read(self, kind, names):
        return {name: self.tables[kind][name] for name in names if name in self.tables[kind]}

    async def scan(self, kind, after, limit, *, prefix):
        found = sorted(self.tables[kind].items())
        return [record for name, record in found if name.startswith(prefix) and name > (after or "")][:limit]

    async def new_term(self, uptime_s: float) -> History:
        self.monotonic_s = uptime_s
        history = History(self, lambda: self.monotonic_s, QUOTA_BYTES, {"a", "b"})
        await history.open()
        return history

    async def commit(self, history: History, *keys: str, after_s: float = 0.0) -> None:
        self.monotonic_s += after_s
        await history.read_ahead()
        await self.write(history, [Request(f"start/{key}", "", ()) for key in keys])

    async def write(self, history: History, batch: list[Change]) -> None:
        for change in batch + history.upkeep(batch):
            if isinstance(change, Deletion):
                del self.tables[change.kind][change.name]
            else:
                self.tables[type(change)][change.name] = change
