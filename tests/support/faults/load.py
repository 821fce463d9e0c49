"""Uneven load: starts, retried keys, deployments, and publishes that race under one name."""

import asyncio
import itertools
import sys
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random

from tests.support.faults.caller import Caller
from tests.support.faults.canaries import TriedDeployment
from tests.support.faults.models import BEHAVIOURS, UNWELL, Model, make_model
from tests.support.faults.record import Entry
from tests.support.faults.releases import SharedDeployment

DEPLOYMENTS = ["chat", "code"]
# Together about five times a disk, so that most starts of an unpopular version evict.
DISK_BYTES = 8_000_000
SHARD_BYTES = [300_000, 500_000, 700_000, 900_000, 1_500_000]
VERSIONS = 24
# Long enough to see that an unwell server is noticed.
UNWELL_HELD_S = 18


class Load:
    def __init__(self, caller: Caller, folder: Path, seed: int) -> None:
        self.caller = caller
        self.models: dict[str, Model] = {}
        self.states: dict[str, str] = {}
        self.running = True
        self.held: set[str] = set()
        """The starts that some client means to stop."""
        self.may_have_strays = False
        self._folder = folder
        self._seed = seed
        self._serial = itertools.count()
        self._recent: list[str] = []
        self._settled: list[Entry] = []

    async def prepare(self) -> None:
        rng, model = self._random("models"), None
        for index in range(VERSIONS):
            model = self._make(rng, sibling=model if index % 3 == 2 else None)
            self.models[f"m{index // 3}:v{index % 3}"] = model
        for batch in range(0, VERSIONS, 8):
            names = list(self.models)[batch : batch + 8]
            if not all(await asyncio.gather(*(self.publish(name, self.models[name]) for name in names))):
                raise RuntimeError("a publish failed before any fault; see the record")

    async def play(self) -> None:
        """Returns once `running` is false and every request has been settled and its starts stopped."""
        machines = await self.caller.list_all("/v1/machines?")
        clients = sum(machine["gpus"] for machine in machines) // 3
        await asyncio.gather(
            *(self._autoscale(self._random(f"client {index}")) for index in range(clients)),
            *(self._deploy(name, self._random(name)) for name in DEPLOYMENTS),
            self._race_publishes(self._random("publishes")),
            self._replay_keys(self._random("keys")),
            self._operate([machine["name"] for machine in machines], self._random("operator")),
            self._share_deployment(),
            self._try_canaries(),
            self._use_python_client(),
            self._keep_unwell(),
        )

    @asynccontextmanager
    async def stock_clients(self, readers: list[int], *version: str) -> AsyncIterator[None]:
        """Runs stock_client.py once for each number of readers. At the end each finishes its call."""
        command = [sys.executable, "-m", "tests.support.faults.stock_client"]
        command += [self.caller.recorder.folder, self.caller.cluster_file]
        processes = [
            await asyncio.create_subprocess_exec(
                *command, f"py-{self.new_key()}", str(count), *version, stdin=asyncio.subprocess.PIPE
            )
            for count in readers
        ]
        try:
            yield
            await asyncio.gather(*(process.communicate(b"end") for process in processes))
        finally:
            for process in processes:
                if process.returncode is None:
                    process.kill()

    async def _use_python_client(self) -> None:
        async with self.stock_clients([0], next(iter(self.models))):
            while self.running:
                await asyncio.sleep(0.2)

    async def _keep_unwell(self) -> None:
        """One server after another that soon fails its health check."""
        rng = self._random("unwell")
        while self.running:
            body = {"version": self._popular(rng), "replicas": 1, "runtime": rng.choice(UNWELL)}
            call = await self.caller.insist("POST", "/v1/starts", body | {"key": self.new_key()})
            ids = [start["id"] for start in call["reply"].get("items", []) if start["state"] != "refused"]
            self.held.update(ids)
            await self.wait_until_served(ids, patience_s=10)
            await asyncio.sleep(UNWELL_HELD_S if ids else 0.3)
            for start in ids:
                await self.caller.insist("DELETE", f"/v1/starts/{start}")
            self.held.difference_update(ids)

    async def _share_deployment(self) -> None:
        deployment = SharedDeployment(self.caller, list(self.models), self.new_key, lambda: self.running)
        await deployment.play(self._random("shared deployment"))
        await deployment.set_again()

    async def _try_canaries(self) -> None:
        deployment = TriedDeployment(self.caller, list(self.models), self.new_key, lambda: self.running)
        await deployment.play(self._random("canaries"))

    async def publish(self, version: str, model: Model, *options: str) -> bool:
        self.caller.recorder.note("offer", version=version, files=model.files)
        sent = time.time()
        status, output = await self.caller.command("publish", version, model.folder, *options)
        self.caller.recorder.note(
            "publish", version=version, files=model.files, sent=sent, saved=status == 0, output=output
        )
        return status == 0

    async def repair_origin(self) -> None:
        """What the manual tells an operator to do after the origin has lost a file."""
        for version in await self.caller.list_all("/v1/versions?"):
            name = version["version"]
            if version["origin_broken"] and name in self.models:
                await self.publish(name, self.models[name], "--repair")

    async def stop_strays(self) -> None:
        """Only once the catalog has given up writes can a start be live that no client will stop."""
        before: set[str] = set()
        while True:
            await asyncio.sleep(4)
            if self.may_have_strays:
                live = await self.caller.list_all("/v1/starts?state=live&")
                strays = {start["id"] for start in live if not start["deployment"]} - self.held
                if strays & before:
                    await self.caller.insist("POST", "/v1/stops", {"ids": sorted(strays & before)})
                before = strays

    def new_key(self) -> str:
        return f"k{self._seed}-{next(self._serial)}"

    def _random(self, purpose: str) -> Random:
        return Random(f"{self._seed} {purpose}")

    def _make(self, rng: Random, sibling: Model | None) -> Model:
        return make_model(self._folder / self.new_key(), rng, rng.choice(SHARD_BYTES), sibling)

    def _popular(self, rng: Random) -> str:
        if self._recent and rng.random() < 0.1:
            return rng.choice(self._recent[-3:])
        rank = rng.choices(range(VERSIONS), [1 / (rank + 1) for rank in range(VERSIONS)])[0]
        return list(self.models)[(rank + int(time.monotonic() / 7)) % VERSIONS]

    async def _autoscale(self, rng: Random) -> None:
        caller = self.caller
        while self.running:
            body = {
                "version": self._popular(rng),
                "replicas": rng.choices([1, 2, 3, 6, 12], [50, 25, 15, 7, 3])[0],
                "gpus": rng.choices([1, 2, 4], [85, 12, 3])[0],
                "runtime": rng.choices(list(BEHAVIOURS), list(BEHAVIOURS.values()))[0],
                "key": self.new_key(),
            }
            if body["runtime"] == "snooper":
                body["params"] = {"file": f"../{self._popular(rng).replace(':', '@')}/config.json"}
            if rng.random() < 0.15:
                caller.spawn(caller.call(caller.anyone(), "POST", "/v1/starts", body))
            call = await caller.insist("POST", "/v1/starts", body)
            starts = call["reply"]["items"] if call["status"] == 200 else []
            ids = [start["id"] for start in starts if start["state"] != "refused"]
            if starts:
                self._settled.append(body)
            if not ids:
                await asyncio.sleep(0.3)
                continue
            self.held.update(ids)
            caller.spawn(caller.call(caller.anyone(), "GET", f"/v1/starts/{ids[0]}"))
            await self.wait_until_served(ids, patience_s=rng.choices([0.05, 2, 25], [8, 72, 20])[0])
            await asyncio.sleep(rng.choices([0.02, 0.3, 1, 12], [45, 40, 13, 2])[0])
            if len(ids) == 1:
                await caller.insist("DELETE", f"/v1/starts/{ids[0]}")
            else:
                await caller.insist("POST", "/v1/stops", {"ids": ids})
            self.held.difference_update(ids)
            caller.spawn(caller.call(caller.anyone(), "POST", "/v1/lookups", {"ids": ids}))

    async def wait_until_served(self, ids: list[str], patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline and any(
            self.states.get(start, "queued") in ("queued", "placed") for start in ids
        ):
            await asyncio.sleep(0.05)

    async def _replay_keys(self, rng: Random) -> None:
        while self.running:
            await asyncio.sleep(0.3)
            if self._settled:
                body = rng.choice(self._settled[rng.choice([-20, 0]) :])
                if rng.random() < 0.3:
                    body = body | {"replicas": body["replicas"] + 1}
                await self.caller.insist("POST", "/v1/starts", body)

    async def _deploy(self, name: str, rng: Random) -> None:
        version = self._popular(rng)
        while self.running:
            if rng.random() < 0.3:
                version = rng.choice(list(self.models))
            body = {"version": version, "replicas": rng.randint(1, 4), "runtime": "plain", "drain_s": 0.5}
            await self.caller.insist("PUT", f"/v1/deployments/{name}", body, key=self.new_key())
            await asyncio.sleep(rng.uniform(0.5, 5))
            if self.may_have_strays and not self.running:
                # The manual tells an operator to set each deployment again after a restore.
                await self.caller.insist("PUT", f"/v1/deployments/{name}", body, key=self.new_key())

    async def _race_publishes(self, rng: Random) -> None:
        """Two uploads and a manifest of files that the origin has already, all under one name."""
        caller = self.caller
        while self.running:
            name = f"race:{self.new_key()}"
            old = rng.choice(list(self.models.values()))
            rivals = [self._make(rng, sibling=old), self._make(rng, sibling=None)]
            await asyncio.gather(
                *(self.publish(name, model) for model in rivals),
                self._put_version(name, old, after_s=rng.uniform(0.2, 2)),
            )
            self._recent.append(name)
            earlier = rng.choice(self._recent)
            if rng.random() < 0.3:
                await caller.insist("POST", f"/v1/versions/{earlier}/retire")
                await caller.call(caller.anyone(), "POST", f"/v1/versions/{earlier}/purge")
            await self._put_version(earlier, rng.choice(list(self.models.values())), after_s=0)
            for version in (name, earlier):
                await caller.insist("GET", f"/v1/versions/{version}")
            await asyncio.sleep(1)

    async def _put_version(self, name: str, model: Model, after_s: float) -> None:
        await asyncio.sleep(after_s)
        caller = self.caller
        caller.recorder.note("offer", version=name, files=model.files)
        await caller.call(caller.anyone(), "PUT", f"/v1/versions/{name}", {"files": model.files})

    async def _operate(self, machines: list[str], rng: Random) -> None:
        while self.running:
            await asyncio.sleep(rng.uniform(2, 6))
            chosen = {"machines": [rng.choice(machines)]}
            action = rng.choice(["cordon", "drain", "declare-dead", "verify", "warm", "warm"])
            if action == "verify":
                await self.caller.call(self.caller.anyone(), "POST", "/v1/verifications", chosen)
            elif action == "warm":
                path = f"/v1/versions/{self._popular(rng)}/warm"
                await self.caller.insist("POST", path, {"copies": 3}, key=self.new_key())
            else:
                began = time.time()
                await self.caller.insist("POST", f"/v1/fleet/{action}", chosen, key=self.new_key())
                await asyncio.sleep(rng.choice([0.5, 0.5, 6]))
                await self.caller.insist("POST", "/v1/fleet/uncordon", chosen, key=self.new_key())
                self.caller.recorder.note("operation", action=action, nodes=chosen["machines"], began=began)
