"""Calls for the Kubernetes gate controller."""

import random
from collections.abc import Iterable

from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.policy.scheduler.pods import is_steered
from weightline.records import pods
from weightline.records.commands import AllowVersions, DescribeNodes, Outcome, SteerPods
from weightline.records.limits import MAX_GPUS
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence
from weightline.records.starts import Start

SAMPLED_HOLDERS = 96

routes = Routes()


@routes("GET /v1/kubernetes", "read", Lane.LIST)
async def read_kubernetes(api: Api) -> pods.KubernetesView:
    """Read what the catalog knows of the Kubernetes cluster."""
    await api.catch_up()
    state, presence = api.state, api.core.telemetry.presence
    nodes = {name: machine.node for name, machine in state.machines.items() if machine.spec.kubernetes}
    starts = state.start_of_pod
    return pods.KubernetesView(
        allowed=state.pod_access.allowed,
        nodes=nodes,
        silent=tuple(name for name in nodes if presence(name) is Presence.SILENT),
        unclaimed=tuple(uid for uid, start in starts.items() if is_steered(start)),
        damaged=tuple(
            start.owner
            for start in starts.values()
            if start.reason and start.reason.cause == pods.COPY_DAMAGED and start.owner
        ),
        groups={name: group.digest for name, group in state.pod_groups.items()},
    )


@routes("PUT /v1/kubernetes/access", "admin", Lane.WRITE)
async def allow_versions(api: Api, body: pods.AccessBody, key: str | None) -> pods.AccessBody:
    """Say which versions each namespace may mount. Pods that have mounted theirs keep them."""
    await _submit(api, AllowVersions(pods.PodAccess(body.allowed)), key)
    return body


@routes("PATCH /v1/kubernetes/nodes", "admin", Lane.WRITE)
async def describe_nodes(api: Api, body: pods.NodesBody, key: str | None) -> pods.Described:
    """Say how many GPUs these machines have for Pods, and which groups of Pods they suit."""
    _check_gpus(node.gpus for node in body.nodes.values())
    await _submit(api, DescribeNodes(body.nodes, body.groups, body.dropped), key)
    machines = filter(None, map(api.state.machines.get, body.nodes))
    return pods.Described(tuple(machine.name for machine in machines if machine.spec.kubernetes))


@routes("POST /v1/kubernetes/pods", "admin", Lane.WRITE)
async def steer_pods(api: Api, body: pods.SteerBody, key: str | None) -> pods.PodStarts:
    """Give each gated Pod a start, unless it has one, and cancel the unclaimed starts of `released`."""
    _check_gpus(pod.spec.gpus or 0 for pod in body.pods)
    return _answer(api, (await _submit(api, SteerPods(body.pods, body.released), key)).starts)


@routes("POST /v1/kubernetes/lookups", "admin", Lane.LIST)
async def look_up_pods(api: Api, body: pods.PodLookupBody) -> pods.PodStarts:
    """Read Pods' starts by id, and live ones by the Pod's UID. Unknown ones are left out."""
    await api.catch_up()
    starts = await api.read_starts(body.ids)
    return _answer(api, [*starts, *filter(None, map(api.state.start_of_pod.get, body.uids))])


async def _submit(api: Api, command: AllowVersions | DescribeNodes | SteerPods, key: str | None) -> Outcome:
    await api.require_upgrade("Kubernetes")
    return await api.core.submit(command, key)


def _check_gpus(counts: Iterable[int]) -> None:
    if not all(0 <= count <= MAX_GPUS for count in counts):
        raise WeightlineError(Code.BAD_REQUEST, f"`gpus` must be from 0 to {MAX_GPUS}")


def _answer(api: Api, starts: Iterable[Start]) -> pods.PodStarts:
    views = {start.owner.uid: api.render.start(start) for start in starts if start.owner}
    holders = {}
    for version in {view.version for view in views.values()}:
        machines = list(api.state.holders.get(version, ()))
        holders[version] = tuple(random.sample(machines, min(len(machines), SAMPLED_HOLDERS)))
    return pods.PodStarts(views, holders)
