"""Groups of every size that contend for the same machines, among lone starts and beside deployments."""

import asyncio
import json
import time
from random import Random

from tests.support.faults.groups import parts
from tests.support.faults.load import DEPLOYMENTS, Load
from tests.support.faults.local import Local, hash_folder
from tests.support.faults.models import Model
from tests.support.faults.record import Entry

RUNTIME = "member"
LOOK_UP_EVERY_S = 5


class GroupLoad(Load):
    def __init__(self, local: Local, *arguments: object, priorities: bool) -> None:
        super().__init__(*arguments)
        self._local, self._priorities = local, priorities

    async def play(self) -> None:
        machines = self._local.machines
        await asyncio.gather(
            *(self._ask(self._random(f"client {index}")) for index in range(len(machines))),
            *(self._deploy(name, self._random(name)) for name in DEPLOYMENTS),
            self._replay_keys(self._random("keys")),
            self._operate(machines, self._random("operator")),
            self._witness_launches(),
        )

    def _size(self, rng: Random) -> int:
        return rng.randint(1, len(self._local.machines) - 1)

    def _standing(self, rng: Random) -> Entry:
        return {"priority": rng.randint(0, 3), "preemptible": rng.random() < 0.7} if self._priorities else {}

    async def _ask(self, rng: Random) -> None:
        while self.running:
            body = {
                "version": self._popular(rng),
                "replicas": rng.choice([1, 1, 2]),
                "machines": self._size(rng),
                "gpus": rng.choice([1, 2, 4]),
                "runtime": RUNTIME,
                "key": self.new_key(),
                **self._standing(rng),
            }
            asked_at = time.time()
            starts = (await self.caller.insist("POST", "/v1/starts", body))["reply"].get("items", [])
            ids = [start["id"] for start in starts if start["state"] != "refused"]
            self._settled += [body] * bool(starts)
            self.held.update(ids)
            await self._wait_unless_forgotten(ids, asked_at, rng.choices([0.05, 0.5, 120], [1, 1, 8])[0])
            await asyncio.sleep(rng.choice([4, 15] if body.get("preemptible") else [0.3, 1, 4]))
            await self.caller.insist("POST", "/v1/stops", {"ids": ids})
            self.held.difference_update(ids)

    async def _wait_unless_forgotten(self, ids: list[str], since: float, patience_s: float) -> None:
        """A restore drops the starts that were made after its backup, and no event says so."""
        deadline = time.monotonic() + patience_s
        while ids and (left_s := deadline - time.monotonic()) > 0:
            await self.wait_until_served(ids, min(left_s, LOOK_UP_EVERY_S))
            ids = [start for start in ids if self.states.get(start, "queued") in ("queued", "placed")]
            for start in list(ids):
                if (await self.caller.insist("GET", f"/v1/starts/{start}"))["status"] == 404:
                    self.caller.recorder.note("forgotten", start=start, since=since)
                    ids.remove(start)

    async def _deploy(self, name: str, rng: Random) -> None:
        body = {"runtime": RUNTIME, "drain_s": 0.5}
        while self.running:
            if "version" not in body or rng.random() < 0.4:
                body |= {"version": self._popular(rng), "machines": rng.choice([2, 3])}
            body |= {"replicas": rng.randint(1, 2), **self._standing(rng)}
            await self.caller.insist("PUT", f"/v1/deployments/{name}", body, key=self.new_key())
            await asyncio.sleep(rng.uniform(2, 10))
        await self.caller.insist("PUT", f"/v1/deployments/{name}", body, key=self.new_key())

    async def _witness_launches(self) -> None:
        """As soon as a group's first server has begun, it looks at the disk of every member."""
        seen = set()
        with (self.caller.recorder.folder / "members.jsonl").open("a+") as lines:
            lines.seek(0)
            while self.running:
                for entry in map(json.loads, lines.readlines()):
                    if entry["start"] not in seen:
                        seen.add(entry["start"])
                        self.caller.spawn(self._witness(entry))
                await asyncio.sleep(0.02)

    async def _witness(self, began: Entry) -> None:
        folder, disks = began["version"].replace(":", "@"), self._local.disks
        files = {file["path"]: file["sha256"] for file in self.models[began["version"]].files}

        def holders() -> list[str]:
            places = ("staging", "copies")
            return [
                m + suffix
                for m in disks
                for suffix, own in parts.copies_of(files).items()
                if any(hash_folder(disks[m] / each / (folder + suffix)) == own for each in places)
            ]

        whole_on, looked_at = await asyncio.to_thread(holders), time.time()
        start = (await self.caller.insist("GET", f"/v1/starts/{began['start']}"))["reply"]
        self.caller.recorder.note("launch_seen", start=start, whole_on=whole_on, looked_at=looked_at)


class PartsLoad(GroupLoad):
    """Every version is in parts. Half of the requests still ask for any size, and so mostly for the whole."""

    def _make(self, rng: Random, sibling: Model | None) -> Model:
        return parts.with_ranks(super()._make(rng, sibling), rng)

    def _size(self, rng: Random) -> int:
        return rng.choice([len(parts.OWN), super()._size(rng)])

    async def publish(self, version: str, model: Model, *options: str) -> bool:
        return await super().publish(version, model, "--part", parts.PATTERN, *options)
