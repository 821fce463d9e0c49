"""What the manual tells an operator to do to the catalog, done under load while machines go on failing."""

import asyncio
import contextlib
import json
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from random import Random

from tests.support.faults.checks.history import ADOPTION_S
from tests.support.faults.hosts import Hosts
from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.record import Entry
from tests.support.faults.scenario import all_controllers_vote, expecting, until


async def replace(hosts: Hosts, load: Load, rng: Random) -> None:
    """The controller that has served longest, running or dead, gives its place to one on a new host."""
    caller, old = load.caller, hosts.controllers[0]
    dead = rng.random() < 0.5
    with caller.recorder.fault("kill" if dead else "replace", old):
        if dead:
            await hosts.act("kill", old)
        new, address = hosts.next_controller()
        async with expecting(caller.recorder, f"{new} takes the place of {old}"):
            status, output = await caller.command(
                "catalog", "replace", old, address, "--dir", hosts.home, "--name", new
            )
            if status and "catalog_unavailable" not in output:
                raise RuntimeError(output)
            await hosts.start_successor(old)
            caller.urls[new] = f"https://{address}:7401"
            caller.controllers.append(new)

            async def is_unlisted() -> bool:
                view = await _catalog(load, new)
                return view.get("open", False) and old not in {one["name"] for one in view["replicas"]}

            await until(is_unlisted)
        await asyncio.sleep(2)  # Clients still ask the old one, which must give no stale answer.
        with caller.recorder.fault("kill", old):
            caller.controllers.remove(old)
            await hosts.act("kill", old)
            await asyncio.sleep(1)
    caller.recorder.note("procedure", name="replace")


async def restore(local: Local, load: Load, rng: Random) -> None:
    """A backup, more work, and then every disk is lost, or else they are all discarded."""
    caller, backup = load.caller, local.folder / "backup"
    async with spare_machine(local, load) as forget, losing_writes(load, "restore") as loss:
        await insist(load, "backup", backup)
        generation = (await caller.insist("GET", "/v1/catalog"))["reply"]["generation"]

        async def is_restored() -> bool:
            """The command fails if its controller crashes, but may have taken effect."""
            view = await _catalog(load, caller.anyone())
            return view.get("open", False) and view["generation"] != generation

        await forget()
        saved, retired = await save_version(load), await save_version(load)
        await caller.insist("POST", f"/v1/versions/{retired}/retire")
        await loss.add_servers()
        await asyncio.sleep(rng.uniform(0, 5))
        wiped = rng.random() < 0.7
        with caller.recorder.fault("wipe", *local.controllers):
            await local.act("kill", *local.controllers)
            for node in local.controllers if wiped else ():
                local.wipe(node)
            await local.act("restart", *local.controllers)
            await until(lambda: _all_answer(load, local.controllers))
        discard = []
        if not wiped:
            await all_controllers_vote(caller)
            discard = ["--discard", (await caller.insist("GET", "/v1/catalog"))["reply"]["generation"]]
        loss.closed = time.time()
        hindrance = rng.random() < 0.5 and caller.spawn(_hinder_recovery(local, load))
        await insist(load, "restore", backup, *discard, unless=is_restored)
        loss.later_versions = [saved, retired]
    if hindrance:
        await hindrance
    await try_to_start(load, retired)


async def try_to_start(load: Load, version: str) -> None:
    body = {"version": version, "replicas": 1, "runtime": "plain", "key": load.new_key()}
    await load.caller.insist("POST", "/v1/starts", body)


async def _hinder_recovery(local: Local, load: Load) -> None:
    """The origin is away as the catalog opens, and the first leader crashes before it is back."""
    caller = load.caller
    with caller.recorder.fault("pause", "origin"):
        await local.act("pause", "origin")
        await asyncio.sleep(10)
        view = await caller.call(caller.anyone(), "GET", "/v1/cluster")
        if view["status"] == 200 and all(one["state"] == "voting" for one in view["reply"]["controllers"]):
            leader = view["reply"]["leader"] or local.controllers[0]
            with caller.recorder.fault("crash", leader):
                await local.act("restart", leader)
        await local.act("resume", "origin")


async def save_version(load: Load) -> str:
    """Saves files that the origin has under a new name."""
    caller, name = load.caller, f"later:{load.new_key()}"

    async def is_saved() -> bool:
        files = Random().choice(list(load.models.values())).files
        caller.recorder.note("offer", version=name, files=files)
        await caller.insist("PUT", f"/v1/versions/{name}", {"files": files})
        return (await caller.insist("GET", f"/v1/versions/{name}"))["status"] == 200

    await until(is_saved)
    return name


