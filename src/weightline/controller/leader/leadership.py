"""Keeping a scheduler warm, and taking the lead when the fence stands still or its holder is slow."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from random import Random

from weightline.catalog.catalog import Catalog
from weightline.common.config import ControllerConfig
from weightline.controller.clock import Clock
from weightline.controller.hearing import Hearing
from weightline.controller.leader.long_steps import LongSteps
from weightline.controller.leader.term import DeposedError, Term
from weightline.controller.mesh import Mesh
from weightline.controller.messages import Decided, Guide, Submit
from weightline.policy.planner import PlannerSettings
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.policy.scheduler.settings import Amendment
from weightline.policy.sites.entrances import Entrances
from weightline.policy.state import Transition
from weightline.policy.telemetry import Telemetry
from weightline.records.catalog import Deletion, Fence
from weightline.records.guidance import Guidance
from weightline.records.machines import Inventory
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Presence, Report

PATIENCE_S = 0.8
PATIENCE_IF_GONE_S = 0.35
PATIENCE_IF_ISOLATED_S = 1.0
PATIENCE_IF_IN_TOUCH_S = 1.6
"""A leader that still talks and listens is probably waiting for the catalog, as its successor would."""
PATIENCE_IF_DEAF_S = 2.0
"""A controller that hears no quorum gets few commands and reports, so any other would lead better."""
PATIENCE_A_RECENT_TERM_S = 0.4
"""If a large batch keeps outlasting the followers' patience, each new term gets longer to finish it."""
REMEMBER_OUSTING_S = 30.0
"""For this long, each replacement of a leader that was still in touch doubles PATIENCE_IF_IN_TOUCH_S.

Repeated replacements mean that the catalog is slow, which no new leader can mend.
"""
CAMPAIGN_TIMEOUT_S = 2.0
RECENT_S = 8.0
STAGGER_S = 0.15
WATCH_S = 0.025
REBUILD_AGAIN_S = 5.0
NEWS_A_STEP = 1_000
"""A whole fleet can have news at once, and acting on all of it would outlast the followers' patience."""

log = logging.getLogger(__name__)


