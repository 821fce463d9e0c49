"""Which reports can wait, because nobody has to act on them.

A crowd of machines reports mere progress only once a round. Rounds go by the controllers' common clock, so
the reports of a fan-out's parents and children are of one age.
"""

from msgspec.structs import replace

from weightline.records.orders import Orders
from weightline.records.reports import Phase, Report
from weightline.records.starts import State

CROWD = 2_000
"""Up to so many working machines report at every heartbeat."""
ROUND_S = 2.0
"""Well under the time after which a start counts as stalled."""
GATHERING_S = 0.75
"""A round's reports have arrived by then."""
_FIRST_STEPS = {
    (State.QUEUED, Phase.WAITING),
    (State.PLACED, Phase.STARTING),
    (State.STOPPING, Phase.STOPPING),
}


def next_gathered_at(now: float) -> float:
    return now + ROUND_S - (now - GATHERING_S) % ROUND_S


def has_only_advanced(old: Report, new: Report) -> bool:
    if not new.work or len(old.work) != len(new.work) or old.sequence >= new.sequence:
        return False
    for was, work in zip(old.work, new.work):  # noqa: B905
        if work.done_bytes <= was.done_bytes or work.version != was.version or work.phase is not was.phase:
            return False
        if work.reason or was.reason or (work.detail and work.detail.unreachable):
            return False
    return _differ_only_in_work(old, new)


def has_only_read(old: Report, new: Report) -> bool:
    """Whether it has only gone on to read other copies, as in a `verify`. A start's phase shows its own."""
    is_sound_read = (work.phase is Phase.VERIFYING and not work.reason for work in (*old.work, *new.work))
    return old.work != new.work and all(is_sound_read) and _differ_only_in_work(old, new)


def only_confirms(old: Report, new: Report, orders: Orders) -> bool:
    """Whether it only says that the orders have arrived, and that the agent has begun on them."""
    if orders.attachments or orders.machine.dead or orders.machine.lost:
        return False
    if old != replace(new, sequence=old.sequence, revision=old.revision, holdings=old.holdings):
        return False
    starts = {start.name: start for start in orders.starts}
    before = {held.start_id: held for held in old.holdings}
    for held in new.holdings:
        was, start = before.pop(held.start_id, None), starts.get(held.start_id)
        if start is None or start.reloaded:
            return False
        if held != was and (
            (start.state, held.phase) not in _FIRST_STEPS
            or (held.reason or held.loads or held.member or held.owner or (was and was.reason))
        ):
            return False
    return all(gone.phase is Phase.EXITED for gone in before.values())


def _differ_only_in_work(old: Report, new: Report) -> bool:
    return old == replace(
        new,
        sequence=old.sequence,
        work=old.work,
        used_bytes=old.used_bytes,
        fetched_bytes=old.fetched_bytes,
        wire_bytes=old.wire_bytes,
        written_bytes=old.written_bytes,
        flows=old.flows,
    )
