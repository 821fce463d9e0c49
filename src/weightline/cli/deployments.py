"""Commands about deployments."""

from collections.abc import Iterable
from typing import Any

from weightline.cli.options import (
    ClusterOption,
    Flag,
    JsonOption,
    LabelOption,
    ParamOption,
    parse_pairs,
    split_commas,
)
from weightline.cli.output import format_counts, print_json, print_table
from weightline.cli.starts import print_starts
from weightline.client import Client
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import DeploymentView, Page


def scale(
    name: str,
    /,
    *,
    version: str | None = None,
    replicas: int | None = None,
    gpus: int | None = None,
    runtime: str | None = None,
    param: ParamOption = None,
    label: LabelOption = None,
    max_surge: int | None = None,
    max_unavailable: int | None = None,
    drain_seconds: float | None = None,
    delete: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Keep a number of replicas running, or roll them to another version.

    What is not given stays as it is, other params and labels included. `--param NAME-` and `--label NAME-`
    remove one.

    Args:
        name: The deployment. A new one needs --version and --replicas.
        version: NAME:TAG.
        replicas: How many.
        gpus: GPUs for each replica. Default: the version's.
        runtime: A runtime from the agents' configuration. Default: each machine's.
        max_surge: Replicas above the count during a roll. Default: a quarter of it.
        max_unavailable: Replicas below the count during a roll. Default: 0.
        drain_seconds: How long a replica is `stopping` before it gets SIGTERM. Default: 5.
        delete: Remove the deployment and stop its replicas.
    """
    client = Client.from_file(cluster)
    if delete:
        return print_starts(client.delete_deployment(name), json)
    given = {
        "version": version,
        "replicas": replicas,
        "gpus": gpus,
        "runtime": runtime,
        "max_surge": max_surge,
        "max_unavailable": max_unavailable,
        "drain_s": drain_seconds,
    }
    changes: dict[str, Any] = {field: value for field, value in given.items() if value is not None}
    present = _present_settings(client, name, [*given, "params", "labels"], version)
    settings = present | changes
    # Params that come with another runtime are all that it gets.
    fresh = param and runtime not in (None, present.get("runtime"))
    settings["params"] = _edited("--param", {} if fresh else present.get("params", {}), param or [])
    settings["labels"] = _edited("--label", present.get("labels", {}), split_commas(label))
    if "version" not in settings or "replicas" not in settings:
        raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"{name} is new, so give --version and --replicas")
    deployment = client.scale(name, **settings)
    return print_json(deployment) if json else _table([deployment])


def deployments(
    name: str | None = None, /, *, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """List deployments, or show one."""
    client = Client.from_file(cluster)
    found = list(client.deployments()) if name is None else [client.get_deployment(name)]
    if json:
        print_json(Page(found) if name is None else found[0])
    else:
        _table(found)


def _edited(option: str, present: dict[str, str], words: list[str]) -> dict[str, str]:
    removals = [word for word in words if word.endswith("-") and "=" not in word]
    kept = {name: value for name, value in present.items() if f"{name}-" not in removals}
    return kept | parse_pairs(option, (word for word in words if word not in removals))


def _present_settings(
    client: Client, name: str, fields: Iterable[str], version: str | None
) -> dict[str, Any]:
    """Changing the count must not drop a runtime or params, and so roll every replica to the defaults."""
    try:
        present = client.get_deployment(name)
    except WeightlineError as error:
        if error.reason.code is Code.UNKNOWN_DEPLOYMENT:
            return {}
        raise
    settings = {field: getattr(present, field) for field in fields}
    if version not in (None, present.version) and present.gpus == client.get_version(present.version).gpus:
        # It was the old version's default, so the new version's default applies.
        settings["gpus"] = None
    return settings


def _table(found: Iterable[DeploymentView]) -> None:
    rows = (
        (
            each.name,
            each.version,
            f"{each.up_to_date}/{each.replicas}",
            format_counts(each.counts),
            each.reason and f"{each.reason.code}: {each.reason.message}",
        )
        for each in found
    )
    print_table(("NAME", "VERSION", "UP-TO-DATE", "REPLICAS", "DETAIL"), rows)