class Leadership:
    """Follows the catalog with a scheduler that only observes, takes the lead, and runs each term."""

    def __init__(
        self,
        config: ControllerConfig,
        clock: Clock,
        catalog: Catalog,
        mesh: Mesh,
        hearing: Hearing,
        telemetry: Telemetry,
        rng: Random,
        amend: Amendment | None = None,
        origin_is_away: Callable[[str], bool] = lambda _: False,
    ) -> None:
        planner = PlannerSettings(
            link_bytes_per_s=config.link_bytes_per_s,
            origin_bytes_per_s=min(
                filter(None, (config.origin_bytes_per_s, config.wan_bytes_per_s)), default=None
            ),
            warming_writes_per_day=config.warming_writes_per_day,
            warming_share=config.warming_share,
        )
        self._settings = SchedulerSettings(
            config.dead_after_s, config.stall_timeout_s, config.rack_bytes_per_s, planner
        )
        if amend:
            self._settings = amend(self._settings)
        self._rng = rng
        self.entrances = Entrances(config.link_bytes_per_s, config.wan_bytes_per_s)
        self._origin_is_away = origin_is_away
        self.scheduler = self._new_scheduler()
        self._clock = clock
        self._catalog = catalog
        self._mesh = mesh
        self._hearing = hearing
        self._telemetry = telemetry
        self._term: Term | None = None
        self._long_steps = LongSteps(clock.monotonic)
        self._unheard: dict[str, None] = {}
        self._news_left = NEWS_A_STEP
        self._fence: Fence | None = None
        self._fence_moved_s = 0.0
        self._terms_began_s: deque[float] = deque(maxlen=8)
        self._ousted_s: deque[float] = deque(maxlen=3)
        self._reachable_s = 0.0
        self._quick_s = 0.0
        self._broken = False

    async def run(self) -> None:
        while True:
            await asyncio.sleep(WATCH_S * self._clock.stretch)
            if self._broken:
                self._broken = False
                with self._guard():
                    self._rebuild()
            if self._broken:
                await asyncio.sleep(REBUILD_AGAIN_S)
            elif self._catalog.loaded and self._is_time_to_campaign():
                with suppress(WeightlineError):
                    if fence := await self._campaign():
                        await self._lead(fence)

    def wake(self) -> None:
        if self._term:
            self._term.wake()

    def submit(self, sender: str, submit: Submit) -> None:
        if self._term:
            self._term.submit(submit, lambda *decided: self._mesh.send(sender, Decided(submit.id, *decided)))

    def catalog_changed(self, transitions: list[Transition]) -> None:
        catalog, now = self._catalog, self._clock.now()
        if catalog.fence and self._fence and catalog.fence.epoch != self._fence.epoch:
            self._terms_began_s.append(self._clock.awake_s)
            self._reachable_s = self._quick_s = self._clock.awake_s
            if self._mesh.is_in_touch_with(self._fence.leader) and self._fence.leader not in catalog.slow:
                self._ousted_s.append(self._clock.awake_s)
        # The fence stands still while a large commit is staged, but the revision does not.
        self._fence, self._fence_moved_s = catalog.fence, self._clock.awake_s
        with self._guard():
            for old, new in transitions if self._term is None else ():
                if new:
                    self.scheduler.observe(new, now)
                elif old:
                    self.scheduler.observe(Deletion(type(old), old.name), now)
            self.scheduler.committed(catalog.generation, catalog.revision, now, catalog.format)

    def start_over(self) -> None:
        self._broken = True

    def hear(self, news: list[Report | Inventory]) -> None:
        with self._guard():
            now = self._clock.now()
            for item in news:
                if self._term and self._news_left <= 0:
                    self._unheard[item.machine if isinstance(item, Report) else item.name] = None
                else:
                    self._news_left -= 1
                    self.scheduler.hear(item, now)
        if self._unheard or self.scheduler.has_news or any(map(_is_in_trouble, news)):
            self.wake()

    def hear_progress(self, reports: dict[str, Report]) -> None:
        # One that overtook its machine's other news would make that look like mere progress too.
        self.scheduler.note_progress(
            {name: each for name, each in reports.items() if name not in self._unheard}
        )

    def _catch_up(self, most: int) -> None:
        """Gives the scheduler the news that has had to wait, as far as one step can take it."""
        machines, telemetry = list(islice(self._unheard, most)), self._telemetry
        for machine in machines:
            del self._unheard[machine]
            for item in telemetry.inventories.get(machine), telemetry.reports.get(machine):
                if item:
                    self.scheduler.hear(item, self._clock.now())
        self._news_left = most - len(machines)
        if machines:
            self.wake()

    def set_presence(self, machine: str, presence: Presence) -> None:
        self._tell(lambda now: self.scheduler.set_presence(machine, presence, now))

    def reconnected(self, machine: str) -> None:
        self._tell(lambda _: self.scheduler.reconnected(machine))

    def _tell(self, call: Callable[[float], None]) -> None:
        with self._guard():
            call(self._clock.now())
        if self._term:
            self._term.wake()

    def _is_time_to_campaign(self) -> bool:
        awake_s, fence = self._clock.awake_s, self._catalog.fence
        slow = self._catalog.slow
        if self._mesh.name in slow or (
            fence and fence.leader not in slow and self._mesh.is_busy(fence.leader)
        ):
            self._reachable_s = self._quick_s = awake_s
            return False
        # A leader can go on committing although no command or report reaches it.
        if fence is None or not self._is_isolated(fence.leader):
            self._reachable_s = awake_s
        if fence is None or fence.leader not in slow:
            self._quick_s = awake_s
        elif awake_s - self._quick_s >= self._stagger_s():
            return True
        isolated = awake_s - self._reachable_s >= PATIENCE_IF_ISOLATED_S + self._stagger_s()
        return isolated or awake_s - self._fence_moved_s >= self._patience_s() + self._stagger_s()

    def _is_isolated(self, leader: str) -> bool:
        mesh, hears_quorum = self._mesh, self._hearing.hears_quorum
        is_deaf = mesh.hears(leader) and not hears_quorum(leader) and hears_quorum(mesh.name)
        return is_deaf or mesh.is_isolated(leader)

    def _stagger_s(self) -> float:
        fence, mesh = self._catalog.fence, self._mesh
        if not self._hearing.hears_quorum(mesh.name):
            return PATIENCE_IF_DEAF_S
        rivals = [
            m.name
            for m in self._catalog.members
            if mesh.is_in_touch_with(m.name) and not (fence and m.name == fence.leader)
        ]
        return STAGGER_S * sum(name < mesh.name for name in rivals)

    def _patience_s(self) -> float:
        fence, mesh = self._catalog.fence, self._mesh
        if fence is None or mesh.has_hung_up(fence.leader):
            return PATIENCE_IF_GONE_S
        # After a restart the fence names a controller that has no term, and perhaps no image yet.
        pulse = mesh.pulses.get(fence.leader)
        if not self._terms_began_s and (fence.leader == mesh.name or (pulse and not pulse.revision)):
            return 0.0
        recent_terms = sum(self._clock.awake_s - began_s < RECENT_S for began_s in self._terms_began_s)
        if mesh.is_in_touch_with(fence.leader):
            ousted = sum(self._clock.awake_s - ousted_s < REMEMBER_OUSTING_S for ousted_s in self._ousted_s)
            return PATIENCE_IF_IN_TOUCH_S * 2.0**ousted
        return PATIENCE_S + PATIENCE_A_RECENT_TERM_S * max(recent_terms - 1, 0)

    async def _campaign(self) -> Fence | None:
        catalog = self._catalog
        old = catalog.fence
        new = Fence(self._mesh.name, old.epoch + 1 if old else 1, 0)
        # Winning proves that the image is whole: no other write can have followed the fence that it shows.
        if await catalog.commit(old, new, [], CAMPAIGN_TIMEOUT_S) is None:
            await catalog.barrier()
            last = catalog.fence
            # An election in etcd commits the old leader's last transaction, which is no sign of life.
            if old and last and last.epoch == old.epoch and not self._mesh.is_in_touch_with(last.leader):
                await catalog.commit(last, new, [], CAMPAIGN_TIMEOUT_S)
        return new if catalog.fence == new else None

    async def _lead(self, new: Fence) -> None:
        catalog = self._catalog
        log.info("leading", extra={"epoch": new.epoch})
        self._term = Term(new, self._clock, catalog, self.scheduler, self._send_guidance)
        self._term.after_step, self._news_left = lambda: self._catch_up(NEWS_A_STEP), NEWS_A_STEP
        self._term.on_long_step, self._term.long_steps = self._mesh.pulse, self._long_steps
        with self._guard(), suppress(DeposedError):
            await self._term.run()
        log.info("no longer leading", extra={"epoch": new.epoch})
        self._term = None
        self._fence_moved_s = self._clock.awake_s
        with self._guard():
            forgotten = catalog.state.machines.keys() - self.scheduler.state.machines.keys()
            self.scheduler.follow(catalog.state, self._clock.now())
            # Their removal was decided but never committed, and took with it what had been heard of them.
            self._repeat_news(forgotten)
            self._catch_up(len(self._unheard))

    def _send_guidance(self, guidance: dict[str, Guidance]) -> None:
        if self._broken:
            raise DeposedError
        by_controller: defaultdict[str, dict[str, Guidance]] = defaultdict(dict)
        for machine, advice in guidance.items():
            for controller in self._telemetry.homes(machine):
                by_controller[controller][machine] = advice
        for controller, share in by_controller.items():
            self._mesh.send(controller, Guide(share))

    @contextmanager
    def _guard(self) -> Iterator[None]:
        """Catches a defect in the scheduler, and has it rebuilt from the catalog.

        If it ended the process instead, it would end each controller in turn.
        """
        try:
            yield
        except Exception:
            if not self._broken:
                log.exception("the scheduler failed, and will be rebuilt from the catalog")
            self._broken = True

    def _new_scheduler(self) -> Scheduler:
        rng = Random(self._rng.random())
        return Scheduler(self._settings, rng, self.entrances, self._origin_is_away)

    def _rebuild(self) -> None:
        catalog, now = self._catalog, self._clock.now()
        earlier, self.scheduler = self.scheduler, self._new_scheduler()
        self.scheduler.committed(catalog.generation, catalog.revision, now, catalog.format)
        self.scheduler.follow(catalog.state, now)
        self.scheduler.continue_from(earlier)
        for (kind, name), error in islice(self.scheduler.load_errors.items(), 10):
            log.error("the scheduler cannot load the %s %s", kind.__name__, name, exc_info=error)
        self._repeat_news({*catalog.state.machines, *self._telemetry.inventories, *self._telemetry.reports})

    def _repeat_news(self, machines: Iterable[str]) -> None:
        telemetry, now = self._telemetry, self._clock.now()
        for machine in sorted(machines):
            if inventory := telemetry.inventories.get(machine):
                self.scheduler.hear(inventory, now)
            if report := telemetry.reports.get(machine):
                self.scheduler.hear(report, now)
            self.scheduler.set_presence(machine, telemetry.presence(machine), now)


def _is_in_trouble(news: Report | Inventory) -> bool:
    """The fan-outs may be able to help."""
    return isinstance(news, Report) and any(work.reason for work in news.work)
