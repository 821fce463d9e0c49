"""Single faults of the controllers, played on the simulated cluster. Each scene asserts what must hold."""

import asyncio
import os
import sys
import traceback
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import cache, partial

from msgspec.structs import replace

from tests.support.simulation.network import NetworkLoop
from tests.support.simulation.nodes import DEAD_AFTER_S, GPUS, MEMBERS, Controller, Machine
from tests.support.simulation.world import MACHINES, MANIFESTS, World
from weightline.controller.api import endpoints
from weightline.controller.api.context import Api
from weightline.controller.api.endpoints import EndpointsQuery, list_endpoints
from weightline.controller.api.fleet import MachinesQuery, list_machines
from weightline.controller.api.render import Renderer
from weightline.controller.core import Core
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Report
from weightline.records.starts import StartSpec, State
from weightline.records.views import MachineState

SCENES: dict[str, Callable[["Stage"], Awaitable[None]]] = {}
SPEC = StartSpec(MANIFESTS[-1].version)


def scene(play: Callable[["Stage"], Awaitable[None]]) -> None:
    SCENES[play.__name__] = play


class Stage(World):
    """A cluster that is well, with a server on each machine."""

    async def set_up(self) -> None:
        self.consensus.is_flaky = False
        self.state = self.referee.state
        self.controllers = [Controller(member.name, self.rng, self.consensus) for member in MEMBERS]
        self.machines = [Machine(f"m{index}", self.rng, self.referee) for index in range(MACHINES)]
        await self._insist(commands.SaveVersion(MANIFESTS[-1], gpus=1))
        await self._until("all machines join", lambda: len(self.state.inventories) == MACHINES)
        await asyncio.sleep(1)
        await self._insist(commands.CreateStarts("all", StartSpec(SPEC.version, GPUS), MACHINES))
        await self._until("all run", lambda: len(self.healthy()) == MACHINES)
        await asyncio.sleep(10)

    def healthy(self) -> list[str]:
        return [s.name for s in self.state.starts.values() if s.state is State.RUNNING and not s.reason]

    def cast(self) -> list[Controller]:
        """The leader, and then the followers."""
        return sorted(self.controllers, key=lambda each: each.name != self.consensus.fence.leader)

    def deafen(self, controller: Controller) -> None:
        """Only the catalog reaches it."""
        self.network.severed |= {(node.name, controller.name) for node in (*self.controllers, *self.machines)}

    async def watch(self, seconds: float, holds: Callable[[], bool], what: str) -> None:
        for _ in range(round(seconds * 20)):
            await asyncio.sleep(0.05)
            assert holds(), what

    async def ask(self, controller: Controller, call: Awaitable[object]) -> Code | None:
        async def refusal() -> Code | None:
            try:
                await call
            except WeightlineError as error:
                return error.reason.code
            return None

        return await controller.process.spawn(refusal())


@scene
async def a_deaf_follower_that_takes_the_lead_ends_no_start(stage: Stage) -> None:
    leader, deaf, other = stage.cast()
    stage.deafen(deaf)
    await asyncio.sleep(5 * DEAD_AFTER_S)
    for controller in (leader, other):
        stage.network.kill(controller.process, with_goodbye=True)
    await stage.watch(10 * DEAD_AFTER_S, lambda: len(stage.healthy()) == MACHINES, "a server was given up")
    assert stage.consensus.fence.leader == deaf.name
    other.boot()
    await stage.watch(10 * DEAD_AFTER_S, lambda: len(stage.healthy()) == MACHINES, "a server was given up")


@scene
async def a_follower_that_missed_one_controller_ends_no_start(stage: Stage) -> None:
    leader, one, other = stage.cast()
    stage.network.severed |= {(one.name, other.name), (other.name, one.name)}
    await asyncio.sleep(5 * DEAD_AFTER_S)
    assert f"{one.name} does not hear {other.name}" in str(leader.core._hearing.notices())
    leader.process.paused = True
    await stage._until("another leads", lambda: stage.consensus.fence.leader != leader.name)
    leader.process.resume()
    await stage.watch(5 * DEAD_AFTER_S, lambda: len(stage.healthy()) == MACHINES, "a server was given up")


