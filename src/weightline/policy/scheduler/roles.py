"""Takes a deployment's replica into service or out of it. Its id, process and pin stay.

Its agents keep the latest change that they were told of, so a catalog that has lost writes can ask them.
They may have missed the very last one. So what they call a standby is drained once more before it is one.
"""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from weightline.policy.scheduler.health import Health
from weightline.policy.state import CatalogState
from weightline.records.reports import Holding
from weightline.records.starts import Role, Start, State

Cast = TypeVar("Cast", Start, Holding)


def latest(records: Iterable[Cast]) -> Role:
    return max((each.role for each in records), key=lambda role: role.since)


def in_role(start: Start, role: Role) -> Start:
    """Its drain, if it needs one, is begun by its deployment."""
    start = replace(start, standby=False, stands_down=role.stands_aside, role_since=role.since)
    if start.state is not State.RUNNING:
        return start
    return replace(start, stop_at=None, drain_s=None, reason=start.why_aside or start.trouble)


def follow(state: CatalogState, health: Health, start: Start, held: Holding) -> None:
    """Gives all of its replica the latest role that any of its machines or records has."""
    replica = state.replica_of(start)
    records = (replica, *state.bookings(replica))
    role = max(latest(records), held.role, key=lambda each: each.since)
    if replica.state is not State.STOPPING and any(each.role != role for each in records):
        health.rewrite(replica, lambda each: in_role(each, role))
