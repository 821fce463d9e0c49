"""Passing news of this controller's agents to all controllers, in batches, and taking in theirs."""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from weightline.controller.clock import Clock
from weightline.controller.mesh import Mesh
from weightline.controller.messages import AgentNews
from weightline.policy.progress import only_confirms
from weightline.policy.telemetry import RECONNECT_S, Telemetry
from weightline.records.machines import Inventory
from weightline.records.orders import Orders
from weightline.records.reports import Presence, Report

BATCH_S = 0.005
BATCH_S_AN_ITEM, LONGEST_BATCH_S = 0.000_2, 0.2
"""Every controller takes in every batch. So a large one puts off the next, whose news replace each other."""
ENTRIES_A_MESSAGE = 10_000
"""Starts, attachments and copies, after which no further machine's news is added."""
STUDIED_A_TICK = 100
"""Reports of mere progress beyond these are only kept, and the planner learns of each machine in turn."""


class Relay:
    """Exchanges agents' reports and presence with the other controllers."""

    def __init__(
        self,
        clock: Clock,
        mesh: Mesh,
        telemetry: Telemetry,
        on_news: Callable[[list[Report | Inventory]], None] = lambda _: None,
        on_progress: Callable[[dict[str, Report]], None] = lambda _: None,
        on_arrival: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.on_news, self.on_progress, self.on_arrival = on_news, on_progress, on_arrival
        self._clock = clock
        self._mesh = mesh
        self._telemetry = telemetry
        self._presence: dict[str, Presence] = {}
        self._in_line: dict[str, None] = {}
        self._inventories: dict[str, Inventory] = {}
        self._reports: dict[str, Report] = {}
        self._confirmations: dict[str, Report] = {}
        """These wait for the next tick. Most are replaced before then."""
        self._skimmed: dict[str, None] = {}
        """The machines whose latest report has yet to be passed to `on_news`, the longest waiting first."""
        self._studies_left = STUDIED_A_TICK
        self._flush_due = False
        self._flush_at = 0.0
        self._senders: dict[str, None] = {}
        self._generation = 0
        """The image's, or 0 before its first load."""
        self._heard_under: set[int] = set()
        """The generations of the news that has come since the last one began."""
        telemetry.set_relaying(mesh.name, True, clock.listening_s)

    def begin_generation(self, generation: int) -> bool:
        """Drops what agents said under other generations, in which incarnations and revisions may be higher.

        Agents send only changes, and may have sent all under this generation through controllers that loaded
        it sooner. So those are made to repeat it. Returns whether anything was dropped.
        """
        void = bool({*self._heard_under, self._generation} - {0, generation})
        self._generation, self._heard_under = generation, set()
        if void:
            self._inventories, self._reports, self._confirmations = {}, {}, {}
            self._telemetry.reports.clear()
            self._telemetry.inventories.clear()
            self._mesh.hang_up()
        return void

    def pass_presence(self, machine: str, presence: Presence) -> None:
        self._presence[machine] = presence
        self._flush_soon()

    def pass_in_line(self, machine: str) -> None:
        self._in_line[machine] = None
        self._flush_soon()

    def pass_news(self, news: Report | Inventory, orders: Orders | None = None) -> None:
        """`orders` are the last that the agent was sent."""
        if isinstance(news, Inventory):
            self._inventories[news.name] = news
        else:
            last = self._confirmations.pop(news.machine, None) or self._telemetry.reports.get(news.machine)
            if last and orders and news.machine not in self._reports and only_confirms(last, news, orders):
                self._confirmations[news.machine] = news
                return
            self._reports[news.machine] = news
        self._flush_soon()

    def repeat(self, machine: str) -> None:
        """For a silent machine that is heard on the same connection: `introduce` has left it out."""
        if inventory := self._telemetry.inventories.get(machine):
            self._inventories.setdefault(machine, inventory)
        if report := self._confirmations.pop(machine, None) or self._telemetry.reports.get(machine):
            self._reports.setdefault(machine, report)

    def introduce(self, controller: str) -> None:
        telemetry = self._telemetry
        machines = telemetry.claimed_by(self._mesh.name)
        self._mesh.send(controller, AgentNews(whole=True, arrived=tuple(machines)))
        items: list[Inventory | Report] = [*filter(None, map(telemetry.inventories.get, machines))]
        items += [telemetry.reports[name] for name in machines if name in telemetry.reports]
        for news in self._in_parts(AgentNews(), items):
            self._mesh.send(controller, news)

    def _in_parts(self, first: AgentNews, items: Iterable[Inventory | Report]) -> Iterator[AgentNews]:
        """Messages that each fit in a frame. The first also says what `first` does."""
        parts: list[list[Inventory | Report]] = [[]]
        entries = 0
        for item in items:
            if entries >= ENTRIES_A_MESSAGE:
                parts.append([])
                entries = 0
            parts[-1].append(item)
            entries += 1 + (
                sum(1 + len(held.loads) for held in item.holdings)
                if isinstance(item, Report)
                else len(item.versions)
            )
        for part in parts:
            inventories = tuple(item for item in part if isinstance(item, Inventory))
            reports = tuple(item for item in part if isinstance(item, Report))
            yield replace(first, inventories=inventories, reports=reports, generation=self._generation)
            first = AgentNews()

    def receive(self, controller: str, news: AgentNews) -> None:
        telemetry, listening_s, now = self._telemetry, self._clock.listening_s, self._clock.monotonic()
        self._senders[controller] = None
        left = news.left
        if news.whole:
            staying = set(news.arrived)
            left = tuple(machine for machine in telemetry.claimed_by(controller) if machine not in staying)
        telemetry.release(controller, left, listening_s + RECONNECT_S)
        telemetry.release(controller, news.silent, listening_s)
        telemetry.set_relaying(controller, True, listening_s)
        telemetry.claim(controller, news.arrived)
        telemetry.hear_in_line(news.in_line, listening_s)
        for machine in news.arrived:
            self.on_arrival(machine)
        if self._generation and news.generation not in (0, self._generation):
            return
        self._heard_under.add(news.generation)
        items: list[Inventory | Report] = [each for each in news.inventories if telemetry.hear(each, now)]
        progress = {}
        for report in news.reports:
            if report.work and self._studies_left <= 0 and telemetry.skim(report, now):
                progress[report.machine] = report
            elif telemetry.hear(report, now):
                self._studies_left -= bool(report.work)
                items.append(report)
        if progress:
            self._skimmed |= dict.fromkeys(progress)
            self.on_progress(progress)
        if items:
            self.on_news(items)

    def _study(self) -> None:
        reports: list[Inventory | Report] = []
        for machine in list(islice(self._skimmed, STUDIED_A_TICK)):
            del self._skimmed[machine]
            if report := self._telemetry.reports.get(machine):
                self._telemetry.study(report, self._clock.monotonic())
                reports.append(report)
        self._studies_left = STUDIED_A_TICK - len(reports)
        if reports:
            self.on_news(reports)

    def tick(self) -> None:
        self._study()
        if self._confirmations:
            self._reports, self._confirmations = self._confirmations | self._reports, {}
            self._flush_soon()
        for controller in self._senders:
            self._telemetry.set_relaying(controller, self._mesh.hears(controller), self._clock.listening_s)
        self._telemetry.tick(self._clock.listening_s)

    def _flush_soon(self) -> None:
        if not self._flush_due:
            self._flush_due = True
            asyncio.get_running_loop().call_at(self._flush_at, self._flush)

    def _flush(self) -> None:
        pause_s = min(BATCH_S_AN_ITEM * (len(self._reports) + len(self._inventories)), LONGEST_BATCH_S)
        self._flush_due, self._flush_at = False, asyncio.get_running_loop().time() + max(BATCH_S, pause_s)
        arrived, left, silent = (
            tuple(machine for machine, presence in self._presence.items() if presence is wanted)
            for wanted in (Presence.HEARD, Presence.UNKNOWN, Presence.SILENT)
        )
        items: list[Inventory | Report] = [*self._inventories.values(), *self._reports.values()]
        first = AgentNews(False, arrived, left, silent, in_line=tuple(self._in_line))
        self._presence, self._in_line, self._inventories, self._reports = {}, {}, {}, {}
        for news in self._in_parts(first, items):
            self._mesh.send_to_others(news)
            self.receive(self._mesh.name, news)
