"""Which replicas the catalog calls serving only because it could commit nothing while it was closed."""

from collections.abc import Iterable

from weightline.policy.state import CatalogState
from weightline.policy.telemetry import FAILOVER_S, Telemetry, trouble_of
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Presence
from weightline.records.starts import Start

CLOSED_S = 3.0
"""A leader commits several times a second, and an ordinary failover is over sooner than this."""
LONGEST_READ_S = 60.0
UNREPORTED = Reason(Code.MACHINE_SILENT, "its machine has not reported it since the catalog was away")


class Doubts:
    """When the catalog opens, each replica, in a deployment or not, is in doubt until it is reported.

    Each controller keeps its own. A commit would come too late for the first answers, and would make the
    scheduler take a restart of the controllers for a loss of the fleet. `now` is a monotonic clock.
    """

    def __init__(self, state: CatalogState, telemetry: Telemetry) -> None:
        self.replicas: set[str] = set()
        self.expected_by = 0.0
        """Until then, machines that are well may still be on their way back."""
        self._disproved: dict[str, float] = {}
        """When each left doubt by ceasing to serve. A read that began earlier still has its old record."""
        self._state = state
        self._telemetry = telemetry
        self._committed_at = 0.0

    @property
    def of_deployments(self) -> set[str]:
        starts = filter(None, map(self._state.starts.get, self.replicas))
        return {each.name for each in starts if each.deployment}

    def covers(self, start: Start) -> bool:
        """Whether this record, which may have been read a while ago, needs a warning."""
        return start.name in self.replicas or (start.name in self._disproved and start.is_serving)

    def opened(self, now: float) -> None:
        known, since = self._state.starts, now - LONGEST_READ_S
        doubted = (self._disproved | dict.fromkeys(self.replicas, now)).items()
        self._disproved = {
            n: at for n, at in doubted if at > since and not (n in known and known[n].is_serving)
        }
        self._committed_at, self.expected_by = now, now + FAILOVER_S
        replicas = (each for each in self._state.starts.values() if not each.member)
        self.replicas = {each.name for each in replicas if each.is_serving and not self._is_reported(each)}

    def answered(self, now: float) -> None:
        """The catalog can be read before a leader commits again."""
        if now - self._committed_at > CLOSED_S:
            self.opened(now)

    def committed(self, changed: Iterable[Start], now: float) -> None:
        self.answered(now)
        self._committed_at = now
        for start in changed if self.replicas or self._disproved else ():
            if start.is_serving:
                self._disproved.pop(start.name, None)
            elif start.name in self.replicas:
                self._disproved[start.name] = now
            if start.name in self.replicas and (not start.is_serving or self._is_reported(start)):
                self.replicas.remove(start.name)

    def heard(self, machine: str) -> None:
        state = self._state
        for start in state.starts_on.get(machine, {}).values() if self.replicas else ():
            if start.replica_id in self.replicas and self._is_reported(state.replica_of(start)):
                self.replicas.remove(start.replica_id)

    def _is_reported(self, replica: Start) -> bool:
        return all(map(self._runs, self._state.bookings(replica)))

    def _runs(self, start: Start) -> bool:
        name, telemetry = start.machine or "", self._telemetry
        machine, held = self._state.machines.get(name), telemetry.holding(start)
        return (
            machine is not None
            and held is not None
            and telemetry.presence(name) is Presence.HEARD
            and telemetry.reports[name].incarnation >= machine.incarnation
            and trouble_of(start, False, held) is None
        )
