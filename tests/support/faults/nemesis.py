"""Random faults on a local cluster. Controllers, agents and the origin suffer side by side."""

import asyncio
import contextlib
import functools
import itertools
import os
import re
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from random import Random

import psutil

from tests.support.faults import (
    clones,
    custody,
    floods,
    origin_damage,
    pin_holders,
    procedures,
    stubborn,
    successors,
)
from tests.support.faults.caller import must
from tests.support.faults.checks.history import DEAD_AFTER_S
from tests.support.faults.load import Load
from tests.support.faults.local import (
    ROOMY,
    SLOW_KINDS,
    Local,
    copies_with,
    files_under,
    flip_byte,
    unless_moved,
)
from tests.support.faults.record import Entry
from tests.support.faults.scenario import all_controllers_vote
from tests.support.faults.slowness import Slowness

CLOCK_JUMPS_S = [-3600, -90, 90, 3600, 2 * 86400, 8 * 86400]
# TCP retransmits after 26 s of silence, and next after 52.
LONG_CUT_S = 29
# Kinds of fault, and how often each is drawn.
ANY_NODE = {"kill": 2, "crash": 2, "pause": 2, "cut": 1, "cut_in": 1, "cut_out": 1, "full_disk": 1}
ANY_NODE |= {"stall_disk": 1, "bad_link": 1, "delay": 2, "loss": 1, "slow_link": 1, "slow_disk": 1}
NOT_ORIGIN = {"wipe": 1, "old_disk": 1, "clock_jump": 1, "kill_child": 1, "pause_child": 1}
AGENT = ANY_NODE | NOT_ORIGIN | {"flip": 2, "lie": 2, "flip_arriving": 2}
AGENT |= {"kill_keeper": 1, "kill_holder": 1, "trickle": 1, "firewall": 1, "clone": 1}
CONTROLLER = (
    ANY_NODE
    | NOT_ORIGIN
    | {"torn_log": 1, "lose_a_write": 2, "kill_most": 1, "kill_all": 1, "sever": 2, "depose": 2}
    | {"long_cut": 1, "replace": 2, "large_commit": 1, "fill_catalog": 4, "stampede": 4}
)
# These give up some writes, so they are drawn only on request.
DISASTERS = {"restore": 8, "accept_loss": 8, "drill": 6}
BEFORE_TAKEOVER_S = 8
# Each lasts half a minute, so these too are drawn only on request.
STUBBORN_CONTROLLER = {"rot_catalog": 8, "reopen_full": 8, "sever_and_depose": 8}
STUBBORN_AGENT = {"restart_on_hung_disk": 4}
# `overlap` does one of the second kind to a node that is suffering one of the first.
LASTING = ["cut", "cut_in", "cut_out", "full_disk", "bad_link"]
MEANWHILE = ["kill", "crash", "wipe", "kill_child", "pause"]
OVERLAPS = {"overlap": 12, "relapse": 6}
ORIGIN = ANY_NODE | {"stutter": 2, "change_origin": 4, "lose_at_origin": 3, "trickle": 2}
PURGES = {"purge": 8}
# A fetch can escape these only to a well origin, so they take turns with its faults.
NEED_THE_ORIGIN = {"trickle", "firewall"}


