"""Raw HTTP and the command line, with every exchange recorded."""

import asyncio
import json
import ssl
import sys
import time
from collections.abc import Coroutine
from pathlib import Path
from random import Random
from typing import Any

import aiohttp

from tests.support.faults.record import Entry, Recorder

WEIGHTLINE = (sys.executable, "-m", "weightline")
# Longer than the promised 10 s, so that a late answer is seen as late.
CALL_TIMEOUT_S = 12
HEDGE_AFTER_S = 0.7


async def run_program(*command: object, env: dict[str, str] | None = None) -> tuple[int, str]:
    process = await asyncio.create_subprocess_exec(
        *map(str, command), env=env, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
    )
    try:
        output, _ = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        raise
    return await process.wait(), output.decode()


async def must(*command: object, env: dict[str, str] | None = None) -> None:
    status, output = await run_program(*command, env=env)
    if status:
        raise RuntimeError(f"{' '.join(map(str, command))}: {output}")


def is_final(call: Entry) -> bool:
    """Whether the answer settles the call, so that a client would not try again."""
    return call["status"] is not None and call["status"] < 500 and call["status"] != 429


class Caller:
    def __init__(self, cluster_file: Path, recorder: Recorder, rng: Random) -> None:
        cluster = json.loads(cluster_file.read_text())
        self.cluster_file = cluster_file
        self.recorder = recorder
        self.urls = {f"c{index}": url for index, url in enumerate(cluster["api"])}
        self.controllers = list(self.urls)
        """Those that clients ask now; `urls` also has the replaced ones."""
        self._rng = rng
        self._background: set[asyncio.Task[Any]] = set()
        self._sessions: list[aiohttp.ClientSession] = []
        self.read_cluster_file()

    def read_cluster_file(self) -> None:
        """Later calls use its token and its authority, which change together in a takeover."""
        cluster = json.loads(self.cluster_file.read_text())
        authority = self.cluster_file.parent / cluster["ca_file"] if "ca_file" in cluster else None
        self.session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {cluster['token']}"},
            connector=aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=authority)),
            timeout=aiohttp.ClientTimeout(total=CALL_TIMEOUT_S, ceil_threshold=60),
        )
        self._sessions.append(self.session)

    def anyone(self) -> str:
        return self._rng.choice(self.controllers)

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._background.discard)
        return task

    async def call(
        self, controller: str, method: str, path: str, body: Entry | None = None, key: str | None = None
    ) -> Entry:
        """One try on one controller. The status is None if no answer came."""
        call = {"controller": controller, "method": method, "path": path, "body": body, "key": key}
        call["sent"] = time.time()
        headers = {"Idempotency-Key": key} if key else {}
        url = self.urls[controller] + path
        try:
            async with self.session.request(method, url, json=body, headers=headers) as response:
                call |= {"status": response.status, "reply": json.loads(await response.read())}
        except (aiohttp.ClientError, TimeoutError) as error:
            call |= {"status": None, "reply": repr(error)[:200]}
        self.recorder.note("call", **call)
        return call

    async def insist(
        self, method: str, path: str, body: Entry | None = None, key: str | None = None
    ) -> Entry:
        """Tries controllers until one settles the call. Slow tries run on, and may land late."""
        tries: set[asyncio.Task[Entry]] = set()
        while True:
            tries.add(self.spawn(self.call(self.anyone(), method, path, body, key)))
            done, tries = await asyncio.wait(tries, timeout=HEDGE_AFTER_S, return_when="FIRST_COMPLETED")
            for task in done:
                if is_final(task.result()):
                    return task.result()
            await asyncio.sleep(0.15)

    async def list_all(self, path: str) -> list[Entry]:
        """`path` must end in ? or &."""
        items, cursor = [], ""
        while cursor is not None:
            page = (await self.insist("GET", f"{path}cursor={cursor}"))["reply"]
            items += page["items"]
            cursor = page["next"]
        return items

    async def command(self, *arguments: object) -> tuple[int, str]:
        return await run_program(*WEIGHTLINE, *arguments, "--cluster", self.cluster_file, "--json")

    async def close(self) -> None:
        for task in list(self._background):
            task.cancel()
        await asyncio.gather(*self._background, return_exceptions=True)
        await asyncio.gather(*(session.close() for session in self._sessions))
