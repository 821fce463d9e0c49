"""Commands about deployments."""

import sys
import time
from typing import Annotated, Any, Literal

from cyclopts import Parameter

from weightline.cli.options import (
    ClusterOption,
    Flag,
    JsonOption,
    LabelOption,
    ParamOption,
    WithOption,
    parse_duration,
    parse_pairs,
    split_commas,
)
from weightline.cli.output import format_counts, format_seconds, print_json, print_table
from weightline.cli.starts import print_starts
from weightline.cli.usage import UsageError
from weightline.cli.waiting import require_exited, say_reasons, wait_aloud
from weightline.client import Client
from weightline.records.views import DeploymentView, Page, ReleaseView


def scale(
    name: str,
    /,
    *,
    version: str | None = None,
    replicas: Annotated[int | None, Parameter(name=["--replicas", "-n"])] = None,
    gpus: int | None = None,
    machines: int | None = None,
    same: Literal["rack", "none"] | None = None,
    priority: int | None = None,
    preemptible: Annotated[bool | None, Parameter(negative="--no-preemptible")] = None,
    runtime: str | None = None,
    param: ParamOption = None,
    label: LabelOption = None,
    with_: WithOption = None,
    max_surge: int | None = None,
    max_unavailable: int | None = None,
    drain_seconds: float | None = None,
    min_ready: str | None = None,
    canary: int | None = None,
    standby: int | None = None,
    reload: Flag = False,
    restart: Flag = False,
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
        gpus: GPUs on each machine of a replica. Default: the version's.
        machines: How many machines each replica spans. Default: the version's.
        same: What all machines of one replica must share.
        priority: A higher number goes first, and may stop preemptible starts of a lower one. Default: 0.
        preemptible: Give way to any start of a higher priority.
        runtime: A runtime from the agents' configuration. Default: each machine's.
        max_surge: Replicas above the count during a roll. Default: a quarter of it.
        max_unavailable: Replicas below the count during a roll. Default: 0.
        drain_seconds: How long a replica gets no new traffic before its SIGTERM or reload. Default: 5.
        min_ready: How long a new replica must serve before an old one goes, such as 90s or 5m. Default: 0.
        canary: Move only this many replicas to the release, until `promote` or `rollback`.
        standby: Keep up to this many further replicas ready on idle GPUs. Default: 0.
        reload: Keep the servers, and give each the version through its runtime's `on_load`.
        restart: Replace every replica, within the limits of a roll, so that all run the runtime as it now is.
        delete: Remove the deployment and stop its replicas.
        wait: Return once the count serves as specified and the other replicas have gone. Fail if it halts.
    """
    given = {
        "version": version,
        "replicas": replicas,
        "gpus": gpus,
        "machines": machines,
        "runtime": runtime,
        "max_surge": max_surge,
        "max_unavailable": max_unavailable,
        "drain_s": drain_seconds,
        "min_ready_s": None if min_ready is None else parse_duration("--min-ready", min_ready),
        "canary": canary,
        "standby": standby,
        "reload": reload or None,
        "restart": restart or None,
        "priority": priority,
        "preemptible": preemptible,
    }
    changes: dict[str, Any] = {field: value for field, value in given.items() if value is not None}
    if same:
        changes["same"] = None if same == "none" else same
    if param:
        changes["params"] = _edits("--param", param)
    if label:
        changes["labels"] = _edits("--label", split_commas(label))
    if with_:
        changes["with_versions"] = _edits("--with", split_commas(with_))
    if delete and changes:
        message = (
            "--delete takes no settings, since it removes the whole deployment; `rollback` ends a canary"
        )
        raise UsageError(message)
    client = Client.from_file(cluster)
    if not delete:
        return _show_change(client, client.update_deployment(name, create=True, **changes), wait, json)
    stopped = client.delete_deployment(name)
    if wait:
        stopped = wait_aloud(client, stopped)
    print_starts(stopped, json)
    return require_exited(client, stopped, deployment=name) if wait else None


def promote(
    name: str, /, *, wait: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Move a deployment's other replicas to its canary's release. The canary's servers stay.

    Args:
        name: The deployment.
        wait: Return once the roll is done. Fail if it halts.
    """
    client = Client.from_file(cluster)
    _show_change(client, client.promote(name), wait, json)


def rollback(
    name: str, /, *, wait: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Roll a deployment back to the latest earlier release that served.

    Args:
        name: The deployment.
        wait: Return once the roll is done. Fail if it halts.
    """
    client = Client.from_file(cluster)
    _show_change(client, client.rollback(name), wait, json)


def share_cache(name: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Publish a replica's compile cache, and give it to the deployment's later replicas. None restarts.

    Args:
        name: The deployment.
    """
    shared = Client.from_file(cluster).share_cache(name)
    if json:
        return print_json(shared)
    return print(f"Later replicas of {name} on {shared.version} begin with {shared.shared_cache}.")


def releases(name: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List a deployment's recent releases, newest first.

    Args:
        name: The deployment.
    """
    found = Client.from_file(cluster).releases(name)
    if json:
        return print_json(Page(found))
    now = time.time()
    rows = (
        (
            each.version,
            "current"
            if each.current
            else "previous"
            if each.previous
            else "retired"
            if each.retired
            else None,
            each.set_at and f"{format_seconds(max(0, now - each.set_at))} ago",
            "yes" if each.served else "no",
            each.serving,
            _settings(each),
        )
        for each in found
    )
    return print_table(("VERSION", "ROLE", "SET", "SERVED", "SERVING", "SETTINGS"), rows, found)


def _settings(release: ReleaseView) -> str:
    """The rest of a release, in the words of `scale`."""
    words = [f"--gpus {release.gpus}", *([f"--runtime {release.runtime}"] if release.runtime else [])]
    words += [f"--machines {release.machines}"] * (release.machines > 1)
    words += [f"--same {release.same}"] * bool(release.same)
    for option, pairs in (
        ("param", release.params),
        ("label", release.labels),
        ("with", release.with_versions),
    ):
        words += (f"--{option} {name}={value}" for name, value in pairs.items())
    return " ".join(words)


def _show_change(client: Client, deployment: DeploymentView, wait: bool, json: bool) -> None:
    if wait:
        counts, say = {deployment.replicas}, say_reasons()

        def note(latest: DeploymentView) -> None:
            counts.add(latest.replicas)
            say(latest)

        deployment = client.wait_for_deployment(deployment, on_poll=note)
        why = "on silent machines, or with processes that will not end"
        if counts != {deployment.replicas}:
            why = "that may still be draining, since the count was changed meanwhile"
        if left := sum(deployment.counts.values()) - deployment.replicas:
            print(
                f"Not waited for: {left} more {why}. "
                f"They get no traffic; see `weightline starts --deployment {deployment.name}`.",
                file=sys.stderr,
            )
    return print_json(deployment) if json else _table([deployment])


def deployments(
    name: str | None = None, /, *, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """List deployments, or show one.

    Args:
        name: Only this deployment.
    """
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


def _table(found: list[DeploymentView]) -> None:
    rows = (
        (
            each.name,
            each.version,
            f"{each.up_to_date}/{each.replicas}",
            format_counts(each.counts),
            _detail(each),
        )
        for each in found
    )
    print_table(("NAME", "VERSION", "UP-TO-DATE", "REPLICAS", "DETAIL"), rows, found)


def _detail(deployment: DeploymentView) -> str:
    reason, serving = deployment.reason, deployment.serving_version
    notes = (
        deployment.machines > 1 and f"{deployment.machines} machines each",
        deployment.priority and f"priority {deployment.priority}",
        deployment.preemptible and "preemptible",
        deployment.canary and f"canary of {deployment.canary}",
        deployment.reloading and f"{deployment.reloading} reloading",
        deployment.standby and f"{deployment.standing_by}/{deployment.standby} standing by",
        deployment.standby_reason and f"no more standbys: {deployment.standby_reason.message}",
        deployment.activations and f"{deployment.activations} activated, saving {deployment.saved_s:.0f} s",
        deployment.serving and serving != deployment.version and f"serving {serving}",
        reason and f"{reason.code}: {reason.message}",
    )
    return "; ".join(str(note) for note in notes if note)