@scene
async def a_deaf_follower_shows_what_is_committed_or_refuses(stage: Stage) -> None:
    _, deaf, _ = stage.cast()
    stage.deafen(deaf)
    await asyncio.sleep(15)
    render, starts = Renderer(deaf.core), deaf.core.catalog.state.starts.values()
    assert all(start.is_serving and not render.start(start).reason for start in starts)
    assert await stage.ask(deaf, deaf.core.await_fleet()) is Code.CATALOG_UNAVAILABLE
    stage.network.severed.clear()
    await asyncio.sleep(10)
    assert await stage.ask(deaf, deaf.core.await_fleet()) is None
    assert set(map(render.machine_state, stage.state.machines.values())) == {MachineState.READY}


@scene
async def a_machine_that_is_gone_stays_unrouted_and_dies_under_a_follower_that_was_deaf(stage: Stage) -> None:
    leader, one, other = stage.cast()
    stage.network.severed |= {(one.name, other.name), (other.name, one.name)}
    await asyncio.sleep(5)
    stage.network.kill(stage.machines[0].process, with_goodbye=True)
    await stage._until("it is unrouted", lambda: len(stage.healthy()) < MACHINES)
    leader.process.paused = True
    await stage._until("another leads", lambda: stage.consensus.fence.leader != leader.name)
    leader.process.resume()
    await stage.watch(3 * DEAD_AFTER_S, lambda: len(stage.healthy()) == MACHINES - 1, "it was offered again")
    assert stage.state.machines["m0"].dead


@scene
async def a_controller_that_wakes_revives_no_machine(stage: Stage) -> None:
    leader, *followers = stage.cast()
    frozen = max(followers, key=lambda each: each.core.agents())
    name = leader.core.telemetry.claimed_by(frozen.name)[0]
    machine = next(each for each in stage.machines if each.name == name)
    frozen.process.paused = machine.process.paused = True
    await stage._until("it is unrouted", lambda: len(stage.healthy()) < MACHINES)
    frozen.process.resume()
    await stage.watch(10, lambda: len(stage.healthy()) < MACHINES, "it was offered again")


@scene
async def a_report_that_arrives_after_its_machine_was_forgotten_is_not_kept(stage: Stage) -> None:
    _, follower, _ = stage.cast()
    await stage._insist(commands.StopStarts(tuple(stage.state.starts_on["m0"])))
    await stage._until("it stops", lambda: not stage.state.starts_on["m0"])
    stage.network.kill(stage.machines[0].process, with_goodbye=True)
    await asyncio.sleep(3)
    telemetry = follower.core.telemetry
    late = telemetry.reports["m0"]
    await stage._insist(commands.ForgetMachines(("m0",)))
    await stage._until("it is forgotten", lambda: "m0" not in telemetry.reports)
    telemetry.hear(late, follower.core.monotonic())
    await asyncio.sleep(15)
    assert telemetry.reports.keys() == stage.state.machines.keys()


@scene
async def a_forget_that_was_never_committed_holds_up_no_start(stage: Stage) -> None:
    leader, *followers = stage.cast()
    await stage._insist(commands.StopStarts(tuple(stage.state.starts_on["m0"])))
    await stage._until("it stops", lambda: not stage.state.starts_on["m0"])
    stage.network.kill(stage.machines[0].process, with_goodbye=True)
    await asyncio.sleep(3)
    catalog, commit = leader.core.catalog, leader.core.catalog.commit

    async def cut_first(expected, new, changes, timeout_s=1.0):
        if any(getattr(change, "name", "") == "m0" for change in changes):
            stage.network.severed.add((leader.name, "catalog"))
        return await commit(expected, new, changes, timeout_s)

    catalog.commit = cut_first
    await stage.ask(leader, leader.core.submit(commands.ForgetMachines(("m0",))))
    catalog.commit = commit
    stage.network.severed.clear()
    await asyncio.sleep(3)
    assert "m0" in stage.state.machines and stage.consensus.fence.leader != leader.name
    assert leader.core._leadership.scheduler.liveness.settled
    assert leader.core._leadership.scheduler.liveness.is_silent("m0")
    assert (
        await stage.ask(followers[0], followers[0].core.submit(commands.CreateStarts("k", SPEC, 1))) is None
    )


