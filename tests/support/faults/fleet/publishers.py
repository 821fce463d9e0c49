"""The versions of a run: a shelf with various terms, streams of deltas, and names that sites race for."""

import asyncio
import hashlib
import itertools
import time
from random import Random
from urllib.parse import quote

import msgspec

from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.plan import ADMIN, STREAMS, team_of
from tests.support.faults.groups import parts
from tests.support.faults.models import Model, make_model
from tests.support.faults.record import Entry
from tests.support.publish.deltas import next_release
from weightline.client import Client, WeightlineError

SHELF = [f"{owner}m{number}:v1" for number in range(6) for owner in ("", "search/", "ads/")]
ADAPTERS = [f"lora:v{number}" for number in range(4)]


class Publishers:
    def __init__(self, callers: Callers) -> None:
        self._callers, self._fleet = callers, callers.fleet
        self.saved: dict[str, Entry] = {}
        """The options with which each version was saved, oldest first."""
        guests = [site for site in self._fleet.sites if site not in self._fleet.trusted]
        self._open: Entry = {"allow_guest": guests} if guests else {}
        narrow = [{"only_in": ["eu"]}, self._open | {"only_in": ["ohio"]}] if guests else []
        self._terms = [self._open, self._open, {}, *narrow]

    def tags_of(self, stream: str) -> list[str]:
        return [version for version in self.saved if version.startswith(f"{stream}:")]

    async def prepare(self) -> None:
        rng, model = self._callers.random("shelf"), None
        for version, terms in zip(SHELF, itertools.cycle(self._terms)):
            model = self._make(rng, rng.choice([300_000, 500_000, 900_000]), rng.choice([None, None, model]))
            await self._save(version, model, terms, rng)
        for version in ADAPTERS:
            await self._save(version, self._make(rng, 60_000), self._open, rng)

    async def play(self) -> None:
        await asyncio.gather(*map(self._stream, STREAMS), self._race())

    async def _stream(self, name: str) -> None:
        callers, rng, options = self._callers, self._callers.random(name), dict(self._open)
        model = self._make(rng, 200_000 if name == "big" else 500_000)
        if name == "big":
            model, options = parts.with_ranks(model, rng), options | {"part": [parts.PATTERN]}
        while not callers.teams:
            await asyncio.sleep(0.2)
        who = f"{team}-trainer" if (team := team_of(name)) else ADMIN
        await self._save(f"{name}:0", model, options, rng, who)
        rule = f"/v1/retention/{quote(name, safe='')}", {"last": STREAMS[name]}
        await callers.at(self._fleet.trusted[0]).insist("PUT", *rule, callers.new_key())
        for number in itertools.count(1):
            await asyncio.sleep(rng.choice([2, 6, 10, 15]))
            if not callers.running:
                return
            delta = {"base": f"{name}:{number - 1}", "base_dir": str(model.folder)}
            model = self._after(model)
            await self._save(
                f"{name}:{number}", model, options | delta | {"in_memory": team != "ads"}, rng, who
            )

    async def _race(self) -> None:
        """Every trusted site saves other bytes under one name."""
        callers, rng = self._callers, self._callers.random("races")
        while callers.running:
            name = f"race:{callers.new_key()}"
            rivals = {
                site: (self._make(rng, 100_000), rng.choice(self._terms)) for site in self._fleet.trusted
            }
            await asyncio.gather(*(self._publish(site, ADMIN, name, *rivals[site]) for site in rivals))
            for site in self._fleet.sites:
                caller, version = callers.at(site), rng.choice([name, rng.choice(list(self.saved))])
                caller.spawn(caller.call(caller.anyone(), "GET", f"/v1/versions/{quote(version, safe=':')}"))
            await asyncio.sleep(rng.uniform(1, 6))

    def _make(self, rng: Random, shard_bytes: int, sibling: Model | None = None) -> Model:
        return make_model(self._fleet.folder / "models" / self._callers.new_key(), rng, shard_bytes, sibling)

    def _after(self, base: Model) -> Model:
        folder = next_release(base.folder, base.folder.with_name(self._callers.new_key()))
        hashes = (hashlib.sha256((folder / file["path"]).read_bytes()).hexdigest() for file in base.files)
        return Model(folder, [file | {"sha256": new} for file, new in zip(base.files, hashes, strict=True)])

    async def _save(self, version: str, model: Model, options: Entry, rng: Random, who: str = ADMIN) -> None:
        while not await self._publish(rng.choice(self._fleet.trusted), who, version, model, options):
            await asyncio.sleep(1)

    async def _publish(self, site: str, who: str, version: str, model: Model, options: Entry) -> bool:
        def publish() -> Entry:
            try:
                with Client.from_file(file) as client:
                    view = client.publish(version, model.folder, **options)
            except WeightlineError as error:
                return {"saved": False, "output": str(msgspec.to_builtins(error.reason))}
            return {"saved": True, "output": "", "delta_bytes": view.delta_bytes}

        file, recorder = self._callers.file_of(site, who), self._callers.recorder
        offer = {
            "version": version,
            "files": model.files,
            "options": options,
            "sent": time.time(),
            "via": site,
        }
        recorder.note("offer", **offer)
        recorder.note("publish", **offer, **(outcome := await asyncio.to_thread(publish)))
        if outcome["saved"]:
            self.saved[version] = options
        return outcome["saved"]
