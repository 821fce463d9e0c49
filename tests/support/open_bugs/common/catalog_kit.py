"""What the scripts of this folder share: a local cluster, many calls at once, a modest bystander, and the exit statuses."""

import asyncio
import json
import os
import socket
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

os.environ.setdefault("WEIGHTLINE_BIN", str(Path(sys.executable).with_name("weightline")))

import aiohttp
import leads_kit
from leads_kit import CONTROL, until
import itertools

__all__ = ["CONTROL", "Bystander", "Lab", "judge", "until"]


def judge(main):
    """`main` returns whether the bug shows, and what it saw."""
    try:
        shown, seen = main()
    except Exception as error:
        traceback.print_exc()
        print(f"The set-up failed: {error!r}"[:600])
        sys.exit(2)
    print(seen)
    sys.exit(int(bool(shown)))


class Lab(leads_kit.Lab):
    def must(self, method, path, body=None, **more):
        status, reply = self.ask(method, path, body, **more)
        assert status == 200, (method, path, status, reply)
        return reply

    def read(self, path, at=0):
        """An empty reply while the call is refused."""
        status, reply = self.ask("GET", path, at=at)
        return reply if status == 200 else {}

    def log(self, name):
        return Path(self.node(name)["log"]).read_text(errors="replace")

    def controllers(self):
        return [f"c{at}" for at in range(len(self.c["api"]))]

    def terms(self):
        """How often a controller has taken the lead."""
        lines = (line for name in self.controllers() for line in self.log(name).splitlines())
        return sum("leading" in line and "no longer" not in line for line in lines)

    def pid(self, name):
        config = self.node(name)["config"].encode()
        found = []
        for path in Path("/proc").glob("[0-9]*"):
            try:
                if config in (path / "cmdline").read_bytes().split(b"\0"):
                    found.append((int((path / "statm").read_text().split()[1]), int(path.name)))
            except OSError:
                pass
        return max(found)[1]

    def many(self, calls, at_once=200, token=None, limit=1e9, tries=20):
        """Sends (method, path, body) calls to all controllers in turn, repeats those that get 429 or 503, and counts the statuses."""
        calls, statuses, end = enumerate(calls), Counter(), time.time() + limit

        async def work(session):
            for number, (method, path, body) in calls:
                if time.time() > end:
                    return
                for attempt in range(tries):
                    url = self.c["api"][(number + attempt) % len(self.c["api"])] + "/v1/" + path
                    try:
                        async with session.request(method, url, json=body) as reply:
                            status, text = reply.status, await reply.read()
                    except (aiohttp.ClientError, TimeoutError) as error:
                        status, text = 0, repr(error)
                    if status not in (0, 429, 503) or time.time() > end:
                        break
                    await asyncio.sleep(0.5)
                if status != 200 and not statuses[status]:
                    print(method, path[:80], status, text[:300])
                statuses[status] += 1

        async def run():
            headers = {"Authorization": "Bearer " + (token or self.c["token"])}
            async with aiohttp.ClientSession(
                headers=headers, connector=aiohttp.TCPConnector(limit=0)
            ) as session:
                await asyncio.gather(*(work(session) for _ in range(at_once)))

        asyncio.run(run())
        return statuses

    def connect(self, path, at=0, **headers):
        """Sends a GET, and returns the socket with nothing read."""
        host, port = self.c["api"][at].removeprefix("http://").split(":")
        connection = socket.create_connection((host, int(port)), timeout=30)
        headers = {"Host": host, "Authorization": "Bearer " + self.c["token"]} | headers
        lines = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items())
        connection.sendall(f"GET /v1/{path} HTTP/1.1\r\n{lines}\r\n".encode())
        return connection


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Bystander:
    """Makes one small call after another on each controller, and notes how each went."""

    def __init__(self, lab, method="POST", path="fleet/uncordon", body={"machines": ["m0"]}):
        self.calls, self._over, self._began = [], False, time.time()
        self._threads = [
            threading.Thread(target=self._run, args=(lab, method, path, body, at), daemon=True)
            for at in range(len(lab.c["api"]))
        ]
        for thread in self._threads:
            thread.start()

    def _run(self, lab, method, path, body, at):
        while not self._over:
            began = time.time()
            status, _ = lab.ask(method, path, body, at=at, User_Agent="bystander")
            self.calls.append((began, time.time(), status))
            time.sleep(0.25)

    def finish(self):
        """The slowest answer, the longest time without a success, and the statuses."""
        self._over, end = True, time.time()
        for thread in self._threads:
            thread.join()
        good = sorted([self._began, end, *(at for _, at, status in self.calls if status == 200 and at < end)])
        slowest = max(at - began for began, at, _ in self.calls)
        gap = max(later - earlier for earlier, later in itertools.pairwise(good))
        return round(slowest, 1), round(gap, 1), dict(Counter(status for *_, status in self.calls))


IDLE = """
[runtimes.idle]
command = ["sh", "-c", "echo ready; exec sleep 3000", "sh", "{note}"]
params = { note = "" }
ready = { stdout = "ready" }
on_attach = { command = ["true"] }
"""


def many_endpoints(lab, deployments):
    """Each deployment has 2,000 replicas that run no process. Returns the size of the endpoint stream's first event."""
    lab.save("meta/llama-3.1-70b-instruct:v1", {"w": 100})
    for number in range(deployments):
        body = {"version": "meta/llama-3.1-70b-instruct:v1", "replicas": 2000, "gpus": 0, "runtime": "pin"}
        assert lab.many([("PUT", f"deployments/d{number}", body)])[200]
        assert until(lambda: lab.read(f"deployments/d{number}").get("settled"), 60)
    with lab.connect("endpoints/stream") as connection, connection.makefile("rb") as lines:
        return next(len(line) for line in lines if line.startswith(b"data:"))
