"""Progress bars for starts, on a terminal."""

from collections import Counter
from contextlib import suppress

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn, TimeElapsedColumn

from weightline.cli.output import format_counts, format_seconds, printable
from weightline.client import Client, WeightlineError
from weightline.client.tracker import SETTLED
from weightline.records.views import StartView

REDRAW_S = 0.5


def wait_with_progress(client: Client, starts: list[StartView]) -> list[StartView]:
    """Waits for starts, and draws their progress.

    An event ends the wait at once. Byte counts are not events, so they are read for each redraw.
    """
    bars = Progress(
        TextColumn("{task.description}"),
        BarColumn(),
        TaskProgressColumn(),
        TimeElapsedColumn(),
        TextColumn("{task.fields[detail]}", markup=False),
        console=Console(stderr=True),
        transient=True,
    )
    weights = bars.add_task("weights", total=len(starts), detail="")
    servers = bars.add_task("servers", total=len(starts), detail="")
    with client.tracker() as tracker, bars:
        while True:
            with suppress(TimeoutError):
                return tracker.wait(starts, timeout_s=REDRAW_S)
            latest = [tracker.latest(start.id) for start in starts]
            counts = format_counts(Counter(start.state for start in latest))
            bars.update(servers, completed=sum(start.state in SETTLED for start in latest), detail=counts)
            try:
                waiting = client.lookup(start.id for start in latest if start.state not in SETTLED)
            except WeightlineError as error:
                bars.update(weights, detail=printable(str(error)))
            else:
                done = len(starts) - sum(map(_share_missing, waiting))
                bars.update(weights, completed=done, detail=printable(_outlook(waiting)))


def _share_missing(start: StartView) -> float:
    progress = start.progress
    return 1 - progress.done_bytes / progress.total_bytes if progress and progress.total_bytes else 0.0


def _outlook(waiting: list[StartView]) -> str:
    if reason := next((start.reason for start in waiting if start.reason), None):
        return reason.message
    progress = [start.progress for start in waiting if start.progress]
    eta_s = max((each.eta_s or 0 for each in progress), default=0)
    phases = format_counts(Counter(each.phase for each in progress))
    return f"{phases}, {format_seconds(eta_s)} left" if eta_s else phases
