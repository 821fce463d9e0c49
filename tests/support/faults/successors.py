"""A second cluster restores the backup of the one under load: as a drill, or to take over from it."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path
from random import Random

from msgspec.structs import replace

from tests.support.faults.caller import WEIGHTLINE, must, run_program
from tests.support.faults.hosts import Hosts
from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.procedures import insist, losing_writes, save_version, spare_machine, try_to_start
from tests.support.faults.scenario import all_controllers_vote, expecting, until
from weightline.common import config
from weightline.common.config import ControllerConfig


async def drill(local: Local, load: Load, rng: Random) -> None:
    """The spare cluster's token would let it write to the origin. Its operator tries all that does harm."""
    recorder, backup, home = load.caller.recorder, local.folder / "backup", local.folder / "spare"

    async def succeeds(*words: object) -> bool:
        return (await _command(load, home, *words))[0] == 0

    async with contextlib.AsyncExitStack() as standing:
        async with expecting(recorder, "a drill opens its catalog"):
            generation = await standing.enter_async_context(_spare(local, load, home, rng))
            await insist(load, "backup", backup)
            await _restore(load, home, backup, "--drill", "--discard", generation)
        async with expecting(recorder, "a drill answers its operator"):
            for command in ("declare-dead", "forget"):
                await succeeds(command, *local.machines)
            escaped = []
            for version in rng.sample(sorted(load.models), 3):
                await succeeds("retire", version, "--force")
                escaped += [f"purged {version}"] * await succeeds("purge", version)
            version, model = rng.choice(list(load.models.items()))
            escaped += ["published"] * await succeeds("publish", f"{version}-drill", model.folder)
            promotion = (
                "catalog",
                "restore",
                backup,
                "--take-over",
                "--discard",
                await _generation(load, home),
            )
            escaped += ["took over"] * await succeeds(*promotion)
    escaped += [f"wrote {path}" for path in local.disks["origin"].rglob("*drill-*")]
    recorder.note("drill", escaped=escaped)
    recorder.note("procedure", name="drill")


@contextlib.asynccontextmanager
async def _spare(local: Local, load: Load, home: Path, rng: Random) -> AsyncIterator[int]:
    host = f"127.0.0.1:{rng.randrange(20_000, 30_000)}"
    await must(*WEIGHTLINE, "init", "--dir", home, "--controller", host, "--origin", "127.0.0.1:1")
    production, path = (
        config.load(local.config_of(local.controllers[0]), ControllerConfig),
        home / "c0/config.toml",
    )
    own = config.load(path, ControllerConfig)
    config.save(path, replace(own, origin=production.origin, agent_origin=production.agent_origin))
    # Its clients reach the origin too.
    theirs, ours = (json.loads(file.read_text()) for file in (local.cluster_file, home / "cluster.json"))
    (home / "cluster.json").write_text(
        json.dumps(ours | {"origin": theirs["origin"], "origin_token": theirs["token"]})
    )
    if "ca_file" in theirs:
        with (home / "ca.pem").open("ab") as trusted:
            trusted.write((local.cluster_file.parent / theirs["ca_file"]).read_bytes())
    with (local.folder / "spare.log").open("a") as log:
        process = subprocess.Popen([*WEIGHTLINE, "controller", "--dir", home / "c0"], stdout=log, stderr=log)
    try:
        yield await _generation(load, home)
    finally:
        process.terminate()
        await asyncio.to_thread(process.wait)
        shutil.rmtree(home)


async def take_over(hosts: Hosts, load: Load, rng: Random) -> None:
    """Every controller is lost with the cluster's keys, and one machine loses power meanwhile."""
    caller, backup, home = load.caller, hosts.folder / "backup", hosts.folder / "heir"
    async with spare_machine(hosts, load) as forget, losing_writes(load, "take_over") as loss:
        await insist(load, "backup", backup)
        await forget()
        loss.later_versions = _, retired = [await save_version(load), await save_version(load)]
        await caller.insist("POST", f"/v1/versions/{retired}/retire")
        await loss.add_servers()
        await asyncio.sleep(rng.uniform(1, 5))
        with caller.recorder.fault("crash", "origin", *hosts.machines):
            with caller.recorder.fault("wipe", *hosts.controllers):
                await hosts.act("kill", *hosts.controllers)
                await hosts.set_up_afresh(home)
                generation = await _generation(load, home)
            with caller.recorder.fault("kill", victim := rng.choice(hosts.machines)):
                await hosts.act("kill", victim)
                loss.closed = time.time()
                await _restore(load, home, backup, "--take-over", "--discard", generation)
                hosts.hand_out(home)
                caller.read_cluster_file()
                for machine in rng.sample(hosts.machines, len(hosts.machines)):
                    await hosts.enrol_again(machine)
    await all_controllers_vote(caller)
    await try_to_start(load, retired)


async def _restore(load: Load, home: Path, *arguments: object) -> None:
    """It needs the origin, which may be suffering a fault."""

    async def succeeds() -> bool:
        status, output = await _command(load, home, "catalog", "restore", *arguments)
        if status and "origin_unavailable" not in output:
            raise RuntimeError(output)
        return status == 0

    await until(succeeds)


async def _generation(load: Load, home: Path) -> int:
    while True:
        status, output = await _command(load, home, "catalog", "status")
        if status == 0 and (view := json.loads(output))["open"]:
            return view["generation"]
        await asyncio.sleep(0.25)


async def _command(load: Load, home: Path, *words: object) -> tuple[int, str]:
    status, output = await run_program(*WEIGHTLINE, *words, "--cluster", home / "cluster.json", "--json")
    load.caller.recorder.note("command", arguments=list(map(str, words)), output=output[:2000])
    return status, output
