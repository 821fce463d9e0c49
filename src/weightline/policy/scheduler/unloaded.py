"""Records that a part of the scheduler could not take in, although it had no memory to be confused by.

Another try would fail alike, on every controller. So such a record stays in the scheduler's state and in the
parts that can take it, and what the failing part might now get wrong is given no new work.
"""

from collections.abc import Callable

from weightline.policy.scheduler.defects import SET_ASIDE_S
from weightline.policy.state import CatalogState
from weightline.records.catalog import LiveRecord
from weightline.records.machines import Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec
from weightline.records.versions import Version


class Unloaded:
    def __init__(self, state: CatalogState, working_s: Callable[[], float]) -> None:
        self.is_loading = False
        self.errors: dict[tuple[type, str], Exception] = {}
        self.machines: set[str] = set()
        """Those of such records. The planner may not know which of their GPUs are booked."""
        self._state, self._working_s = state, working_s
        self._records: dict[tuple[type, str], LiveRecord] = {}
        self._since_s = 0.0

    def excuses(self, record: LiveRecord, error: Exception) -> bool:
        """Sets a record aside during the load. Later, a failure is excused only on one of those."""
        key = type(record), record.name
        if self.is_loading:
            self._records[key], self._since_s = record, self._working_s()
            self.errors.setdefault(key, error)
        if key in self.errors:
            machine = (
                record.name if isinstance(record, Machine | Inventory) else getattr(record, "machine", "")
            )
            self.machines.add(machine)
        return key in self.errors

    def refusal(self, spec: StartSpec) -> Reason | None:
        name = next((name for name in spec.whole.versions if (Version, name) in self.errors), None)
        return Reason(Code.INTERNAL, f"the scheduler fails on version {name}; see its log") if name else None

    def check(self) -> None:
        """Has the scheduler rebuilt once one has changed or gone, since only that mends its memory."""
        if self._records and self._working_s() - self._since_s >= SET_ASIDE_S:
            self._since_s = self._working_s()
            if any(self._state.tables[kind].get(name) != was for (kind, name), was in self._records.items()):
                raise RuntimeError("a record that the scheduler could not load has changed")

    def notices(self) -> list[str]:
        names = [f"{kind.__name__.lower()} {name}" for kind, name in self.errors]
        named = ", ".join(names[:10]) + (" and more" if names[10:] else "")
        message = f"the scheduler could not load {named}, so their machines get no new starts; see its log"
        return [message] * bool(names)
