"""Each site keeps the promises of a lone cluster. No cut between sites and no flood excuses anything."""

from collections.abc import Iterator

from tests.support.faults.checks import answers, delays, pins, placements, preemption, serving
from tests.support.faults.checks.history import History, Violation
from tests.support.faults.fleet.checks.index import FleetRecord
from tests.support.faults.groups import checks as groups
from tests.support.faults.reloads import checks as reloads

OF_ALL_THAT_IT_SHOWS = (
    placements.went_backwards,
    placements.start_lost,
    placements.key_broken,
    placements.refusal_had_effect,
    placements.stream_broken,
    placements.stop_ignored,
    answers.no_answer,
    answers.no_reason,
    answers.silent_start,
    delays.needless_outage,
    serving.field_reverted,
)
OF_ITS_OWN_MACHINES = (
    placements.adopted_wrongly,
    pins.running_unpinned,
    pins.disk_over_cap,
    delays.stuck_start,
    preemption.preempted_wrongly,
    preemption.left_drained,
    preemption.preempted_early,
)
OF_ITS_SERVERS = (groups.wholeness, groups.bookings, groups.waits, reloads.routing, reloads.prestarts)


def each_site(record: FleetRecord) -> Iterator[Violation]:
    for site in record.sites.values():
        yield from (found for check in OF_ALL_THAT_IT_SHOWS for found in check(site.told))
        yield from (found for check in OF_ITS_OWN_MACHINES for found in check(site.here))
        yield from (Violation(*found) for check in OF_ITS_SERVERS for found in check(site.run))


def disk_over_cap(record: FleetRecord) -> Iterator[Violation]:
    return pins.disk_over_cap(History(record.of["disks"]))


CHECKS = [each_site, disk_over_cap]
