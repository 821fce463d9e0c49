"""Commands about starts."""

import heapq
import sys
import time
from collections import Counter
from collections.abc import Iterable
from functools import cache
from itertools import islice, takewhile

from weightline.cli.options import (
    ClusterOption,
    Flag,
    JsonOption,
)
from weightline.cli.output import format_counts, format_seconds, print_columns, print_json, printable
from weightline.cli.start_options import ONE_REPLICA, Wanted
from weightline.cli.usage import UsageError
from weightline.cli.waiting import require_exited, wait_aloud
from weightline.client import Client
from weightline.client.tracker import SETTLED
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State
from weightline.records.units import format_bytes, parse_bytes
from weightline.records.views import MemberView, Page, ProgressView, StartView

SHOWN_ENDED = 100
SHOWN_SLOWEST = 20
SLOWEST_WITHIN_S = 86_400


def start(
    version: str,
    /,
    *,
    wanted: Wanted = ONE_REPLICA,
    key: str | None = None,
    no_wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Start replicas of a version, and wait until they run. Fails if any is refused or fails.

    The other replicas then keep running. Ctrl-C stops only the waiting.

    Args:
        version: NAME:TAG.
        key: For a day, the same key returns the same starts.
        no_wait: Return as soon as the starts are queued.
    """
    client = Client.from_file(cluster)
    made = client.start(version, wanted.replicas, key=key, **wanted.options)
    try:
        if not no_wait and sys.stderr.isatty() and not json:
            from weightline.cli.progress import wait_with_progress

            made = wait_with_progress(client, made)
        elif not no_wait:
            made = wait_aloud(client, made, SETTLED)
    finally:
        # Even after an interruption the starts go on, and their ids are needed to stop them.
        print_starts(made, json)
    if bad := [each for each in made if each.state not in (State.QUEUED, State.PLACED, State.RUNNING)]:
        reason = next((each.reason for each in bad if each.reason), None)
        counts = format_counts(Counter(each.state for each in bad))
        cause = reason.message if reason else "someone stopped them"
        raise WeightlineError(reason.code if reason else Code.CONFLICT, f"{counts} of {len(made)}: {cause}")


def stop(
    *ids: str,
    version: str | None = None,
    wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Stop or cancel starts.

    Args:
        ids: The starts.
        version: Also every live start of this version.
        wait: Return only when the servers have exited. Fail if one is `lost`, and so may still run.
    """
    if not ids and version is None:
        raise UsageError("say what to stop: start ids, or --version NAME:TAG")
    client = Client.from_file(cluster)
    stopped = client.stop(ids, version=version)
    if wait:
        stopped = wait_aloud(client, stopped)
    print_starts(stopped, json)
    if wait:
        require_exited(client, stopped, version=version)


def starts(
    *,
    version: str | None = None,
    state: str | None = None,
    machine: str | None = None,
    deployment: str | None = None,
    slowest: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List starts. Without --state or --json, only the newest 100 of those that have ended.

    Args:
        version: Only this version's.
        state: Only these states, separated by commas; `live` and `ended` stand for several.
        machine: Only this machine's.
        deployment: Only this deployment's.
        slowest: Only the 20 of the last day that waited longest, including any that still wait or gave up.
    """
    client = Client.from_file(cluster)
    if slowest:
        found = client.starts(
            version=version, state=state, machine=machine, deployment=deployment, newest_first=True
        )
        return _print_slowest(found, json)
    if state or json:
        found = client.starts(version=version, state=state, machine=machine, deployment=deployment)
        return print_starts(found, json)
    # Live ones first, so that a start which ends meanwhile is found twice instead of never.
    live = list(client.starts(version=version, state="live", machine=machine, deployment=deployment))
    newest = client.starts(
        version=version,
        state="ended",
        machine=machine,
        deployment=deployment,
        newest_first=True,
        page_size=SHOWN_ENDED + 1,
    )
    ended = list(islice(newest, SHOWN_ENDED + 1))
    by_id = {each.id: each for each in live + ended[:SHOWN_ENDED]}
    print_starts([by_id[id] for id in sorted(by_id)], json)
    if len(ended) > SHOWN_ENDED:
        print("Older starts are left out; --state ended lists them all.", file=sys.stderr)
    return None


def _print_slowest(newest_first: Iterable[StartView], json: bool) -> None:
    now = time.time()
    recent = takewhile(lambda each: each.created_at > now - SLOWEST_WITHIN_S, newest_first)
    admitted = (each for each in recent if each.state is not State.REFUSED)
    print_starts(heapq.nlargest(SHOWN_SLOWEST, admitted, lambda each: _wait_s(each, now)), json, waits=True)


def _wait_s(it: StartView, now: float) -> float:
    return max(
        0.0, (it.running_at or it.ended_at or now) - (it.wanted_at or it.activated_at or it.created_at)
    )


def explain(id: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Tell why a start went where it did, or nowhere, and where its seconds went.

    The steps are `waiting` (if its deployment wanted it before it could be made, as for want of GPUs),
    `fetching` (or `verifying`, if the machine had the copy), `pinning`, `starting` and `running`.

    Args:
        id: The start.
    """
    explanation = Client.from_file(cluster).explain(id)
    if json:
        return print_json(explanation)
    it = explanation.start
    lines = [f"{it.id}: {it.version} is {it.state}" + (f" on {_where(it)}" if it.machine else "")]
    if detail := _detail(it):
        lines.append(f"  {detail}")
    if it.priority or it.preemptible:
        lines.append(f"  Its priority is {it.priority}" + ", and it is preemptible" * it.preemptible)
    if it.activated_at:
        saved_s = max(0.0, min(it.activated_at, it.running_at or it.activated_at) - it.created_at)
        ago = format_seconds(max(0.0, time.time() - it.activated_at))
        lines.append(f"  It was a standby until {ago} ago, which saved a wait of {format_seconds(saved_s)}")
    lines += [f"  With {name} = {version}" for name, version in it.with_versions.items()]
    if it.source:
        lines.append(f"  Its {'farthest ' * bool(it.with_versions)}copy came from: {it.source}")
    sections = {
        "Members": list(map(_member_line, it.members)),
        "Decisions": explanation.decisions,
        "Time": [f"{step:<10} {format_seconds(taken)}" for step, taken in explanation.seconds.items()],
        "Held up": [
            f"{format_seconds(each.until - each.since)} or more: {each.reason.message}"
            for each in explanation.delays
        ],
        "Other machines, as they are now": [
            f"{group.count} ({', '.join(group.machines[:3])}{', ...' * (group.count > 3)}): {group.why}"
            for group in explanation.others
        ],
    }
    for heading, entries in sections.items():
        if entries:
            lines += ["", heading, *(f"  {entry}" for entry in entries)]
    return print(printable("\n".join(lines)))


def logs(
    id: str, /, *, tail: str = "64KiB", rank: int = 0, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Print the end of a server's output.

    Args:
        id: The start.
        tail: How much, up to 1MiB.
        rank: Which member, if the replica spans several machines.
    """
    found = Client.from_file(cluster).logs(id, parse_bytes(tail), rank=rank)
    if json:
        print_json(found)
    else:
        sys.stdout.write(printable(found.text) if sys.stdout.isatty() else found.text)


def print_starts(found: Iterable[StartView], json: bool, waits: bool = False) -> None:
    if json:
        return print_json(Page(list(found)))
    now, rows = time.time(), list(found)
    listed = cache(lambda gpus: ",".join(map(str, gpus)) or "-")
    return print_columns(
        [
            ["ID", *[each.id for each in rows]],
            ["VERSION", *[each.version for each in rows]],
            ["STATE", *[each.state for each in rows]],
            *[["SITE", *[each.site or "-" for each in rows]]] * any(each.site for each in rows),
            ["MACHINE", *[_where(each) for each in rows]],
            ["GPUS", *[listed(each.gpus) for each in rows]],
            ["AGE", *[format_seconds(max(0, now - each.created_at)) for each in rows]],
            *([["WAIT", *[format_seconds(_wait_s(each, now)) for each in rows]]] if waits else []),
            *([["COPY WAS", *[each.source or "-" for each in rows]]] if waits else []),
            ["DETAIL", *[_detail(each) or "-" for each in rows]],
        ]
    )


def _where(it: StartView) -> str:
    return (it.machine or "-") + (f"+{len(it.members) - 1}" if it.members else "")


def _member_line(it: MemberView) -> str:
    gpus = f", GPUs {','.join(map(str, it.gpus))}" if it.gpus else ""
    progress = f"; {_progress_text(it.progress)}" if it.progress else ""
    return f"rank {it.rank}: {it.state} on {it.machine or 'no machine'}{gpus}{progress}"


def _progress_text(progress: ProgressView) -> str:
    text = "rebuilding" if progress.base else str(progress.phase)
    if 0 < progress.done_bytes < progress.total_bytes:
        text += f" {format_bytes(progress.done_bytes)} of {format_bytes(progress.total_bytes)}"
    if sources := progress.base or ", ".join(progress.sources):
        text += f" from {sources}"
    return text + (f", {format_seconds(progress.eta_s)} left" if progress.eta_s else "")


def _detail(it: StartView) -> str:
    parts = [f"Pod {it.owner.namespace}/{it.owner.name}"] if it.owner else []
    if it.standby and it.state is not State.RUNNING:
        parts.append("standby")
    if it.progress:
        parts.append(_progress_text(it.progress))
    if it.endpoint and it.state is State.RUNNING:
        parts += [it.endpoint, *(f"{name} on {port}" for name, port in it.ports.items())]
    if it.reason:
        parts.append(f"{it.reason.code}: {it.reason.message}")
    return "; ".join(parts)
