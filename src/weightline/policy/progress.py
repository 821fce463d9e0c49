"""Reports of mere progress, which a crowd of machines sends only once a round.

Rounds go by the controllers' common clock, so the reports of a fan-out's parents and children are of one age.
"""

from msgspec.structs import replace

from weightline.records.reports import Report

CROWD = 2_000
"""Up to so many working machines report at every heartbeat."""
ROUND_S = 2.0
"""Well under the time after which a start counts as stalled."""
GATHERING_S = 0.75
"""A round's reports have arrived by then."""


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
