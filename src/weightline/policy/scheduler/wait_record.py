"""What a start's record says of its wait, for `explain` and the metrics. No decision reads it."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.reasons import Reason
from weightline.records.starts import CopySource, Delay, Start

MAX_DELAYS = 3
MAX_MESSAGE_CHARACTERS = 300
_NEAREST_FIRST = list(CopySource)


def farthest_source(cache: SchedulerCache, start: Start, machine: str) -> CopySource:
    """Where the start's copies are as it goes to `machine`, or where they were if that was farther."""
    report, farthest = cache.reports.get(machine), start.source or _NEAREST_FIRST[0]
    for version in start.spec.versions:
        if machine not in (holders := cache.state.sources(version)):
            source = CopySource.PEER if holders else CopySource.ORIGIN
        else:
            in_memory = report and version in report.resident
            source = CopySource.MEMORY if in_memory else CopySource.DISK
        if _NEAREST_FIRST.index(source) > _NEAREST_FIRST.index(farthest):
            farthest = source
    return farthest


def note_delay(cache: SchedulerCache, start: Start, reason: Reason, since: float) -> None:
    """The start has been held up from `since` until now. A long delay is written again ever more rarely."""
    delays, now = start.delays, cache.now
    last = delays[-1] if delays else None
    if last and (last.reason.code, last.reason.cause) == (reason.code, reason.cause) and since <= last.until:
        if now - last.until < max(2.0, (last.until - last.since) / 4):
            return
        delays, since = delays[:-1], last.since
    elif last:
        since = max(since, last.until)
    if len(delays) == MAX_DELAYS:
        shortest = min(delays, key=lambda each: each.until - each.since)
        delays = tuple(each for each in delays if each is not shortest)
    brief = replace(reason, message=reason.message[:MAX_MESSAGE_CHARACTERS])
    cache.write(replace(start, delays=(*delays, Delay(brief, since, now))))
