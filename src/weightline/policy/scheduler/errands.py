"""Keeps on record what each machine was told to fetch, since it may have done so and never said."""

from collections.abc import Iterable

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.state import CatalogState
from weightline.records.attachments import Binding
from weightline.records.guidance import Guidance
from weightline.records.levels import ERRANDS_LEVEL
from weightline.records.machines import Errands, Machine
from weightline.records.names import target_of
from weightline.records.starts import Start, State


def may_have_fetched(state: CatalogState, machine: str) -> list[str] | None:
    """The copies that it may have beyond its inventory, or could rebuild. None if that could be any."""
    if (inventory := state.inventories.get(machine)) is None or inventory.coming is None:
        return None
    known = state.machines.get(machine)
    if known and known.incarnation != inventory.incarnation and known.spec.level < ERRANDS_LEVEL:
        return None
    errands = state.errands.get(machine, Errands(machine)).open_after(inventory)
    ordered = [copy for start in state.starts_on.get(machine, {}).values() for copy in start.spec.versions]
    ordered += [copy for copy, _ in state.loads_on(machine)]
    told = (*inventory.coming, *errands.ordered, *errands.advised, *ordered)
    # It lists what its deltas could rebuild only once it hears that the origin has lost that.
    return [*map(target_of, (*told, *inventory.deltas))]


class ErrandBook:
    """A live start or binding is on record by itself, so it becomes an errand only as it leaves a machine."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._leads = False
        self._advised: dict[str, tuple[str, ...]] = {}
        """What each machine's last guidance asked for, unless that was nothing."""
        self._withdrawn: dict[str, list[str]] = {}
        cache.listen(Start, self._start_changed)
        cache.listen(Binding, self._binding_changed)
        cache.listen(Machine, self._machine_changed)

    def begin_term(self, leads: bool) -> None:
        self._leads, self._advised, self._withdrawn = leads, {}, {}

    def note(self, guidance: dict[str, Guidance]) -> bool:
        """Call it last in each step. Returns whether the guidance must wait for the commit."""
        cache, must_wait = self._cache, False
        for name, copies in self._withdrawn.items():
            self._add(Errands(name, ordered=dict.fromkeys(copies, (cache.generation, cache.revision + 1))))
        self._withdrawn.clear()
        for name, each in guidance.items() if cache.format >= ERRANDS_LEVEL else ():
            before = set(self._advised.pop(name, ()))
            if each.wants.fetch:
                self._advised[name] = each.wants.fetch
            if new := [copy for copy in each.wants.fetch if copy not in before]:
                stamp = cache.generation, each.epoch, each.sequence
                must_wait |= self._add(Errands(name, advised=dict.fromkeys(new, stamp)))
        return must_wait

    def _add(self, new: Errands) -> bool:
        state, name = self._cache.state, new.name
        machine = state.machines.get(name)
        if machine is None or min(machine.spec.level, self._cache.format) < ERRANDS_LEVEL:
            return False
        known = state.errands.get(name, Errands(name)).open_after(state.inventories.get(name))
        self._cache.write(Errands(name, known.ordered | new.ordered, known.advised | new.advised))
        return True

    def _withdraw(self, machine: str, copies: Iterable[str], is_pinned: bool = False) -> None:
        """A pin shows that the machine has had the order, so any later inventory accounts for it."""
        holders = self._cache.state.holders
        if unlisted := [copy for copy in copies if not (is_pinned and machine in holders.get(copy, ()))]:
            self._withdrawn.setdefault(machine, []).extend(unlisted)

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        if self._leads and old and old.machine:
            if new is None or new.machine != old.machine:
                self._withdraw(old.machine, old.spec.versions, old.state is not State.QUEUED)
            if old.reload and not (new and new.reload and new.reload.version == old.reload.version):
                self._withdraw(old.machine, [old.reload.version])

    def _binding_changed(self, old: Binding | None, new: Binding | None) -> None:
        if self._leads and old and not (new and new.leases):
            for machine, copy in old.leases:
                self._withdraw(machine, [copy], old.is_loaded)

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        if old and (new is None or new.incarnation != old.incarnation):
            self._advised.pop(old.name, None)