class Lane:
    """One fault after another on some nodes. Each method named above breaks a node and mends it."""

    def __init__(
        self, local: Local, load: Load, nodes: list[str], kinds: dict[str, int], rng: Random
    ) -> None:
        self.local = local
        self.load = load
        self.nodes = nodes
        self.kinds = kinds
        self.rng = rng
        self._noted = load.caller.recorder.fault
        self._meanwhile: Callable[[], Awaitable[None]] | None = None

    async def run(self, deadline: float, rest_s: float) -> None:
        while time.monotonic() < deadline:
            await asyncio.sleep(self.rng.uniform(0, 2 * rest_s))
            await self._upgrade_one()
            kind = self.rng.choices(list(self.kinds), list(self.kinds.values()))[0]
            fault: Callable[[str], Awaitable[None]] = (
                functools.partial(self._slow_down, kind) if kind in SLOW_KINDS else getattr(self, kind)
            )
            node = self.rng.choice(self.nodes)
            # This raises if the node has exited by itself, which a restart would hide.
            await asyncio.to_thread(self.local.process, node)
            if node in self.local.controllers:
                await fault(await self._leader() if self.rng.random() < 0.5 else node)
                await all_controllers_vote(self.load.caller)
            elif node == "origin" or kind in NEED_THE_ORIGIN:
                async with self.local.origin_turn:
                    await fault(node)
            else:
                await fault(node)

    async def kill(self, node: str) -> None:
        await self._break("kill", "restart", node)

    async def crash(self, node: str) -> None:
        await self._break("crash", "restart", node)

    async def pause(self, node: str) -> None:
        await self._break("pause", "resume", node)

    async def cut(self, node: str) -> None:
        await self._break("cut", "heal", node)

    async def long_cut(self, node: str) -> None:
        """It ends when TCP has backed off far, so only new connections bring the controller back soon."""
        with self._noted("cut", node, long=True):
            await self.local.act("cut", node)
            await asyncio.sleep(LONG_CUT_S)
            await self.local.act("heal", node)

    async def cut_in(self, node: str) -> None:
        await self._break("cut-in", "heal", node)

    async def cut_out(self, node: str) -> None:
        await self._break("cut-out", "heal", node)

    async def bad_link(self, node: str) -> None:
        await self._break("spoil-link", "mend-link", node)

    async def stall_disk(self, node: str) -> None:
        await self._break("stall-disk", "wake-disk", node)

    async def overlap(self, node: str) -> None:
        """Such as a restart on a full disk, or behind a cut."""
        lasting = self.rng.choice([kind for kind in LASTING if kind not in self.local.CANNOT])
        self._meanwhile = functools.partial(getattr(self, self.rng.choice(MEANWHILE)), node)
        await getattr(self, lasting)(node)

    async def relapse(self, node: str) -> None:
        """It fails again and again while it is still recovering."""
        for _ in range(3):
            async with self._killed("kill", node):
                pass
            await asyncio.sleep(self.rng.uniform(0.2, 2))

    async def replace(self, _: str) -> None:
        await procedures.replace(self.local, self.load, self.rng)

    async def restore(self, _: str) -> None:
        await procedures.restore(self.local, self.load, self.rng)

    async def drill(self, _: str) -> None:
        await successors.drill(self.local, self.load, self.rng)

    async def accept_loss(self, _: str) -> None:
        await procedures.accept_loss(self.local, self.load, self.rng)

    async def large_commit(self, _: str) -> None:
        await floods.large_commit(self.local, self.load)

    async def fill_catalog(self, _: str) -> None:
        await floods.fill_catalog(self.local, self.load, self.rng)

    async def stampede(self, _: str) -> None:
        await floods.stampede(self.local, self.load, self.rng)

    async def lose_at_origin(self, _: str) -> None:
        await origin_damage.lose_at_origin(self.local, self.load, self.rng)

    async def purge(self, _: str) -> None:
        await custody.purge(self.local, self.load, self.rng)

    async def rot_catalog(self, _: str) -> None:
        await stubborn.rot_catalog(self.local, self.load, self.rng)

    async def reopen_full(self, forgetful: str) -> None:
        await self._photograph(forgetful)
        await all_controllers_vote(self.load.caller)
        await stubborn.reopen_full(self.local, self.load, self._majority_with(forgetful))

    async def sever_and_depose(self, node: str) -> None:
        # One that lost etcd's leader would only answer 503. The pair are followers if there are enough.
        spared = self.local.etcd_leader(), await self._leader()
        others = [other for other in self.rng.sample(self.nodes, len(self.nodes)) if other != spared[0]]
        pair = sorted(others, key=lambda other: other == spared[1])[:2]
        await stubborn.sever_and_depose(self.local, self.load, pair, lambda: self.depose(node))

    async def restart_on_hung_disk(self, node: str) -> None:
        await stubborn.restart_on_hung_disk(self.local, self.load, node)

    async def clone(self, node: str) -> None:
        await clones.clone(self.local, self.load, self.rng, node)

    async def sever(self, node: str) -> None:
        """Two controllers lose each other, and both still reach the rest."""
        await self._break("sever", "heal", *self._majority_with(node)[:2])

    async def depose(self, _: str) -> None:
        """The leader freezes until it is replaced. Its etcd runs on, so that it can commit as it wakes."""
        leader = await self._leader()
        process = self.local.process(leader)
        with self._noted("pause", leader):
            process.suspend()
            await asyncio.sleep(0.5)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(20):
                    while await self._leader() == leader:
                        await asyncio.sleep(0.1)
            await asyncio.sleep(self.rng.uniform(0, 1))
            process.resume()

    async def kill_most(self, node: str) -> None:
        await self._break("kill", "restart", *self._majority_with(node))

    async def kill_all(self, _: str) -> None:
        await self._break("kill", "restart", *self.nodes)

    async def stutter(self, node: str) -> None:
        with self._noted("pause", node):
            for _ in range(4):
                await self.local.act("pause", node)
                await asyncio.sleep(1)
                await self.local.act("resume", node)

    async def kill_child(self, node: str) -> None:
        """Only one of the processes that the node started, such as etcd or a server's keeper."""
        with self._noted("kill_child", node) as facts, contextlib.suppress(psutil.NoSuchProcess):
            for child in self._a_child(node):
                _kill(child, facts)

    async def kill_keeper(self, node: str) -> None:
        """Kills what stands between the agent and a server that has a worker, if one runs within 5 s."""
        for _ in range(10):
            if keepers := await asyncio.to_thread(_keepers_of_workers, self.local.process(node)):
                with self._noted("kill_child", node, keeper=True) as facts:
                    for keeper in Random(self.rng.random()).sample(
                        keepers, self.rng.randint(1, len(keepers))
                    ):
                        with contextlib.suppress(psutil.NoSuchProcess):
                            _kill(keeper, facts)
                return
            await asyncio.sleep(0.5)

    async def kill_holder(self, node: str) -> None:
        await pin_holders.kill_holder(self.local, self.load, self.rng, node)

    async def pause_child(self, node: str) -> None:
        with self._noted("pause_child", node), contextlib.suppress(psutil.NoSuchProcess):
            for child in self._a_child(node):
                child.suspend()
                await self._a_while()
                child.resume()

    async def wipe(self, node: str) -> None:
        async with self._killed("wipe", node):
            self.local.wipe(node)

    async def old_disk(self, node: str) -> None:
        await self._photograph(node)
        await self._a_while()
        async with self._killed("old_disk", node):
            await self.local.roll_back(node)

    async def torn_log(self, node: str) -> None:
        """The replica's newest log file loses some of its end, or has a byte flipped."""
        share, flip = self.rng.uniform(0.5, 1), self.rng.random() < 0.5
        async with self._killed("torn_log", node):
            for log in sorted(self.local.disks[node].rglob("*.wal"))[-1:]:
                offset = int(len(log.read_bytes().rstrip(b"\0")) * share)
                flip_byte(log, offset, quietly=False) if flip else os.truncate(log, offset)

    async def lose_a_write(self, forgetful: str) -> None:
        """A bare majority acknowledges writes. One of them forgets, and meets those who never knew."""
        majority = self._majority_with(forgetful)
        absent = [node for node in self.nodes if node not in majority]
        wiped = self.rng.random() < 0.5
        await self._photograph(forgetful)
        await all_controllers_vote(self.load.caller)
        with self._noted("lose_a_write", *self.nodes):
            await self.local.act("kill", *absent)
            await asyncio.sleep(4)
            await self.local.act("kill", *majority)
            self.local.wipe(forgetful) if wiped else await self.local.roll_back(forgetful)
            await self.local.act("restart", forgetful, *absent)
            await asyncio.sleep(5)
            await self.local.act("restart", *majority[1:])

    async def full_disk(self, node: str) -> None:
        with self._noted("full_disk", node):
            while not await self.local.resize(node, self.local.used_bytes(node) + 4096):
                pass
            await self._a_while()
            await self.local.resize(node, ROOMY)

    async def clock_jump(self, node: str) -> None:
        """Only this node's process sees the jump. Half the time it starts with the wrong clock."""
        clock = self.local.folder / f"{node}.clock"
        jump, from_start = self.rng.choice(CLOCK_JUMPS_S), self.rng.random() < 0.5
        env = os.environ | {"LD_PRELOAD": str(self.local.clock_library), "FAULT_CLOCK_FILE": str(clock)}
        with self._noted("clock_jump", node, jump_s=jump, from_start=from_start):
            set_clock(clock, jump if from_start else 0)
            began = time.time()
            await self.local.act("restart", node, env=env)
            # The restart excuses what any crash does. The wrong clock excuses nothing.
            self.load.caller.recorder.note("operation", action="crash", nodes=[node], began=began)
            await asyncio.sleep(2)
            set_clock(clock, jump)
            await self._a_while()
            set_clock(clock, 0)

    async def flip(self, node: str) -> None:
        """Another program writes to weights, and puts the modification time back."""
        await self._damage("flip", node)

    async def flip_arriving(self, node: str) -> None:
        """The same, for three seconds, to each file while it is being fetched."""
        choices, staging = Random(self.rng.random()), self.local.disks[node] / "staging"

        def staged() -> set[Path]:
            """Without the files that a fetch has not begun yet, which are empty."""
            return {path for path, status in files_under(staging) if status.st_size}

        with self._noted("flip", node):
            known = staged()
            for _ in range(100):
                await asyncio.sleep(0.03)
                before, known = known, staged()
                for path in sorted(known - before):
                    await self._plant("flip", node, path, choices.random() / 4)

    async def lie(self, node: str) -> None:
        """Weights rot with no time stamp moving, so the agent gives peers wrong bytes in good faith."""
        await self._damage("lie", node)

    async def change_origin(self, node: str) -> None:
        """Weights at the origin are altered, cut short or deleted, and later put back."""
        how = self.rng.choice(["alter", "alter", "shorten", "delete"])
        large = sorted(path for path in self.local.disks[node].rglob("*data*") if path.is_file())
        victims = Random(self.rng.random()).sample(large[:40], 8)
        saved = {path: path.read_bytes() for path in victims}
        with self._noted("change_origin", node, how=how):
            for path in victims:
                origin_damage.damage(path, how)
            await self._a_while()
            for path, data in saved.items():
                path.write_bytes(data)
            # Or else a power loss would undo the mending.
            await must("sync", "--file-system", self.local.disks[node])
        await self.load.repair_origin()

    async def _slow_down(self, kind: str, node: str) -> None:
        """Any minority of the controllers is slow at once. A firewall may stand before all these machines."""
        if node in self.local.controllers and self.rng.random() < 0.5:
            node = self.local.etcd_leader()
        others = [other for other in self.nodes if other != node]
        most = (
            len(self.nodes) // 2 - 1 if node in self.local.controllers else len(others) * (kind == "firewall")
        )
        nodes = [node, *self.rng.sample(others, self.rng.choice([0, most]))]
        await getattr(Slowness(self.local, self.load, self.rng), kind)(nodes)

    async def _upgrade_one(self) -> None:
        """In the manual's order, and slowly, so that faults fall on a cluster of two releases."""
        old = self.local.not_upgraded
        if old and old[0] in self.nodes and self.rng.random() < 0.5:
            node = old.pop(0)
            with self._noted("upgrade", node):
                await self.local.act("stop", node)
                await self.local.act("restart", node)
                await (all_controllers_vote(self.load.caller) if node[0] == "c" else asyncio.sleep(1))
            self.load.caller.recorder.note("procedure", name="upgrade")

    async def _damage(self, kind: str, node: str) -> None:
        choices = Random(self.rng.random())
        copies = await self.load.caller.list_all(f"/v1/copies?machine={node}&")
        with self._noted(kind, node):
            for copy in choices.sample(copies, min(3, len(copies))):
                path = Path(copy["path"], choices.choice(["shard-0.bin", "more/shard-1.bin", "config.json"]))
                await self._plant(kind, node, path, choices.random())

    async def _plant(self, how: str, node: str, path: Path, share: float) -> None:
        with unless_moved(), contextlib.suppress(ValueError, IndexError):  # It is evicted, or still empty.
            status = path.stat()
            digest = await asyncio.to_thread(flip_byte, path, int(status.st_size * share), how == "lie")
            copies = copies_with(self.local.disks[node], status.st_ino)
            self.load.caller.recorder.note("damage", how=how, machine=node, digest=digest[:16], copies=copies)

    async def _break(self, action: str, undo: str, *nodes: str) -> None:
        with self._noted(action, *nodes) as facts:
            await self.local.act(action, *nodes)
            facts["in_effect"] = time.time()
            await self._a_while()
            facts["mending"] = time.time()
            await self.local.act(undo, *nodes)

    def _a_child(self, node: str) -> list[psutil.Process]:
        children = self.local.process(node).children()
        return Random(self.rng.random()).sample(children, min(1, len(children)))

    async def _photograph(self, node: str) -> None:
        if node in self.local.machines:  # Reading a frozen agent's leased files would wait 45 s for each.
            async with self._killed("kill", node):
                await self.local.copy_disk(node)
            return
        with self._noted("pause", node):
            await self.local.act("pause", node)
            await self.local.copy_disk(node)
            await self.local.act("resume", node)

    async def _a_while(self) -> None:
        meanwhile, self._meanwhile = self._meanwhile, None
        if meanwhile:
            await meanwhile()
        await asyncio.sleep(a_while_s(self.rng))

    async def _leader(self) -> str:
        return (await self.load.caller.insist("GET", "/v1/cluster"))["reply"]["leader"] or self.nodes[0]

    def _majority_with(self, node: str) -> list[str]:
        others = [other for other in self.nodes if other != node]
        return [node, *self.rng.sample(others, len(self.nodes) // 2)]

    @contextlib.asynccontextmanager
    async def _killed(self, kind: str, node: str) -> AsyncIterator[None]:
        with self._noted(kind, node):
            await self.local.act("kill", node)
            yield
            await self.local.act("restart", node)


def _kill(process: psutil.Process, facts: Entry) -> None:
    """Notes the starts that run under it. It is stopped first, so that it begins no other."""
    process.suspend()
    starts = facts.setdefault("starts", [])
    for each in (process, *process.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            starts += re.findall(r"s-[0-9a-f]{19}", " ".join([*each.cmdline(), *each.environ().values()]))
    process.kill()


def _keepers_of_workers(agent: psutil.Process) -> list[psutil.Process]:
    for process in agent.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if "worker" in process.cmdline():
                _, *above_server = process.parents()
                return list(itertools.takewhile(agent.__ne__, above_server))
    return []


def a_while_s(rng: Random) -> float:
    return rng.choices([0.1, 1.2, 3, DEAD_AFTER_S + 6], [3, 3, 3, 1.5])[0]


def set_clock(file: Path, offset_s: int) -> None:
    file.touch()
    with file.open("r+b") as mapped:  # In place, because the node has it mapped.
        mapped.write(struct.pack("q", offset_s))


async def disturb(
    local: Local,
    load: Load,
    seed: int,
    seconds: float,
    only: list[str],
    disasters: bool,
    overlaps: bool,
    lasting: bool,
    purges: bool,
) -> None:
    if disasters and "take_over" in {*(only or ["take_over"])} - {*local.CANNOT} and not local.not_upgraded:
        # It comes first, while the controllers have the names that `init` gives.
        await asyncio.sleep(BEFORE_TAKEOVER_S)
        await successors.take_over(local, load, Random(f"{seed} takeover"))
    deadline = time.monotonic() + seconds
    extra = OVERLAPS if overlaps else {}
    controller, agent = (STUBBORN_CONTROLLER, STUBBORN_AGENT) if lasting else ({}, {})
    lanes = [
        (local.controllers, CONTROLLER | extra | controller | (DISASTERS if disasters else {}), 3.0),
        (local.machines[0::2], AGENT | extra | agent, 1.5),
        (local.machines[1::2], AGENT | extra, 1.5),
        (["origin"], ORIGIN | (PURGES if purges else {}), 8.0),
    ]
    impossible = set(local.CANNOT)
    impossible |= {
        kind for kind, can in (("fill_catalog", local.quota_bytes), ("stampede", local.crowd)) if not can
    }
    async with asyncio.TaskGroup() as tasks:
        for nodes, kinds, rest_s in lanes:
            wanted = set(only or kinds) - impossible
            if allowed := {kind: share for kind, share in kinds.items() if kind in wanted}:
                lane = Lane(local, load, nodes, allowed, Random(f"{seed} {nodes}"))
                tasks.create_task(lane.run(deadline, rest_s))
        measuring = tasks.create_task(local.measure_disks(load.caller.recorder))
        await asyncio.sleep(seconds)
        measuring.cancel()
