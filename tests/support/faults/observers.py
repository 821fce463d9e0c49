"""Clients that only look: one poller for each controller, and one event stream that moves among them."""

import asyncio
import contextlib
import itertools
import json
import time

import aiohttp

from tests.support.faults.caller import Caller
from tests.support.faults.checks.history import is_flood

POLLED = ["/v1/machines", "/v1/copies", "/v1/cluster", "/v1/deployments"]


async def poll(caller: Caller, place: int) -> None:
    for path in itertools.cycle(POLLED):
        controller = caller.controllers[place]
        await caller.call(controller, "GET", "/v1/starts?state=live")
        await caller.call(controller, "GET", path)
        await asyncio.sleep(0.3 * len(caller.controllers))


async def note_stalls(caller: Caller) -> None:
    """A starved client times calls too long. That excuses nothing, but helps to explain a late answer."""
    while True:
        due = time.monotonic() + 0.1
        await asyncio.sleep(0.1)
        if (late_s := time.monotonic() - due) > 0.5:
            caller.recorder.note("stall", seconds=late_s)


async def follow_events(caller: Caller, states: dict[str, str]) -> None:
    """Records every event and keeps `states` current. It resumes elsewhere every few seconds."""
    last_id = None
    timeout = aiohttp.ClientTimeout(sock_connect=1, sock_read=1)
    while True:
        controller = caller.anyone()
        url = caller.urls[controller] + "/v1/events"
        headers = {"Last-Event-ID": last_id} if last_id else {}
        leave_at = time.monotonic() + 5
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with caller.session.get(url, headers=headers, timeout=timeout) as response:
                if response.status == 410:
                    last_id = None
                fields: dict[str, str] = {}
                while response.status == 200 and (line := await response.content.readline()):
                    if line.strip():
                        name, _, value = line.decode().partition(":")
                        fields[name] = value.strip()
                        continue
                    if last_id is None and "id" in fields:
                        caller.recorder.note("stream_began")
                    last_id = fields.get("id", last_id)
                    if fields.get("event") == "start" and not is_flood(start := json.loads(fields["data"])):
                        caller.recorder.note("event", id=last_id, controller=controller, start=start)
                        states[start["id"]] = start["state"]
                    fields = {}
                    if time.monotonic() > leave_at:
                        break
        await asyncio.sleep(0.02)