@scene
async def a_controller_that_starts_during_a_silence_gets_the_machines_report(stage: Stage) -> None:
    await stage._insist(commands.StopStarts(tuple(stage.state.starts)))
    await asyncio.sleep(10)
    machine, (leader, *followers) = stage.machines[0], stage.cast()
    other = next(each for each in followers if each.name not in leader.core.telemetry.homes(machine.name))
    stage.network.kill(other.process, with_goodbye=True)
    machine.process.paused = True
    await asyncio.sleep(3)
    other.boot()
    await asyncio.sleep(1)
    machine.process.resume()
    await asyncio.sleep(1)
    assert machine.name in other.core.telemetry.reports


@cache
def _api_of(core: Core) -> Api:
    core.tokens = None
    return Api(core)


async def _deploy(stage: Stage) -> set[str]:
    await stage._insist(commands.SetDeployment("chat", StartSpec(SPEC.version, 0), MACHINES, RollLimits()))
    await stage._until("all serve", lambda: len(stage.healthy()) == 2 * MACHINES)
    return (await _offered(stage, 3))[-1]


async def _offered(stage: Stage, seconds: float) -> list[set[str]]:
    """The confirmed endpoints in each answer to routers that keep asking every controller."""
    lists: list[set[str]] = []

    async def route(core: Core) -> None:
        while True:
            with suppress(WeightlineError):
                page = await list_endpoints(api := _api_of(core), "chat", EndpointsQuery())
                assert api.render.deployment(api.deployment("chat")).serving == len(page.items)
                lists.append({start.id for start in page.items})
            await asyncio.sleep(0.02)

    routers = [each.process.spawn(route(each.core)) for each in stage.controllers]
    await asyncio.sleep(seconds)
    for router in routers:
        router.result() if router.done() else router.cancel()
    return lists


async def no_replica_is_confirmed_after_a_power_cut(stage: Stage, spared: int, late: int) -> None:
    dead, struck = await _deploy(stage), stage.rng.sample(stage.controllers, len(MEMBERS) - spared)
    for node in (*struck, *stage.machines):
        stage.network.kill(node.process, with_goodbye=False)
    for machine in stage.machines:
        machine.lose_power()
    stage.referee.harmed.update(stage.referee.state.starts)
    stage.consensus.has_quorum = False
    await asyncio.sleep(stage.rng.uniform(4, 20))
    stage.consensus.has_quorum = True
    for node in (*struck, *stage.machines[late:]):
        node.boot()
    early = await _offered(stage, 5)
    for machine in stage.machines[:late]:
        machine.boot()
    later = await _offered(stage, 20)
    assert early and all(map(dead.isdisjoint, early + later)), "a dead replica was offered"
    assert len(later[-1]) == MACHINES


SCENES |= {
    f"no_replica_is_confirmed_after_a_power_cut_that_spares_{spared}_controllers_with_{late}_machines_late": (
        partial(no_replica_is_confirmed_after_a_power_cut, spared=spared, late=late)
    )
    for spared, late in ((0, MACHINES), (0, 0), (1, 2))
}


@scene
async def neither_a_failover_nor_a_restart_of_all_controllers_shortens_the_endpoints(stage: Stage) -> None:
    replicas, (leader, *followers) = await _deploy(stage), stage.cast()
    stage.network.kill(leader.process, with_goodbye=False)
    in_failover = await _offered(stage, 6)
    for controller in followers:
        stage.network.kill(controller.process, with_goodbye=False)
    await asyncio.sleep(10)
    for controller in stage.controllers:
        controller.boot()
    after_restart = await _offered(stage, 6)
    assert len(in_failover) > 400 and after_restart, "routers were kept waiting"
    assert all(each == replicas for each in in_failover + after_restart), "a live replica was left out"


