"""A deployment's server that ends while the catalog is away is run again, with the same pin, GPUs and port.

A start that was reported as exited may lose all three at any moment, and nobody can tell in time that the
catalog has just gone. So each such server is first reported as down, and keeps its pin. If the orders repeat
that, the catalog works, and the start ends as usual. Otherwise it is checked and launched.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from weightline.records.loads import HOOK_FAILED
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

MOST_RESTARTS = 5
AWAIT_CATALOG_S = 1.25
AWAY_AFTER_S = 2.0
"""If no controller has shown the orders to be current for so long, a restart waits for nothing."""
DOWN = "down"
_RESTARTING = Reason(
    Code.NOT_READY, "its server ended while the catalog was away, so its agent runs it again", "restarting"
)


@dataclass(slots=True)
class Restart:
    number: int = 1
    undecided: Reason | None = None
    """Why the last run ended, for as long as the catalog may yet answer."""

    @property
    def shown(self) -> Reason:
        return replace(self.undecided, cause=DOWN) if self.undecided else _RESTARTING

    def goes_on(self, ordered: Start, waited_s: float, orders_age_s: float) -> bool:
        """Decides it if the time has come. False if the start is to end instead."""
        is_heard = self.undecided and ordered.reason and ordered.reason.cause == DOWN
        if is_heard or not may_run_again(ordered):
            return False
        if waited_s >= AWAIT_CATALOG_S or orders_age_s >= AWAY_AFTER_S:
            self.undecided = None
        return True


def may_run_again(ordered: Start) -> bool:
    """A group's members would have to restart together. The others serve nobody, or are about to change."""
    is_staying = ordered.state is State.RUNNING and not (
        ordered.yields_to or ordered.has_turn or ordered.stands_aside
    )
    return is_staying and ordered.deployment is not None and not ordered.member


def after(ordered: Start, why: Reason | None, last: Restart | None) -> Restart | None:
    """The restart that may follow a server's end."""
    number = last.number + 1 if last else 1
    if why is None or why.code not in (Code.SERVER_EXITED, Code.NOT_READY) or why.cause == HOOK_FAILED:
        return None
    return Restart(number, why) if number <= MOST_RESTARTS and may_run_again(ordered) else None
