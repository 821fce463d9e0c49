"""The calls that the loads make, through the public API alone. All that is sent and answered is noted."""

import json
import tempfile
import time
import uuid
from collections.abc import Callable, Sequence
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import Any, TypeVar

from bench.fleet.notes import Notes
from bench.fleet.plan import GPUS, Plan
from bench.real_machines.client import PATIENCE_S, until
from weightline.client import Client, Code, WeightlineError
from weightline.lab.bench.server import digest_of
from weightline.records.views import StartView

RUNTIME = "checked"
DIGESTS = "digests.json"
_PASSING = (Code.CATALOG_UNAVAILABLE, Code.OVERLOADED, Code.ORIGIN_UNAVAILABLE)
_STOPS_A_CALL = 4000
T = TypeVar("T")


class Caller:
    def __init__(self, setup: Path, logs: Path) -> None:
        self.plan, self.notes, self.rng = Plan.load(setup), Notes(logs), Random()
        self.client = Client.from_file(setup / "cluster.json")
        self._digests = json.loads((logs / DIGESTS).read_text()) if (logs / DIGESTS).exists() else {}
        self._zipf = list(accumulate(1 / rank for rank in range(1, self.plan.versions + 1)))

    def insist(self, call: str, function: Callable[[], T]) -> T:
        """Repeats a call whose outcome is unknown, or that was turned away for now."""
        deadline = time.time() + PATIENCE_S
        while True:
            try:
                return function()
            except WeightlineError as error:
                self.notes.add("errors", call=call, reason=error.reason)
                if time.time() > deadline or error.reason.code not in _PASSING:
                    raise
                time.sleep(0.5)

    def await_machines(self) -> None:
        began, count = time.time(), len(self.plan.agents)
        until("the machines", lambda: self.client.status().machines.get("ready") == count)
        print(f"{count} machines with {self.client.status().copies} copies after {time.time() - began:.0f} s")

    def free_machines(self) -> int:
        machines = self.insist("machines", lambda: list(self.client.machines()))
        return sum(each.free_gpus == GPUS and each.state == "ready" for each in machines)

    def popular(self, share: float = 1.0) -> str:
        """One of that share of the versions, by Zipf's law."""
        count = int(share * self.plan.versions)
        return self.rng.choices(self.plan.catalog[:count], cum_weights=self._zipf[:count])[0]

    def publish(self, version: str, gpus: int | None = None) -> str:
        """Returns the digest that its servers expect."""
        model = self.plan.model(version)
        with tempfile.TemporaryDirectory() as folder:
            self._digests[version] = digest_of(str(self.plan.write(model, Path(folder))))
            self.insist(
                "publish", lambda: self.client.publish(version, folder, gpus=gpus or model.gpus, warm=0)
            )
        return self._digests[version]

    def publish_fresh(self, label: str, size: int, gpus: int | None = None) -> str:
        self.publish(version := f"{label}.{uuid.uuid4().hex[:6]}-{size}:v1", gpus)
        return version

    def options(self, version: str) -> dict[str, Any]:
        return {"runtime": RUNTIME, "params": {"digest": self._digests[version]}}

    def start(
        self, label: str, version: str, replicas: int = 1, gpus: int | None = None, due: float | None = None
    ) -> list[StartView]:
        """A wait counts from `due`, so a client that falls behind hides nothing."""
        sent, options = time.time(), {"key": uuid.uuid4().hex, "gpus": gpus, **self.options(version)}
        starts = self.insist("start", lambda: self.client.start(version, replicas, **options))
        ids, gpus = [each.id for each in starts], gpus or self.plan.model(version).gpus
        self.notes.add(
            "requests", label=label, due=due or sent, sent=sent, version=version, gpus=gpus, ids=ids
        )
        return starts

    def stop(self, ids: Sequence[str]) -> None:
        for at in range(0, len(ids), _STOPS_A_CALL):
            self.notes.add("stops", ids=(some := ids[at : at + _STOPS_A_CALL]))
            self.insist("stop", lambda some=some: self.client.stop(some))
