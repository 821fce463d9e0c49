"""Waiting for starts, in lines that also suit a pipe or a log."""

import sys
from collections.abc import Collection
from contextlib import suppress

from weightline.cli.output import printable
from weightline.client import Client
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, State
from weightline.records.views import StartView

LOOK_S = 5.0
_MOST_LOOKED_AT = 100


def wait_aloud(client: Client, starts: list[StartView], until: Collection[State] = ()) -> list[StartView]:
    """Says why they wait, once for each cause. Before a start runs, its reason is no event, so it is read."""
    goal, said = {*until, *ENDED_STATES}, set[object]()
    if all(start.state in goal for start in starts):
        return starts
    with client.tracker() as tracker:
        while True:
            with suppress(TimeoutError):
                return tracker.wait(starts, goal, LOOK_S)
            waiting = [start.id for start in starts if tracker.latest(start.id).state not in goal]
            try:
                reasons = [(start.id, start.reason) for start in client.lookup(waiting[:_MOST_LOOKED_AT])]
            except WeightlineError as error:
                reasons = [(waiting[0], error.reason)]
            for id, reason in reasons:
                if reason and (reason.code, reason.cause) not in said:
                    said.add((reason.code, reason.cause))
                    print(printable(f"waiting: {id}: {reason.message}"), file=sys.stderr)


def require_exited(stopped: list[StartView]) -> None:
    if lost := [start for start in stopped if start.state is State.LOST]:
        raise WeightlineError(
            Code.MACHINE_SILENT,
            f"{len(lost)} of {len(stopped)} servers may still run, such as {lost[0].id} on "
            f"{lost[0].machine}; each is stopped if its machine is heard from again",
        )
