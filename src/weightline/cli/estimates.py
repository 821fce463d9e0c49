"""The command that says how soon a start would be ready."""

from typing import Annotated

from cyclopts import Parameter

from weightline.cli.options import (
    AnywhereOption,
    ClusterOption,
    Flag,
    JsonOption,
    LabelOption,
    ParamOption,
    RegionOption,
    WithOption,
    parse_pairs,
    split_commas,
    split_names,
)
from weightline.cli.output import format_seconds, print_json, print_table
from weightline.client import Client
from weightline.records.views import Page, Same


def estimate(
    version: str,
    /,
    *,
    replicas: Annotated[int, Parameter(name=["--replicas", "-n"])] = 1,
    gpus: int | None = None,
    runtime: str | None = None,
    param: ParamOption = None,
    label: LabelOption = None,
    with_: WithOption = None,
    machine: str | None = None,
    machines: int | None = None,
    same: Same | None = None,
    priority: int = 0,
    preemptible: Flag = False,
    anywhere: AnywhereOption = False,
    region: RegionOption = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Say where `start` would put replicas, and how soon they would be ready. Nothing is reserved.

    Args:
        version: NAME:TAG.
        replicas: How many.
        gpus: GPUs for each replica. Default: the version's.
        runtime: A runtime from the agents' configuration. Default: each machine's.
        machine: Only this machine.
        machines: How many each replica spans. Default: the version's.
        same: What those machines must share.
        priority: It may take the GPUs of preemptible starts with a lower one.
        preemptible: As for `start`.
    """
    items = Client.from_file(cluster).estimate(
        version,
        replicas,
        gpus=gpus,
        runtime=runtime,
        params=parse_pairs("--param", param),
        labels=parse_pairs("--label", split_commas(label)),
        with_versions=parse_pairs("--with", split_commas(with_)),
        machine=machine,
        machines=machines,
        same=same,
        priority=priority,
        preemptible=preemptible,
        anywhere=anywhere,
        regions=split_names(region),
    )
    if json:
        return print_json(Page(items))
    rows = (
        (
            each.site,
            each.replicas,
            each.source,
            None if each.ready_in_s is None else format_seconds(each.ready_in_s),
            each.reason and f"{each.reason.code}: {each.reason.message}",
        )
        for each in items
    )
    return print_table(("SITE", "REPLICAS", "SOURCE", "READY-IN", "DETAIL"), rows)
