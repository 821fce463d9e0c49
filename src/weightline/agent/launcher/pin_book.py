"""The pins that no server's keeper holds: those that await their launch, and starts that run no server.

They are notes in the record of one keeper, which launches nothing and lasts while there are any. So they need
no disk, outlive an agent, end with the machine, and cannot reappear with an old disk.
A start that runs is also among the `running_pins`, which outlast that keeper.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from weightline.agent.launcher.keeper_handle import Keeper, NewKeeper
from weightline.agent.launcher.keeper_record import PIN_BOOK

_SPARE_NOTES = 1000
"""The book is written afresh once it has this many notes more than twice its entries."""
_REOPEN_AFTER_S = 0.1
"""From one attempt to the next, in case every new keeper dies."""


class Entry(NamedTuple):
    content: bytes
    """A Start, or its `Launched` once it runs."""
    runs: bool = False
    unconfirmed: bool = False


class PinBook:
    """Each change is one append, whatever the number of entries."""

    def __init__(self, new_keeper: Callable[[], NewKeeper], tasks: asyncio.TaskGroup) -> None:
        self.entries: dict[str, Entry] = {}
        self._new_keeper = new_keeper
        self._tasks = tasks
        self._keeper: Keeper | None = None
        self._notes = 0
        self._may_reopen_at = 0.0

    def inherit(self, keeper: Keeper) -> None:
        """An agent that died while it wrote the book afresh leaves two, which agree."""
        self.entries |= {name: Entry(*entry) for name, entry in keeper.notes.pins.items() if entry}
        self._use(keeper)
        # Its last note may be torn, and nothing after that could be read.
        self._rewrite()

    def put(self, start_id: str, entry: Entry) -> None:
        """Raises OSError if the next agent would not find it."""
        before, self.entries[start_id] = self.entries.get(start_id), entry
        try:
            self._append(start_id, entry)
        except OSError:
            self.entries.pop(start_id) if before is None else self.entries.update({start_id: before})
            raise

    def drop(self, start_id: str) -> None:
        """The next agent never finds it, even if that costs it the pins that await their launch."""
        if self.entries.pop(start_id, None):
            try:
                self._append(start_id, None)
            except OSError:
                self._use(None)

    def _append(self, start_id: str, entry: Entry | None) -> None:
        if not (self._keeper and self.entries):
            return self._rewrite()
        self._keeper.add_notes(pins={start_id: entry and tuple(entry)})
        self._notes += 1
        if self._notes > 2 * len(self.entries) + _SPARE_NOTES:
            with suppress(OSError):  # The long book is as good.
                self._rewrite()
        return None

    def _rewrite(self) -> None:
        if not self.entries:
            return self._use(None)
        keeper = self._new_keeper()
        try:
            keeper.release(PIN_BOOK)
            keeper.add_notes(pins={name: tuple(entry) for name, entry in self.entries.items()})
        except OSError:
            keeper.void()
            self._tasks.create_task(keeper.close())
            raise
        self._notes = len(self.entries)
        return self._use(keeper)

    def _use(self, keeper: Keeper | None) -> None:
        if self._keeper:
            self._keeper.void()
        self._keeper = keeper
        if keeper:
            self._tasks.create_task(self._outlast(keeper))

    async def _outlast(self, keeper: Keeper) -> None:
        """The pins hold if somebody kills their keeper, since this agent still knows them."""
        await keeper.ended()
        while self._keeper is keeper:
            await asyncio.sleep(self._may_reopen_at - time.monotonic())
            self._may_reopen_at = time.monotonic() + _REOPEN_AFTER_S
            if self._keeper is keeper:
                with suppress(OSError):
                    self._rewrite()
        await keeper.close()
