"""Calls about machines, and the cluster as a whole."""

import asyncio
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.filters import with_notice
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.refusals import final_under, partly_done, refuse_if_used, using_up
from weightline.controller.api.render import LIVE_STATES
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.origin.layout import new_id
from weightline.policy.scheduler.machines import check_gpus, check_idle, is_only_enrolled
from weightline.records import views
from weightline.records.commands import DeclareDead, DrainBy, ForgetMachines, SetDuty
from weightline.records.deadlines import Deadline
from weightline.records.levels import GPU_CORDONS_LEVEL, require_format
from weightline.records.machines import Duty, Machine
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import MachinesBody, MachineState, MachineView, Page

DIAGNOSE_AFTER_S = 2.0
SLICE = 100

routes = Routes()


class MachinesQuery(PageQuery):
    state: MachineState | None = None
    rack: str | None = None


@routes("GET /v1/machines", "read", Lane.LIST)
async def list_machines(api: Api, query: MachinesQuery) -> Page[MachineView]:
    """List machines by name."""
    after = query.after
    await api.catch_up()
    await api.core.await_fleet()
    names: Iterable[str] = api.names.after(Machine, after)
    if query.state and query.state is not MachineState.READY:
        names = sorted(name for name in (await api.tally()).machines[query.state] if name > after)
    machines = _rendered(api, names, query)
    page = await api.pacer.page(machines, query.limit, lambda machine: machine.name)
    return with_notice(api, page, rack=query.rack)


@routes("GET /v1/machines/{name}", "read", Lane.READ)
async def get_machine(api: Api, name: str) -> MachineView:
    """Read a machine."""
    await api.catch_up()
    await api.core.await_fleet(name)
    return api.render.machine(api.machine(name))


@routes("POST /v1/fleet/cordon", "admin", Lane.WRITE)
async def cordon(api: Api, body: views.CordonBody, key: str | None) -> Page[MachineView]:
    """Give these machines, or only some of their GPUs, no new starts."""
    return await _set_duty(api, body, Duty.CORDONED, key)


@routes("POST /v1/fleet/uncordon", "admin", Lane.WRITE)
async def uncordon(api: Api, body: views.CordonBody, key: str | None) -> Page[MachineView]:
    """Put cordoned, draining or set-aside machines back to work, or only some of their GPUs.

    A GPU's own cordon ends only when `gpus` names it.
    """
    return await _set_duty(api, body, Duty.ACTIVE, key)


async def _set_duty(api: Api, body: views.CordonBody, duty: Duty, key: str | None) -> Page[MachineView]:
    if body.gpus:
        await api.catch_up()
        require_format(api.core.catalog.format, GPU_CORDONS_LEVEL, "`gpus`")
    return await _change(api, SetDuty(body.machines, duty, gpus=body.gpus or ()), key)


@routes("POST /v1/fleet/drain", "admin", Lane.WRITE)
async def drain(api: Api, body: views.DrainBody, key: str | None) -> Page[MachineView]:
    """Empty these machines, replacing deployments' replicas first.

    With `within_s`, the servers that agents launched have gone by then, even if nothing has replaced them.
    """
    if body.within_s is None:
        return await _change(api, SetDuty(body.machines, Duty.DRAINING), key)
    deadline = Deadline(new_id(), api.core.now() + body.within_s, body.within_s)
    return await _change(api, DrainBy(body.machines, deadline), key)


@routes("POST /v1/fleet/declare-dead", "admin", Lane.WRITE)
async def declare_dead(api: Api, body: MachinesBody, key: str | None) -> Page[MachineView]:
    """Give up on these machines now. Their placed starts become `lost`."""
    return await _change(api, DeclareDead(body.machines), key)


@routes("POST /v1/fleet/forget", "admin", Lane.WRITE)
async def forget(api: Api, body: MachinesBody, key: str | None) -> Page[MachineView]:
    """Remove machines that have no live starts, and revoke their credentials."""
    await api.catch_up()

    async def drain_first(names: tuple[str, ...]) -> None:
        await refuse_if_used(api, key)
        # With an unknown machine among them, nothing may change.
        for name in {*body.machines} - api.state.enrolments.keys():
            api.machine(name)
        await api.core.submit(SetDuty(names, Duty.DRAINING), key and f"{key}/{new_id()}", unless_used=key)

    relying_on: tuple[str, ...] = ()
    async with final_under(api, key, "forget", body):
        check_idle(api.state, body.machines)
        relying_on = await api.core.departures.confirm(body.machines, drain_first)
    return await _change(api, ForgetMachines(body.machines, relying_on), key)


@routes("POST /v1/fleet/confirm-copies", "admin", Lane.WRITE)
async def confirm_copies(api: Api, body: MachinesBody) -> Page[MachineView]:
    """Succeed only if the origin, or a machine that stays, has every version that these machines hold."""
    await api.catch_up()
    names = [api.machine(name).name for name in dict.fromkeys(body.machines)]
    await api.core.departures.confirm(names)
    return Page(await api.pacer.collect(_rendered(api, names)))


