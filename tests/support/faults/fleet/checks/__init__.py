"""Judges the record of a fleet against the promises."""

from tests.support.faults.checks import Verdict
from tests.support.faults.fleet.checks import alone, answers, decisions, routing, servers, teams, versions
from tests.support.faults.fleet.checks.coverage import coverage
from tests.support.faults.fleet.checks.index import FleetRecord
from tests.support.faults.record import Entry

CHECKS = [
    check for part in (alone, servers, versions, decisions, answers, routing, teams) for check in part.CHECKS
]


def judge(entries: list[Entry]) -> Verdict:
    record = FleetRecord(entries)
    return Verdict(
        list(dict.fromkeys(found for check in CHECKS for found in check(record))), coverage(record)
    )
