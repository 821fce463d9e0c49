"""Commands about deployments."""

import sys
from collections.abc import Callable, Iterable
from typing import Any

from weightline.cli.options import (
    ClusterOption,
    Flag,
    JsonOption,
    LabelOption,
    ParamOption,
    WithOption,
    parse_pairs,
    split_commas,
)
from weightline.cli.output import format_counts, print_json, print_table
from weightline.cli.starts import print_starts
from weightline.client import Client
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES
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
    with_: WithOption = None,
    max_surge: int | None = None,
    max_unavailable: int | None = None,
    drain_seconds: float | None = None,
    delete: Flag = False,
    wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Keep a number of replicas running, or roll them to another version.

    What is not given stays as it is, other params, labels and further versions included. `--param NAME-`,
    `--label NAME-` and `--with NAME-` remove one.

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
        wait: Return once the count serves as specified and the other replicas have gone. Fail if it halts.
    """
    client = Client.from_file(cluster)
    if delete:
        stopped = client.delete_deployment(name)
        if wait:
            with client.tracker() as tracker:
                stopped = tracker.wait(stopped, until=ENDED_STATES)
        return print_starts(stopped, json)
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
    if param:
        changes["params"] = _edits("--param", param)
    if label:
        changes["labels"] = _edits("--label", split_commas(label))
    if with_:
        changes["with_versions"] = _edits("--with", split_commas(with_))
    try:
        deployment = client.update_deployment(name, create=True, **changes)
    except WeightlineError as error:
        if error.reason.code is not Code.METHOD_NOT_ALLOWED:
            raise
        # Merging the change here and sending the whole could undo a release that somebody set meanwhile.
        message = "no controller that answers can change a part of a deployment; upgrade a controller first"
        raise WeightlineError(Code.CONFLICT, message, "upgrade_unfinished") from None
    if wait:
        deployment = client.wait_for_deployment(deployment, on_poll=_say_reason())
        if left := sum(deployment.counts.values()) - deployment.replicas:
            print(
                f"Not waited for: {left} more on silent machines, or with processes that will not end. "
                f"They get no traffic; see `weightline starts --deployment {name}`.",
                file=sys.stderr,
            )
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


def _edits(option: str, words: list[str]) -> dict[str, str | None]:
    removals = [word for word in words if word.endswith("-") and "=" not in word]
    settings = parse_pairs(option, (word for word in words if word not in removals))
    return {**{word[:-1]: None for word in removals}, **settings}


def _say_reason() -> Callable[[DeploymentView], None]:
    """Says why a deployment waits, once for each reason."""
    said = set()

    def say(deployment: DeploymentView) -> None:
        if deployment.reason and not deployment.halted and deployment.reason not in said:
            said.add(deployment.reason)
            print(f"waiting: {deployment.reason.message}", file=sys.stderr)

    return say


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