@contextlib.asynccontextmanager
async def spare_machine(local: Local, load: Load) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Enrols a machine, and gives a way to forget it. At the end its agent tries to come back."""
    caller = load.caller
    if not isinstance(local, Hosts):
        yield lambda: asyncio.sleep(0)
        return
    async with local.spare_machine() as (name, restart):

        async def is_ready() -> bool:
            return (await caller.insist("GET", f"/v1/machines/{name}"))["reply"].get("state") == "ready"

        async def is_forgotten() -> bool:
            call = await caller.insist("POST", "/v1/fleet/forget", {"machines": [name]}, key=load.new_key())
            return call["status"] == 200

        async with expecting(caller.recorder, "a new machine enrols"):
            await until(is_ready)
        yield lambda: until(is_forgotten)
        await restart()
        await asyncio.sleep(8)
        caller.recorder.note("forgotten", view=(await caller.insist("GET", f"/v1/machines/{name}"))["reply"])


async def accept_loss(local: Local, load: Load, rng: Random) -> None:
    """A bare majority takes writes. The catalog then goes on without it, and it returns later."""
    caller = load.caller
    nodes = rng.sample(local.controllers, len(local.controllers))
    behind, ahead = nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]
    retired = await save_version(load)
    with caller.recorder.fault("kill", *nodes):
        async with losing_writes(load, "accept_loss") as loss:
            await asyncio.sleep(2)  # A replica may lag, but not by this much.
            await local.act("kill", *behind)
            await caller.insist("POST", f"/v1/versions/{retired}/retire")
            await loss.add_servers()
            await local.act("kill", *ahead)
            await local.act("restart", *behind)
            await until(lambda: _all_answer(load, behind))
            loss.closed = time.time()
            await insist(load, "accept-loss", *sorted(ahead))
        await local.act("restart", *ahead)
        await until(lambda: _all_answer(load, ahead))
    await all_controllers_vote(caller)
    await asyncio.sleep(2)
    await try_to_start(load, retired)


@dataclass
class _Loss:
    load: Load
    servers: list[str]
    closed: float = 0
    """When the command that begins the new generation was first given."""
    later_versions: list[str] = field(default_factory=list)
    """Saved since the backup, so they must come back from the origin's records."""

    async def add_servers(self) -> None:
        """Starts that no client stops, so that their adoption can be seen."""
        load = self.load
        body = {"version": next(iter(load.models)), "replicas": 3, "runtime": "plain", "key": load.new_key()}
        reply = (await load.caller.insist("POST", "/v1/starts", body))["reply"]
        ids = [start["id"] for start in reply["items"]]
        load.held.update(ids)
        await load.wait_until_served(ids, patience_s=5)
        self.servers += [start for start in ids if load.states.get(start) == "running"]
        load.held.difference_update(set(ids) - set(self.servers))


@contextlib.asynccontextmanager
async def losing_writes(load: Load, name: str) -> AsyncIterator[_Loss]:
    caller, loss = load.caller, _Loss(load, [])
    load.may_have_strays = True
    await loss.add_servers()
    began, reopened = time.time(), math.inf
    try:
        async with expecting(caller.recorder, f"{name} opens the catalog"):
            yield loss
            reopened = time.time()
            for version in loss.later_versions:
                await caller.insist("GET", f"/v1/versions/{version}")
    finally:
        caller.recorder.note("loss", began=began, closed=loss.closed, reopened=reopened)
    machines = [machine["name"] for machine in await caller.list_all("/v1/machines?")]
    machines = [name for name in machines if name.startswith("m")]
    await caller.insist("POST", "/v1/fleet/uncordon", {"machines": machines}, key=load.new_key())

    async def running() -> set[str]:
        reply = (await caller.insist("POST", "/v1/lookups", {"ids": loss.servers}))["reply"]
        return {start["id"] for start in reply["items"] if start["state"] == "running"}

    adopted, deadline = set(), time.monotonic() + ADOPTION_S
    while adopted < set(loss.servers) and time.monotonic() < deadline:
        adopted |= await running()
        await asyncio.sleep(0.5)
    caller.recorder.note("adoption", wanted=loss.servers, adopted=sorted(adopted))
    caller.recorder.note("procedure", name=name)
    load.held.difference_update(loss.servers)


async def insist(load: Load, *arguments: object, unless: Callable[[], Awaitable[bool]] | None = None) -> None:
    """Gives a `weightline catalog` command until it succeeds, or `unless` says that it has taken effect."""

    async def succeeds() -> bool:
        status, output = await load.caller.command("catalog", *arguments)
        load.caller.recorder.note("command", arguments=list(map(str, arguments)), output=output)
        if status and unless:
            return await unless()
        return status == 0 and not (arguments[0] == "recover-versions" and json.loads(output)["notices"])

    await until(succeeds)


async def _catalog(load: Load, controller: str) -> Entry:
    call = await load.caller.call(controller, "GET", "/v1/catalog")
    return call["reply"] if call["status"] == 200 else {}


async def _all_answer(load: Load, controllers: list[str]) -> bool:
    return all([await _catalog(load, controller) for controller in controllers])
