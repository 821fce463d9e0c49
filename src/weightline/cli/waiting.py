"""Waiting for starts, in lines that also suit a pipe or a log."""

import sys
from collections.abc import Callable, Collection
from contextlib import suppress

from weightline.cli.output import printable
from weightline.client import Client
from weightline.client.calls.attachments import starts_of
from weightline.records.attachment_views import AttachmentView
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, State
from weightline.records.views import DeploymentView, StartView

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


def say_reasons(named: bool = False) -> Callable[[DeploymentView | AttachmentView], None]:
    """Says why a deployment or an attachment waits, once for each reason."""
    said = set()

    def say(latest: DeploymentView | AttachmentView) -> None:
        if latest.reason and latest.reason not in said:
            said.add(latest.reason)
            print(printable(f"waiting: {f'{latest.name}: ' * named}{latest.reason.message}"), file=sys.stderr)

    return say


def require_exited(client: Client, stopped: list[StartView], **named: str | None) -> None:
    """`named` is the version or the deployment that was stopped, whose servers may have been lost earlier."""
    ids = [start.id for start in stopped if start.state is State.LOST]
    lost = {start.id: start for start in client.lookup(ids) if start.may_still_run is not False}
    for field, name in named.items():
        if name is not None:
            lost |= {
                start.id: start for start in starts_of(client, field, name, State.LOST) if start.may_still_run
            }
    if first := next(iter(lost.values()), None):
        raise WeightlineError(
            Code.MACHINE_SILENT,
            f"{len(lost)} lost server{'s' * (len(lost) > 1)} may still run, such as {first.id} on "
            f"{first.machine}; each is stopped if its machine is heard from again",
        )
