"""Commands about machines, and the cluster as a whole."""

from weightline.cli.options import ClusterOption, JsonOption
from weightline.cli.output import format_counts, print_json, print_table, printable
from weightline.client import Client
from weightline.client.calls import MachineAction
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes
from weightline.records.views import MachineView, Page

STATUS_TIMEOUT_S = 4.0
"""Long enough for a failover. Beyond it, whom the controllers wait for is the answer."""


def status(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Sum up the cluster. Without a catalog majority it fails, saying whom the controllers wait for."""
    found = Client.from_file(cluster, timeout_s=STATUS_TIMEOUT_S).status()
    if json:
        return print_json(found)
    controllers = (f"{c.name} {c.state}{' (leader)' * (c.name == found.leader)}" for c in found.controllers)
    lines = [
        ("Controllers", ", ".join(controllers)),
        ("Machines", format_counts(found.machines) or "none"),
        ("GPUs", f"{found.free_gpus} free of {found.gpus}"),
        ("Disks", f"{format_bytes(found.used_bytes)} used of {format_bytes(found.disk_bytes)}"),
        ("Versions", f"{found.versions}, in {found.copies} copies"),
        ("Starts", format_counts(found.starts) or "none"),
        ("Deployments", found.deployments),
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


def cordon(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Give machines no new starts. Running ones stay."""
    _print(_manage("cordon", machines, cluster), json)


def uncordon(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Put cordoned, draining or set-aside machines back to work."""
    _print(_manage("uncordon", machines, cluster), json)


def drain(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Begin to empty machines. Deployments' replicas are replaced before they stop."""
    _print(_manage("drain", machines, cluster), json)


def declare_dead(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Give up on machines now. Their placed starts become `lost`."""
    _print(_manage("declare-dead", machines, cluster), json)


def forget(*machines: str, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Remove machines that have no live starts, and revoke their credentials."""
    _manage("forget", machines, cluster)
    if json:
        print_json({"forgotten": machines})
    else:
        print(f"Forgot {', '.join(machines)}.")


def _manage(action: MachineAction, names: tuple[str, ...], cluster: str | None) -> list[MachineView]:
    if not names:
        raise WeightlineError(Code.BAD_REQUEST, f"name the machines: weightline {action} MACHINE...")
    return Client.from_file(cluster).manage(action, names)


def _print(found: list[MachineView], json: bool) -> None:
    if json:
        return print_json(Page(found))
    rows = (
        (
            each.name,
            each.rack,
            each.state + ",set-aside" * each.set_aside,
            f"{each.free_gpus}/{each.gpus}",
            each.starts,
            each.copies,
            f"{format_bytes(each.used_bytes)} of {format_bytes(each.disk_bytes)}",
            format_bytes(each.fetched_bytes),
            ",".join(map("=".join, each.labels.items())),
        )
        # Shorter names first puts m2 before m10.
        for each in sorted(found, key=lambda each: (len(each.name), each.name))
    )
    return print_table(
        ("NAME", "RACK", "STATE", "FREE-GPUS", "STARTS", "COPIES", "DISK", "FETCHED", "LABELS"), rows
    )
