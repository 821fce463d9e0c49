"""Keeps each pin where the next agent finds it: in a keeper that was started ahead, or in the pin book."""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import json

from weightline.agent.launcher.keeper_handle import Keeper, NewKeeper
from weightline.agent.launcher.keeper_record import LaunchSpec
from weightline.agent.launcher.launch_specs import Launched
from weightline.agent.launcher.pin_book import Entry, PinBook
from weightline.records.starts import Start

PREPARE_AFTER_S = (0.5, 2.5)
"""How long after a fetch has begun its keeper is started, so as not to slow that beginning.

It may wait for half of a longer fetch, since agents that share a host would start theirs all together.
"""
MAX_SPARE_KEEPERS = 8


class PinRecords:
    def __init__(
        self, root: Path, owner: str, tasks: asyncio.TaskGroup, needs_keeper: Callable[[Start], bool]
    ) -> None:
        self._root = root
        self._owner = owner
        self._tasks = tasks
        self._needs_keeper = needs_keeper
        self.book = PinBook(self.new_keeper, tasks)
        self._spares: dict[str, NewKeeper | asyncio.TimerHandle] = {}
        self._pins_before: dict[str, tuple[Start, Keeper]] = {}
        """Those that earlier agents left with a keeper of their own."""

    def prepare(self, start: Start, soon: bool, fetch_s: float = 0.0) -> None:
        """Starts the keeper now, so that its own start-up overlaps the fetch or the re-read."""
        if self._may_have_spare(start):
            delay_s = 0 if soon else random.uniform(PREPARE_AFTER_S[0], max(PREPARE_AFTER_S[1], fetch_s / 2))
            self._spares[start.name] = asyncio.get_running_loop().call_later(
                delay_s, self._prepare, start.name
            )

    def record(self, start: Start) -> None:
        """Records a pin in a keeper's memory: its own if it is among the few that are started ahead."""
        with suppress(OSError):  # The start then fails if this agent dies before the launch.
            self._void_pin(start.name)
            if (keeper := self._take_spare(start.name)) or self._may_have_spare(start):
                keeper = self._spares[start.name] = keeper or self.new_keeper()
                keeper.record(json.encode(start))
            else:
                self.book.put(start.name, Entry(json.encode(start)))

    def inherit(self, start: Start, keeper: Keeper) -> None:
        self._void_pin(start.name)
        self._pins_before[start.name] = start, keeper

    def inherited(self) -> tuple[Start, ...]:
        pins = {name: start for name, (start, _) in self._pins_before.items()}
        for name, entry in self.book.entries.items():
            pins |= {} if entry.runs else {name: json.decode(entry.content, type=Start)}
        return tuple(pins.values())

    def launch(self, start: Start, launch_spec: LaunchSpec) -> NewKeeper:
        keeper = self._spares[start.name] = self._take_spare(start.name) or self.new_keeper()
        # The pin is always recorded somewhere, and never outlasts the launch.
        keeper.record(json.encode(start))
        self._void_pin(start.name)
        keeper.release(launch_spec)
        del self._spares[start.name]
        return keeper

    def launch_serverless(self, launched: Launched, unconfirmed: bool) -> None:
        self._void_earlier_keeper(launched.start.name)
        self.book.put(launched.start.name, Entry(json.encode(launched), True, unconfirmed))

    def discard(self, start_id: str) -> None:
        self._void_pin(start_id)
        if keeper := self._take_spare(start_id):
            self._dismiss(keeper)

    def _void_pin(self, start_id: str) -> None:
        """Wherever it is recorded, other than with this agent's keeper for that start."""
        self.book.drop(start_id)
        self._void_earlier_keeper(start_id)

    def _void_earlier_keeper(self, start_id: str) -> None:
        if found := self._pins_before.pop(start_id, None):
            found[1].void()
            self._tasks.create_task(found[1].close())

    def new_keeper(self) -> NewKeeper:
        return NewKeeper(self._root, self._owner)

    def _may_have_spare(self, start: Start) -> bool:
        return self._needs_keeper(start) and len(self._spares) < MAX_SPARE_KEEPERS

    def _prepare(self, start_id: str) -> None:
        del self._spares[start_id]
        with suppress(OSError):
            self._spares[start_id] = self.new_keeper()

    def _take_spare(self, start_id: str) -> NewKeeper | None:
        match self._spares.pop(start_id, None):
            case NewKeeper() as keeper if keeper.alive:
                return keeper
            case NewKeeper() as keeper:
                self._dismiss(keeper)
            case None:
                pass
            case timer:
                timer.cancel()
        return None

    def _dismiss(self, keeper: NewKeeper) -> None:
        keeper.release(None)
        self._tasks.create_task(keeper.close())
