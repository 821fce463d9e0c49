"""Calls for the Kubernetes gate controller."""

import asyncio
import random
from collections.abc import Iterable

from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.refusals import final_under, refuse_if_used
from weightline.controller.api.routes import Lane, Routes
from weightline.net.channel import split_address
from weightline.net.pki.authority import credential_of, read_signing_request
from weightline.policy.scheduler.pods import is_steered
from weightline.records import pods
from weightline.records.commands import (
    AllowVersions,
    DeclareDead,
    DescribeNodes,
    EnrolMachine,
    ForgetMachines,
    SteerPods,
)
from weightline.records.limits import MAX_GPUS
from weightline.records.machines import Duty
from weightline.records.names import check_name, copy_name, version_of
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Presence
from weightline.records.starts import Start
from weightline.sites.names import BATCH_WAIT_S

SAMPLED_HOLDERS = 96

routes = Routes()


@routes("GET /v1/kubernetes", "read", Lane.LIST)
async def read_kubernetes(api: Api) -> pods.KubernetesView:
    """Read what the catalog knows of the Kubernetes cluster."""
    return await read_for_gate(api)


@routes("GET /v1/kubernetes/state", "gate", Lane.LIST)
async def read_for_gate(api: Api) -> pods.KubernetesView:
    """The same, for the gate controller's token, which can read nothing else."""
    await api.catch_up()
    state, presence = api.state, api.core.telemetry.presence
    nodes = {name: machine.node for name, machine in state.machines.items() if machine.spec.kubernetes}
    starts, confirmed = state.start_of_pod, state.pod_access.is_confirmed(api.core.catalog.generation)
    damaged = {
        start.owner: tuple(each for each in start.spec.versions if start.machine not in state.holders[each])
        for start in starts.values()
        if start.reason and start.reason.cause == pods.COPY_DAMAGED and start.owner
    }
    heard = (name for name in nodes if presence(name) is not Presence.SILENT)
    reports = list(filter(None, map(api.core.telemetry.reports.get, heard)))
    silent = tuple(name for name in nodes if presence(name) is Presence.SILENT)
    failed = tuple(filter(state.store_failure, nodes))
    off = (
        name for name in nodes if state.machines[name].duty is not Duty.ACTIVE or state.machines[name].dead
    )
    return pods.KubernetesView(
        allowed=state.pod_access.allowed if confirmed else {},
        nodes=nodes,
        silent=silent,
        unclaimed=tuple(uid for uid, start in starts.items() if is_steered(start)),
        damaged=tuple(damaged),
        groups={name: group.digest for name, group in state.pod_groups.items()},
        unregistered=tuple(name for name in state.unforgotten if _is_unregistered(api, name)),
        confirmed=confirmed,
        unsound={owner.uid: versions for owner, versions in damaged.items()},
        roomless={uid: report.machine for report in reports for uid in report.roomless},
        damaged_on={owner.uid: starts[owner.uid].machine for owner in damaged},
        awaiting_repair={uid: report.machine for report in reports for uid in report.awaiting_repair},
        with_gpus=tuple(uid for uid, s in starts.items() if s.spec.charged_gpus and not is_steered(s)),
        wrong_bytes={report.machine: report.wrong_bytes for report in reports if report.wrong_bytes},
        needs=state.pod_needs,
        cordoned=tuple(sorted({*off, *failed})),
        failed_stores=failed,
        awaited_at={
            name: split_address(state.machines[name].spec.peer_address)[0]
            for name in silent
            if not state.machines[name].dead
        },
    )


@routes("PUT /v1/kubernetes/access", "gate", Lane.WRITE)
async def allow_versions(api: Api, body: pods.AccessBody, key: str | None) -> pods.AccessBody:
    """Say which versions each namespace may mount. Pods that have mounted theirs keep them."""
    await api.core.submit(AllowVersions(pods.PodAccess(body.allowed)), key)
    return body


@routes("PATCH /v1/kubernetes/nodes", "gate", Lane.WRITE)
async def describe_nodes(api: Api, body: pods.NodesBody, key: str | None) -> pods.Described:
    """Say how many GPUs these machines have for Pods, which groups they suit, and what versions Pods name."""
    _check_gpus(count for node in body.nodes.values() for count in (node.gpus, node.gpu_shares))
    await api.core.submit(DescribeNodes(body.nodes, body.groups, body.dropped, body.needs), key)
    machines = filter(None, map(api.state.machines.get, body.nodes))
    return pods.Described(tuple(machine.name for machine in machines if machine.spec.kubernetes))


