"""The scripted agents of `scheduling`, with servers that load what they are told to."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.controller.api.attached import Attached, summary
from weightline.policy.orders import orders_for
from weightline.records import commands
from weightline.records.attachment_views import AttachmentView
from weightline.records.attachments import Target
from weightline.records.levels import LEVEL
from weightline.records.loads import HOOK_REFUSED, Ability, Goal, Load, LoadKey, Step, Wanted
from weightline.records.machines import Inventory
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start

CHAT = Target("chat")
REFUSAL = Reason(Code.NOT_READY, "on_attach answered 400", HOOK_REFUSED)


class AttachingFleet(Fleet):
    """A load takes one step a tick, unless `delays` holds it at the step that it has reached."""

    def __init__(self, machines: int, gpus: int = 1, **settings: Any) -> None:
        self.held: dict[str, dict[LoadKey, Load]] = {}
        self.delays: Callable[[Start, Load], bool] = lambda *_: False
        self.refuses: Callable[[Start, Wanted], bool] = lambda *_: False
        super().__init__(machines, gpus, **settings)
        self.publish("m:1", "m:2", "a:1", "a:2")

    def join(self, name: str, process_id: str = "first") -> None:
        runtimes, abilities = {"checksum": (), "plain": ()}, {"checksum": (Ability.ATTACH,)}
        self.spec = replace(self.spec, level=LEVEL, runtimes=runtimes, abilities=abilities)
        super().join(name, process_id)

    def attach(
        self, alias: str, version: str, replicas: int | None = None, to: Target = CHAT
    ) -> Reason | None:
        return self.submit(commands.Attach(to, alias, version, replicas)).refusal

    def hold(self, machine: str, version: str) -> None:
        (copies := self._copies.setdefault(machine, {}))[version] = None
        incarnation = self.catalog.machines[machine].incarnation
        self.scheduler.hear(
            Inventory(machine, incarnation, next(self._sequence), tuple(copies), "/"), self.now
        )

    def view(self, alias: str, of: Target = CHAT) -> AttachmentView:
        return summary(self.catalog, of, alias)

    def routed(self, alias: str) -> dict[str, str]:
        """The version on each replica to which a router would send that name's requests."""
        attached = Attached(self.catalog)
        serving = (s for s in self.catalog.starts.values() if s.is_serving and attached.has(s, alias))
        return {start.name: attached.of(start)[alias].version for start in serving}

    def loaded(self, server: str) -> dict[str, str]:
        return {
            each.name: each.version for each in self.held.get(server, {}).values() if each.step is Step.LOADED
        }

    def _holding(self, start: Start) -> Holding:
        held, loads = super()._holding(start), self.held.setdefault(start.server_id, {})
        if held.phase is not Phase.READY:
            return held
        wanted = orders_for(self.catalog, self.catalog.machines[start.machine], 1, 1).wanted_by(start)
        for key in loads.keys() - {each.key for each in wanted}:
            if loads[key].step is not Step.LOADED:
                del loads[key]
        for each in wanted:
            loads[each.key] = self._next(start, each, loads.get(each.key, Load(*each.key, Step.WAITING)))
        return replace(held, loads=tuple(loads.values()))

    def _next(self, start: Start, wanted: Wanted, load: Load) -> Load:
        if load.step in (Step.GONE, wanted.goal) or self.delays(start, load):
            return load
        if wanted.goal is Goal.GONE:
            return replace(load, step=Step.GONE)
        if load.step is Step.WAITING:
            return replace(load, step=Step.STAGED)
        if load.step is Step.STAGED:
            return load if load.name in self.loaded(start.server_id) else replace(load, step=Step.LOADING)
        return Load(*load.key, Step.GONE, REFUSAL) if self.refuses(start, wanted) else Load(*load.key)
