"""Starts that run no server outlast the process that holds their pins, and then their agent as well."""

import asyncio
import contextlib
from random import Random

import psutil

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from weightline.agent.launcher.keeper_record import PIN_BOOK, read_record
from weightline.agent.launcher.processes import RECORD_VARIABLE

PINS = 3
REOPENED_WITHIN_S = 5
JUDGED_AFTER_S = 3
"""By then the next agent has said which starts it has."""


async def kill_holder(local: Local, load: Load, rng: Random, node: str) -> None:
    """Half of the time the holder is frozen instead, so that the next agent must read a stopped process."""
    caller, is_frozen = load.caller, rng.random() < 0.5
    body = {"version": rng.choice(list(load.models)), "replicas": PINS, "runtime": "pin", "machine": node}
    call = await caller.insist("POST", "/v1/starts", body | {"gpus": 0, "key": load.new_key()})
    ids = [start["id"] for start in call["reply"].get("items", []) if start["state"] != "refused"]
    load.held.update(ids)
    await load.wait_until_served(ids, patience_s=10)
    agent = local.process(node)
    if holders := await asyncio.to_thread(_holders, agent):
        with caller.recorder.fault("kill_holder", node, frozen=is_frozen):
            for holder in holders:
                with contextlib.suppress(psutil.NoSuchProcess):
                    holder.suspend() if is_frozen else holder.kill()
            for _ in range(0 if is_frozen else REOPENED_WITHIN_S * 10):
                if await asyncio.to_thread(_holders, agent) - holders:
                    break
                await asyncio.sleep(0.1)
        with caller.recorder.fault("crash", node):
            await local.act("crash", node)
            await local.act("restart", node)
        await asyncio.sleep(JUDGED_AFTER_S)
    if ids:
        await caller.insist("POST", "/v1/stops", {"ids": ids})
    load.held.difference_update(ids)


def _holders(agent: psutil.Process) -> set[psutil.Process]:
    """An agent writes an inherited book afresh, so a holder is always its child."""
    found = set()
    for child in agent.children():
        with contextlib.suppress(psutil.Error, OSError, KeyError):
            with open(f"/proc/{child.pid}/fd/{child.environ()[RECORD_VARIABLE]}", "rb") as file:
                content, notes = read_record(file.fileno())
            found |= {child} if content == PIN_BOOK and notes.pins else set()
    return found