@routes("PUT /v1/kubernetes/nodes/{name}/key", "gate", Lane.WRITE)
async def enrol_node(api: Api, name: str, body: pods.KeyBody, key: str | None) -> pods.KeyBody:
    """Let a key enrol under a free name, as a machine that serves Pods and takes no other starts."""
    check_name("machine", name)
    # The caller does not choose the credential, or it could enrol another machine's and then revoke it.
    asked_name, public_key = read_signing_request(body.signing_request)
    if asked_name != name:
        raise WeightlineError(Code.BAD_REQUEST, f"`signing_request` is not for the name {name}")
    await api.catch_up()
    api.core.recovery.check_enrolment(name, credential := credential_of(name, public_key))
    await api.core.submit(EnrolMachine(name, credential, for_pods=True), key)
    return body


@routes("DELETE /v1/kubernetes/nodes/{name}", "gate", Lane.WRITE)
async def forget_node(api: Api, name: str, key: str | None) -> pods.Described:
    """Give up on a node that is silent or whose Node is deleted, revoke its key and free its name."""
    await api.catch_up()
    async with final_under(api, key, "forget node", name):
        if not _is_unregistered(api, name):
            if not (machine := api.machine(name)).spec.kubernetes:
                raise WeightlineError(Code.FORBIDDEN, f"machine {name} is not a Kubernetes node")
            deleted = machine.node is not None and machine.node.deleted
            if not deleted and api.core.telemetry.presence(name) is not Presence.SILENT:
                raise WeightlineError(Code.CONFLICT, f"machine {name} still answers")
            await refuse_if_used(api, key)
            await api.core.submit(DeclareDead((name,)), key and f"{key}/dead", unless_used=key)
    await api.core.submit(ForgetMachines((name,)), key)
    await api.core.recovery.secure()
    return pods.Described((name,))


@routes("POST /v1/kubernetes/pods", "gate", Lane.WRITE)
async def steer_pods(api: Api, body: pods.SteerBody, key: str | None) -> pods.PodStarts:
    """Give each gated Pod a start, unless it has one, and cancel the unclaimed starts of `released`."""
    _check_gpus(pod.spec.gpus or 0 for pod in body.pods)
    undecided = await _find_undecided(api, body.pods)
    command = SteerPods(tuple(pod for pod in body.pods if pod.owner.uid not in undecided), body.released)
    return replace(_answer(api, (await api.core.submit(command, key)).starts), undecided=undecided)


@routes("POST /v1/kubernetes/lookups", "gate", Lane.LIST)
async def look_up_pods(api: Api, body: pods.PodLookupBody) -> pods.PodStarts:
    """Read Pods' starts by id, and live ones by the Pod's UID. Unknown ones are left out."""
    await api.catch_up()
    starts = await api.read_starts(body.ids)
    return _answer(api, [*starts, *filter(None, map(api.state.start_of_pod.get, body.uids))])


async def _find_undecided(api: Api, requests: Iterable[pods.PodRequest]) -> dict[str, Reason]:
    """The Pods whose versions may be saved in another site. The leader would call those unknown."""
    refusal = api.state.pod_access.refusal
    missing = [
        (pod.owner.uid, version)
        for pod in requests
        for version in map(version_of, pod.spec.versions)
        if version not in api.state.versions and not refusal(pod.owner.namespace, pod.spec.versions)
    ]
    versions = list({version for _, version in missing})
    doubts = dict(zip(versions, await asyncio.gather(*(_doubt(api, each) for each in versions)), strict=True))
    return {uid: doubt for uid, version in missing if (doubt := doubts[version])}


async def _doubt(api: Api, version: str) -> Reason | None:
    try:
        async with asyncio.timeout(BATCH_WAIT_S if api.core.names.are_shared else None):
            await api.core.names.make_known([version])
    except WeightlineError as error:
        return error.reason
    except TimeoutError:
        message = f"{version} is new to this site, which waits for the origin or another site to tell of it"
        return Reason(Code.ORIGIN_UNAVAILABLE, message)
    return None


def _is_unregistered(api: Api, name: str) -> bool:
    enrolment = api.state.enrolments.get(name)
    return bool(enrolment and enrolment.for_pods and enrolment.credential) and name not in api.state.machines


def _check_gpus(counts: Iterable[int]) -> None:
    if not all(0 <= count <= MAX_GPUS for count in counts):
        raise WeightlineError(Code.BAD_REQUEST, f"`gpus` must be from 0 to {MAX_GPUS}")


def _answer(api: Api, starts: Iterable[Start]) -> pods.PodStarts:
    of_pod = {start.owner.uid: start for start in starts if start.owner}
    views = {uid: api.render.start(start) for uid, start in of_pod.items()}
    lacking = {
        uid: tuple(each for each in start.spec.versions if start.machine not in api.state.sources(each))
        for uid, start in of_pod.items()
        if start.machine
    }
    holders = {}
    for version in {copy_name(view.version, view.part) for view in views.values()}:
        machines = list(api.state.sources(version))
        holders[version] = tuple(random.sample(machines, min(len(machines), SAMPLED_HOLDERS)))
    return pods.PodStarts(views, holders, lacking)
