"""Commands about machines, and the cluster as a whole."""

import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from weightline.cli.options import ClusterOption, Flag, JsonOption, parse_within
from weightline.cli.output import format_counts, format_seconds, print_json, print_table, printable
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.client.calls.fleet import MachineAction
from weightline.client.patience import Patience
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import PIN_RUNTIMES, State
from weightline.records.units import format_bytes
from weightline.records.views import MachinesBody, MachineState, MachineView, Page

T = TypeVar("T")

STATUS_TIMEOUT_S = 4.0
"""How long `status` waits, which allows for a failover. After that it says whom the controllers wait for."""
DRAIN_POLL_S = 0.25
DRAIN_REMINDER_S = 10.0
CONFIRM_S = 6.0
"""A check of last copies stays with one controller this long, since each other would read the origin too."""
CONFIRM_POLL_S = 1.0


def status(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Sum up the cluster. Without a catalog majority it fails, saying whom the controllers wait for."""
    found = Client.from_file(cluster, timeout_s=STATUS_TIMEOUT_S).status()
    if json:
        return print_json(found)
    controllers = (f"{c.name} {c.state}{' (leader)' * (c.name == found.leader)}" for c in found.controllers)
    closed = format_counts({"cordoned": found.cordoned_gpus, "set aside": found.set_aside_gpus})
    lines = [
        ("Controllers", ", ".join(controllers)),
        ("Machines", format_counts(found.machines) or "none"),
        ("GPUs", f"{found.free_gpus} free of {found.gpus}" + f", {closed}" * bool(closed)),
        ("Disks", f"{format_bytes(found.used_bytes)} used of {format_bytes(found.disk_bytes)}"),
        ("Versions", f"{found.versions}, in {found.copies} copies"),
        ("Starts", format_counts(found.starts) or "none"),
        ("Deployments", found.deployments),
        *([] if found.backup_age_s is None else [("Backup", f"{format_seconds(found.backup_age_s)} ago")]),
        *(("Console", f"{c.api}/console/") for c in found.controllers if c.name == found.leader and c.api),
        *(("Risk", risk) for risk in found.risks),
        *(("Notice", notice) for notice in found.notices),
    ]
    return print(printable("\n".join(f"{heading:<13}{text}" for heading, text in lines)))


def machines(
    *names: str,
    state: str | None = None,
    rack: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List machines.

    Args:
        names: Only these.
        state: Only those that are ready, silent, dead, cordoned or draining.
        rack: Only this rack's.
    """
    client = Client.from_file(cluster)
    found = list(map(client.get_machine, names))
    if not names or (state, rack) != (None, None):
        found = [each for each in client.machines(state=state, rack=rack) if not names or each.name in names]
    _print(found, json)


def cordon(
    *machines: str, gpu: list[int] | None = None, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Give machines no new starts. Running ones stay.

    Args:
        machines: Their names.
        gpu: Only the GPU with this device number. Repeats.
    """
    _print(_manage("cordon", machines, cluster, gpu), json)


def uncordon(
    *machines: str, gpu: list[int] | None = None, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Put cordoned, draining or set-aside machines and GPUs back to work.

    Args:
        machines: Their names.
        gpu: Only the GPU with this device number. A GPU's own cordon ends only this way. Repeats.
    """
    _print(_manage("uncordon", machines, cluster, gpu), json)


def drain(
    *machines: str,
    within: str | None = None,
    wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Empty machines. Deployments' replicas are replaced first, and pins stay until their owners stop them.

    Args:
        machines: Their names.
        within: A deadline, such as 30s or 2m. All replacements begin at once, and the servers are drained and
            stopped in time even if they have no room elsewhere.
        wait: Return once they have no live starts, and all that they hold is confirmed to be elsewhere.
    """
    _require_names("drain", machines)
    client = Client.from_file(cluster)
    drained = client.manage("drain", machines, within_s=None if within is None else parse_within(within))
    busy = [machine.name for machine in drained if machine.starts]
    for machine in drained:
        if machine.starts:
            _patiently(_name_pins, client, machine.name, machine.default_runtime)
    if wait:
        for name in busy:
            _await_empty(client, name)
        _await_last_copies(client, machines)
        drained = [_patiently(client.get_machine, machine.name) for machine in drained]
    _print(drained, json)


def declare_dead(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Give up on machines now. Their placed starts become `lost`.

    Args:
        machines: Their names.
    """
    dead = _manage("declare-dead", machines, cluster)
    _print(dead, json)
    if unlisted := sorted({*machines} - {machine.name for machine in dead}):
        _say(f"Gave up on {', '.join(unlisted)}, of which the catalog has only an enrolment.")


def forget(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Remove machines that have no live starts, and revoke their credentials.

    It first confirms that every version on them is also somewhere else.

    Args:
        machines: Their names.
    """
    _require_names("forget", machines)
    client = Client.from_file(cluster)
    _until_confirmed(lambda: client.manage("forget", machines, hedge_s=CONFIRM_S), ("last_copy_unchecked",))
    if json:
        print_json({"forgotten": machines})
    else:
        print(f"Forgot {', '.join(machines)}.")


def _manage(
    action: MachineAction, names: tuple[str, ...], cluster: ClusterOption, gpus: list[int] | None = None
) -> list[MachineView]:
    _require_names(action, names)
    return Client.from_file(cluster).manage(action, names, gpus=gpus)


def _require_names(action: MachineAction, names: tuple[str, ...]) -> None:
    if not names:
        raise UsageError(f"name the machines: weightline {action} MACHINE...")


def _name_pins(client: Client, machine: str, default_runtime: str | None) -> None:
    """Names the pins that the drain waits for. It has told every other start outside a deployment to stop."""
    for start in client.starts(machine=machine, state=f"{State.PLACED},{State.RUNNING}"):
        if start.deployment is None or (start.runtime or default_runtime) in PIN_RUNTIMES:
            how = f"stop the server that uses it, then run `weightline stop {start.id}`"
            if start.owner:
                how = f"delete the Pod {start.owner.namespace}/{start.owner.name}, as `kubectl drain` does"
            _say(
                f"{machine} keeps the pin {start.id} on {start.version}, which only its owner can end: {how}"
            )


def _await_empty(client: Client, name: str) -> None:
    remind_at = time.monotonic() + DRAIN_REMINDER_S
    while (machine := _patiently(client.get_machine, name)).starts:
        _require_draining(machine)
        if time.monotonic() >= remind_at:
            remind_at = time.monotonic() + DRAIN_REMINDER_S
            with suppress(WeightlineError):
                _name_what_is_left(client, machine)
        time.sleep(DRAIN_POLL_S)


def _name_what_is_left(client: Client, machine: MachineView) -> None:
    left = list(client.starts(machine=machine.name, state="live"))
    counts = format_counts(Counter(start.state for start in left))
    _say(f"{machine.name} is {machine.state}, and still has {counts}")
    for deployment in sorted({start.deployment for start in left if start.deployment}):
        with suppress(WeightlineError):
            if reason := client.get_deployment(deployment).reason:
                _say(f"deployment {deployment}: {reason.message}")


def _patiently(read: Callable[..., T], *arguments: object) -> T:
    patience = Patience()
    while True:
        with patience.through_outages():
            return read(*arguments)
        _say("waiting: no controller serves just now")
        time.sleep(DRAIN_POLL_S)


def _require_draining(machine: MachineView) -> None:
    if machine.state in (MachineState.READY, MachineState.CORDONED):
        raise WeightlineError(
            Code.CONFLICT, f"{machine.name} is {machine.state} now, so its drain was called off"
        )


def _await_last_copies(client: Client, names: tuple[str, ...]) -> None:
    """Waits until the origin, or a machine that stays, is confirmed to have every version that they hold."""

    def confirm() -> None:
        for name in names:
            _require_draining(client.get_machine(name))
        client.call(
            "POST", "/v1/fleet/confirm-copies", Page[MachineView], MachinesBody(names), hedge_s=CONFIRM_S
        )

    _until_confirmed(lambda: _patiently(confirm), ("last_copy", "last_copy_unchecked"))


def _until_confirmed(call: Callable[[], object], passing_causes: tuple[str, ...]) -> None:
    remind_at = 0.0
    while True:
        try:
            call()
            return
        except WeightlineError as error:
            if error.reason.cause not in passing_causes:
                raise
            if time.monotonic() >= remind_at:
                remind_at = time.monotonic() + DRAIN_REMINDER_S
                _say(f"waiting: {error}")
        time.sleep(CONFIRM_POLL_S)


def _say(text: str) -> None:
    print(printable(text), file=sys.stderr, flush=True)


def _marks(machine: MachineView) -> str:
    left_s = (machine.drain_by or 0) - time.time()
    marks = ["store-failed" if machine.store_failure else "set-aside"] * machine.set_aside
    marks += [f"{left_s:.0f}s-left"] * (left_s > 0)
    marks += [f"gpu{gpu}-cordoned" for gpu in machine.cordoned_gpus]
    marks += [f"gpu{gpu}-set-aside" for gpu in machine.set_aside_gpus]
    return "".join(f",{mark}" for mark in marks)


def _print(found: list[MachineView], json: bool) -> None:
    if json:
        return print_json(Page(found))
    # Shorter names first puts m2 before m10.
    found = sorted(found, key=lambda each: (each.site or "", len(each.name), each.name))
    rows = (
        (
            each.name,
            each.rack,
            each.state + _marks(each),
            f"{each.free_gpus}/{each.gpus}",
            each.starts,
            each.copies,
            f"{format_bytes(each.used_bytes)} of {format_bytes(each.disk_bytes)}",
            format_bytes(each.fetched_bytes),
            ",".join(map("=".join, each.labels.items())),
        )
        for each in found
    )
    return print_table(
        ("NAME", "RACK", "STATE", "FREE-GPUS", "STARTS", "COPIES", "DISK", "FETCHED", "LABELS"), rows, found
    )