@scene
async def a_stream_confirms_a_replica_whose_machine_reports_late_after_a_restart(stage: Stage) -> None:
    await _deploy(stage)
    replica = next(iter(stage.state.starts_of_deployment["chat"].values()))
    link = next(each.link for each in stage.machines if each.name == replica.machine)
    withheld, send, told = [], link.send, bytearray()

    def send_all_but_reports(*messages: object) -> bool:
        withheld.extend(each for each in messages if isinstance(each, Report))
        return send(*(each for each in messages if not isinstance(each, Report)))

    link.send = send_all_but_reports

    async def listen(api: Api, _request, _viewer, position, read, first: list[bytes]) -> None:
        told.extend(b"".join(first))
        while True:
            events, reached = read(position)
            told.extend(b"".join(events) * (reached != position))
            position = await asyncio.sleep(0.01, reached)

    async def follow(core: Core) -> None:
        await endpoints.stream_endpoints(_api_of(core), endpoints.StreamQuery(), None)

    for controller in stage.controllers:
        stage.network.kill(controller.process, with_goodbye=True)
        controller.boot()
    await asyncio.sleep(3)
    endpoints.stream = listen
    controller.process.spawn(follow(controller.core))
    await stage._until("the list comes", lambda: bool(told))
    assert told.index(replica.name.encode()) > told.index(b'"unconfirmed"')
    for report in withheld:
        send(report)
    confirmation = b'event: serving\ndata: {"id":"%s"' % replica.name.encode()
    await stage._until("it is confirmed", lambda: confirmation in told)


def _slow_down(controller: Controller, seconds_a_report: float) -> None:
    """Its agents' messages are handled in the order of their arrival, and each report takes time."""
    sessions, line = controller.core._sessions, asyncio.Queue()
    receive, sessions._receive = sessions._receive, lambda *arrived: line.put_nowait(arrived)

    async def work() -> None:
        while True:
            session, message = await line.get()
            await asyncio.sleep(seconds_a_report * isinstance(message, Report))
            receive(session, message)

    controller.process.spawn(work())


@scene
async def more_reports_than_the_controllers_can_handle_make_no_machine_move_or_fall_silent(
    stage: Stage,
) -> None:
    for controller in stage.controllers:
        _slow_down(controller, 0.01)
    telemetry, connections = stage.cast()[0].core.telemetry, [each.link._active for each in stage.machines]
    for number in range(2_000):
        for machine in stage.machines:
            machine.agent.state._sequence += 1
            news = {"sequence": machine.agent.state._sequence, "lost_files": (f"{number:064x}",)}
            machine.link.send(replace(telemetry.reports[machine.name], **news))
        await asyncio.sleep(0.002)
        assert len(stage.healthy()) == MACHINES, "a server was given up"
    await asyncio.sleep(2)
    assert [each.link._active for each in stage.machines] == connections, "an agent has moved"
    assert {each.lost_files for each in telemetry.reports.values()} == {news["lost_files"]}


@scene
async def a_new_machine_is_listed_once_it_has_reported_or_fallen_silent(stage: Stage) -> None:
    controller = stage.controllers[0]
    api = await controller.process.spawn(_made_api(controller.core))

    async def listed() -> dict[str, MachineState]:
        page = await controller.process.spawn(list_machines(api, MachinesQuery()))
        counted = (await controller.process.spawn(api.tally())).machines
        states = {each.name: each.state for each in page.items}
        assert states == {name: state for state, names in counted.items() for name in names}
        return {name: state for name, state in states.items() if name in ("m8", "m9")}

    slow, gone = (Machine(name, stage.rng, stage.referee) for name in ("m8", "m9"))
    withheld, send = [], slow.link.send
    slow.link.send, gone.link.send = withheld.append, lambda *_: True
    await stage._until("they register", lambda: len(api.state.machines) == MACHINES + 2)
    assert await listed() == {}
    stage.network.kill(gone.process, with_goodbye=True)
    send(*withheld)
    await asyncio.sleep(5)
    assert await listed() == {"m8": MachineState.READY, "m9": MachineState.SILENT}


async def _made_api(core: Core) -> Api:
    return _api_of(core)


async def _play(stage: Stage, name: str) -> None:
    await stage.set_up()
    await SCENES[name](stage)


def main() -> None:
    stage = Stage(int(sys.argv[2]))
    loop = NetworkLoop(stage.network)
    try:
        loop.run_until_complete(_play(stage, sys.argv[1]))
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    # Killed processes leave coroutines behind, whose finalisers complain.
    os._exit(0)


if __name__ == "__main__":
    main()
