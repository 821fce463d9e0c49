"""The processes that do their own start-up while their start's copy is on its way.

Such a process has no weights. Its start stays WAITING or PINNED, and is launched, by `on_load`, under the
same rules as any other. Until it has gone, it keeps every other start off its GPUs.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, BeginPrestart, EndPrestart
from weightline.policy.agent.events import Prestarted, PrestartEnded, Reading, ServerTrouble
from weightline.policy.agent.pins import UNLAUNCHED, Hold
from weightline.records.loads import Prestart
from weightline.records.reasons import Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import CACHE, Start, State


@dataclass(slots=True)
class _Process:
    start: Start
    """As it was when the process was begun."""
    took_s: float | None = None
    reading: Reading | None = None
    is_ending: bool = False
    trouble: Reason | None = None

    def is_for(self, hold: Hold) -> bool:
        start, own = hold.start, self.start
        is_same = (start.attempt, start.gpus, start.spec.copy) == (own.attempt, own.gpus, own.spec.copy)
        return is_same and hold.phase in UNLAUNCHED and not self.is_ending


class Prestarts:
    def __init__(self, holds: Mapping[str, Hold], actions_due: ActionQueue) -> None:
        self.runtimes: Collection[str | None] = ()
        self._holds = holds
        self._actions_due = actions_due
        self._processes: dict[str, _Process] = {}

    def adopt(self, starts: Iterable[Start]) -> None:
        self._processes = {start.name: _Process(start) for start in starts}

    def applies_to(self, start: Start) -> bool:
        return (start.spec.runtime in self.runtimes and not start.owner) or start.name in self._processes

    def wants_one(self, hold: Hold) -> bool:
        """A queued start gets one try, and another once it is placed. Only the second can fail it."""
        start = hold.start
        if start.state is State.QUEUED:
            # A cache folder is filled from a pinned copy, before the process begins.
            is_time = not (hold.prestart_failed or start.awaited_gpus or CACHE in start.spec.with_versions)
        else:
            is_time = start.state is State.PLACED or bool(hold.restart and not hold.restart.undecided)
        return is_time and start.name not in self._processes

    def begin(self, hold: Hold) -> None:
        self._processes[hold.start.name] = _Process(hold.start)
        self._actions_due.add(BeginPrestart(hold.start))

    def came_up(self, event: Prestarted) -> None:
        if process := self._processes.get(event.start_id):
            process.took_s, process.reading = event.took_s, event.reading

    def troubled(self, event: ServerTrouble) -> None:
        if (process := self._processes.get(event.start_id)) and process.is_ending:
            process.trouble = event.reason

    def added_to(self, holdings: Iterable[Holding]) -> Iterator[Holding]:
        """Until its process has gone, its start does not end, and no start is placed on its GPUs."""
        ending = {name: process for name, process in self._processes.items() if process.is_ending}
        for held in holdings:
            process = ending.pop(held.start_id, None)
            has_ended = process and held.phase in (Phase.EXITED, Phase.REJECTED)
            if process and has_ended and self._holds[held.start_id].start.state is not State.QUEUED:
                yield replace(held, phase=Phase.STOPPING, reason=process.trouble or held.reason)
            elif process and has_ended:
                # It may yet move, whereas a member that is stopping would end its group.
                yield replace(held, phase=Phase.WAITING, reason=process.trouble)
            else:
                yield held
        for name, process in ending.items():
            start = process.start
            yield Holding(name, start.attempt, start.spec, start.gpus, Phase.STOPPING, reason=process.trouble)

    def ended(self, event: PrestartEnded) -> Hold | None:
        """Returns the start that fails with it."""
        process, hold = self._processes.pop(event.start_id, None), self._holds.get(event.start_id)
        if not (process and hold and process.is_for(hold)):
            return None
        hold.prestart_failed, hold.due, hold.trouble = True, False, None
        return hold if process.start.state is not State.QUEUED else None

    def launched(self, hold: Hold) -> None:
        self._processes.pop(hold.start.name, None)

    def end_needless(self) -> None:
        for name, process in self._processes.items():
            if not (process.is_ending or ((hold := self._holds.get(name)) and process.is_for(hold))):
                process.is_ending = True
                self._actions_due.add(EndPrestart(name))

    def users_of(self, gpus: set[int], other_than: Hold) -> list[str]:
        users = (
            (name, each) for name, each in self._processes.items() if not gpus.isdisjoint(each.start.gpus)
        )
        return [name for name, each in users if name != other_than.start.name or not each.is_for(other_than)]

    def is_up(self, hold: Hold) -> bool:
        return (process := self.of(hold)) is not None and process.took_s is not None

    def reading_of(self, hold: Hold) -> Reading | None:
        process = self._processes.get(hold.start.name)
        return process.reading if process else None

    def of(self, hold: Hold) -> Prestart | None:
        process = self._processes.get(hold.start.name)
        return Prestart(process.took_s) if process and process.is_for(hold) else None