@routes("GET /v1/cluster", "read", Lane.READ)
async def get_cluster(api: Api, viewer: Viewer = WHOLE_FLEET) -> views.ClusterView:
    """Name the leader and the state of each controller. A 503 says whom this controller is waiting for."""
    core = api.core
    try:
        async with asyncio.timeout(DIAGNOSE_AFTER_S):
            await api.catch_up()
    except (TimeoutError, WeightlineError):
        seen = ", ".join(f"{name} {state}" for name, state in core.controllers().items())
        notices = filter(viewer.may_read, core.notices())
        message = "; ".join([f"{core.config.name} cannot reach a catalog majority: {seen}", *notices])
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message) from None
    urls = {member.name: member.api for member in core.catalog.members}
    controllers = tuple(
        views.ControllerView(name, state, urls.get(name, "")) for name, state in core.controllers().items()
    )
    return views.ClusterView(core.leader(), controllers, tuple(filter(viewer.may_read, core.notices())))


@routes("GET /v1/status", "read", Lane.LIST)
async def get_status(api: Api, viewer: Viewer = WHOLE_FLEET) -> views.StatusView:
    """Sum up the cluster."""
    cluster = await get_cluster(api, viewer)
    await api.live_indexed.wait()
    await api.core.await_fleet()
    risks = () if viewer.team else tuple(api.core.store_risks.found())
    return replace(await sum_up(api, cluster, viewer), risks=risks)


async def sum_up(api: Api, cluster: views.ClusterView, viewer: Viewer = WHOLE_FLEET) -> views.StatusView:
    tally = await api.tally()
    return views.StatusView(
        leader=cluster.leader,
        controllers=cluster.controllers,
        notices=cluster.notices,
        machines={state.value: len(tally.machines[state]) for state in MachineState},
        starts={state.value: api.starts.count(state, *viewer.terms) for state in LIVE_STATES},
        gpus=tally.totals["gpus"],
        free_gpus=tally.totals["free_gpus"],
        disk_bytes=tally.totals["disk_bytes"],
        used_bytes=tally.totals["used_bytes"],
        versions=sum(map(viewer.may_use, api.state.versions)) if viewer.team else len(api.state.versions),
        copies=tally.totals["copies"],
        deployments=sum(map(viewer.owns, api.state.deployments)),
        backup_age_s=api.core.backups.age_s,
        cordoned_gpus=tally.totals["cordoned_gpus"],
        set_aside_gpus=tally.totals["set_aside_gpus"],
        failed_stores=tally.totals["failed_stores"],
    )


async def _change(
    api: Api, command: SetDuty | DrainBy | DeclareDead | ForgetMachines, key: str | None
) -> Page[MachineView]:
    if isinstance(command, ForgetMachines) or len(command.machines) <= SLICE:
        await api.core.submit(command, key)
    else:
        await _submit_in_slices(api, command, key)
    if isinstance(command, ForgetMachines):
        await api.core.recovery.secure()
    elif not isinstance(command, SetDuty):
        await api.core.recovery.try_to_secure()
    return Page(await api.pacer.collect(_rendered(api, dict.fromkeys(command.machines))))


async def _submit_in_slices(api: Api, command: SetDuty | DrainBy | DeclareDead, key: str | None) -> None:
    """Submits a command for a few machines at a time.

    Each machine's starts change with it, which for a whole fleet would hold the leader up for seconds.
    """
    await api.catch_up()
    async with (
        using_up(api, key),
        final_under(api, _key_of_slice(key, 0), type(command).__name__, command.machines),
    ):
        for name in command.machines:
            if isinstance(command, SetDuty) and command.gpus:
                check_gpus(api.machine(name), command.gpus)
            elif not (isinstance(command, DeclareDead) and is_only_enrolled(api.state, name)):
                api.machine(name)
    # This changes nothing, but keeps a smaller call from having the same key.
    await api.core.submit(replace(command, machines=()), key)
    for first in range(0, len(command.machines), SLICE):
        part = replace(command, machines=command.machines[first : first + SLICE])
        try:
            await api.core.submit(part, _key_of_slice(key, first))
        except WeightlineError as error:
            if not first:
                raise
            raise partly_done(f"only the first {first} machines are known to be changed", error) from None


def _key_of_slice(key: str | None, first: int) -> str | None:
    """The same in every release, since copies of one call may reach controllers of two."""
    return f"{key}/{first}" if key else None


def _rendered(
    api: Api, names: Iterable[str], query: MachinesQuery | None = None
) -> Iterator[MachineView | None]:
    rack, state = (query.rack, query.state) if query else (None, None)
    for name in names:
        machine = api.state.machines.get(name)
        if (
            machine
            and not (query and api.render.is_joining(machine))
            and rack in (None, machine.spec.rack)
            and (state is None or state is api.render.machine_state(machine))
        ):
            yield api.render.machine(machine)
        else:
            yield None
