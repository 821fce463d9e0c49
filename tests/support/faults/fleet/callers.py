"""Who calls which site, and through which. Each entry of theirs says so."""

import hashlib
import itertools
import json
import secrets
from pathlib import Path
from random import Random
from typing import Any

from tests.support.faults.caller import Caller
from tests.support.faults.fleet.cluster import Fleet
from tests.support.faults.fleet.plan import ADMIN
from tests.support.faults.record import Entry, Recorder


class Signed(Recorder):
    def __init__(self, path: Path, **signature: str) -> None:
        super().__init__(path)
        self._signature = signature

    def note(self, kind: str, **facts: Any) -> None:
        super().note(kind, **self._signature | facts)


class SiteCaller(Caller):
    def __init__(
        self, file: Path, recorder: Recorder, rng: Random, names: list[str], far: str | None
    ) -> None:
        super().__init__(file, recorder, rng)
        self.urls, self.controllers = dict(zip(names, self.urls.values(), strict=True)), names
        self._far = far

    async def call(
        self, controller: str, method: str, path: str, body: Entry | None = None, key: str | None = None
    ) -> Entry:
        if self._far:
            path += f"{'&' if '?' in path else '?'}site={self._far}"
        return await super().call(controller, method, path, body, key)


class Callers:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.running = fleet, True
        self._log = fleet.folder / "record" / "clients.jsonl"
        self.recorder = Recorder(self._log)
        self.tokens: dict[str, str] = {}
        """By name. A team's own is called as the team is."""
        self.teams: list[str] = []
        """Those whose tokens every trusted site knows."""
        self._seed, self._serial = seed, itertools.count()
        self._made: dict[tuple[str, str, str], Caller] = {}

    def at(self, site: str, who: str = ADMIN, via: str | None = None) -> Caller:
        """A guest knows no named token, so those reach it through a trusted site."""
        trusted = self.fleet.trusted
        via = via or (site if site in trusted or (who == ADMIN and site != "all") else trusted[0])
        if (site, who, via) not in self._made:
            self._made[site, who, via] = SiteCaller(
                self.file_of(via, who),
                Signed(self._log, site=site, who=who, via=via),
                self.random(f"{site} {who} {via}"),
                self.fleet.sites[via]["controllers"],
                None if via == site else site,
            )
        return self._made[site, who, via]

    def file_of(self, site: str, who: str) -> Path:
        file = self.fleet.cluster_file_of(site)
        if who == ADMIN:
            return file
        if not (own := file.with_name(f"cluster-{who}.json")).exists():
            own.write_text(json.dumps(json.loads(file.read_text()) | {"token": self.tokens[who]}))
        return own

    async def make_token(self, site: str, name: str, role: str, team: str) -> Entry:
        secret = self.tokens.setdefault(name, f"wl_{secrets.token_hex(32)}")
        body = {
            "name": name,
            "role": role,
            "team": team,
            "sha256": hashlib.sha256(secret.encode()).hexdigest(),
        }
        return await self.at(site).insist("POST", "/v1/tokens", body, self.new_key())

    def new_key(self) -> str:
        return f"k{self._seed}-{next(self._serial)}"

    def random(self, purpose: str) -> Random:
        return Random(f"{self._seed} {purpose}")

    async def close(self) -> None:
        for caller in self._made.values():
            await caller.close()
