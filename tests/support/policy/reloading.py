"""Scripted agents whose servers can reload, and a judge of what the catalog says of those servers."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, holding
from weightline.records.catalog import Change
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability, Goal, Load, Step
from weightline.records.names import part_of, version_of
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec


class ReloadingFleet(Fleet):
    """A hook takes `hook_s`, and ends its server if `hook_fails`. `hinders` keeps a copy from staging."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self.hook_s: Callable[[Start], float] = lambda _: 1.0
        self.hook_fails: Callable[[Start], bool] = lambda _: False
        self.hinders: Callable[[Start], Reason | None] = lambda _: None
        self.served: dict[str, StartSpec] = {}
        """What each server has really loaded."""
        self.in_hook: dict[str, float] = {}
        self.hooks_run: list[tuple[str, str, int]] = []
        self._offered_s: dict[str, float] = {}
        super().__init__(*arguments, **options)

    def join(self, name: str, process_id: str = "first") -> None:
        self.spec = replace(self.spec, level=LEVEL, abilities={"checksum": (Ability.RELOAD,)})
        super().join(name, process_id)

    def offered(self) -> list[Start]:
        """The deployment's endpoints."""
        return [s for s in self.running() if s.deployment == "chat" and not (s.member or s.reason)]

    def commit(self) -> list[Change]:
        self._offered_s |= dict.fromkeys((start.name for start in self.offered()), self.elapsed_s)
        changes = super().commit()
        for start in (each for replica in self.offered() for each in self.catalog.bookings(replica)):
            assert start.name not in self.in_hook, f"{start.name} is offered between two releases"
            assert self.served.get(start.name, start.spec).copy == start.spec.copy, (
                f"{start.name} is misnamed"
            )
            assert start.spec.version == self.catalog.replica_of(start).spec.version, "a group is mixed"
        return changes

    def _holding(self, start: Start) -> Holding:
        held = super()._holding(replace(start, spec=self.served.get(start.name, start.spec)))
        if held.phase is not Phase.READY or (wanted := start.reload) is None:
            return held
        run, load = (start.name, wanted.version, wanted.serial), Load(*wanted.key)
        if run not in self.hooks_run:
            if wanted.goal is Goal.GONE or self.hinders(start):
                return replace(held, loads=(replace(load, step=Step.GONE, reason=self.hinders(start)),))
            if wanted.goal is Goal.STAGED:
                return replace(held, loads=(replace(load, step=Step.STAGED),))
            assert start.name not in self.in_hook, "an order changed during its hook"
            deployment = self.catalog.deployments.get("chat")
            if deployment and not start.standby:
                drained_s = self.elapsed_s - self._offered_s[start.replica_id]
                assert drained_s >= deployment.limits.drain_s, "a hook ran with no drain"
            self.hooks_run.append(run)
            self.in_hook[start.name] = self.elapsed_s
        if start.name in self.in_hook:
            if self.elapsed_s - self.in_hook[start.name] < self.hook_s(start):
                return replace(held, loads=(replace(load, step=Step.LOADING),))
            if self.hook_fails(start):
                return holding(start, Phase.EXITED, Reason(Code.NOT_READY, "on_load failed", "hook_failed"))
            del self.in_hook[start.name]
            spec = replace(start.spec, version=version_of(wanted.version), part=part_of(wanted.version))
            self.served[start.name], self.launched_s[start.name] = spec, self.elapsed_s
        return replace(held, spec=self.served[start.name], loads=(load,))
