"""A client whose deployments a test sets, for the bridge's parts."""

import asyncio
from collections.abc import Callable
from types import SimpleNamespace

from tests.support.clusters.local import PATIENCE_S
from weightline.bridge.directory import Directory, Replica
from weightline.records.reasons import Code, WeightlineError


def deployment(replicas: int, name: str = "chat", **more: object) -> SimpleNamespace:
    fields = {"name": name, "replicas": replicas, "serving": replicas, "unconfirmed": 0, "etag": "0"}
    return SimpleNamespace(**fields | {"reason": None} | more)


def directory_of(endpoints: dict[str, list[str]], directory: Directory | None = None) -> Directory:
    directory = directory or Directory()
    directory.take_replicas(
        {name: [Replica(f"id{at}", "m:1", "m0", at) for at in listed] for name, listed in endpoints.items()}
    )
    directory.take_names(endpoints)
    return directory


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.01)


class ScriptedClient:
    def __init__(self, *deployments: SimpleNamespace) -> None:
        self.held = {each.name: each for each in deployments}
        self.writes: list[tuple[str, int]] = []
        self.reads = 0
        self.error: WeightlineError | None = None

    def deployments(self) -> list[SimpleNamespace]:
        self.reads += 1
        if self.error:
            raise self.error
        return list(self.held.values())

    def get_deployment(self, name: str) -> SimpleNamespace:
        return next(each for each in self.deployments() if each.name == name)

    def update_deployment(self, name: str, if_match: str, replicas: int) -> None:
        if if_match != self.held[name].etag:
            raise WeightlineError(Code.CONFLICT, "it has changed", "etag_mismatch")
        self.writes.append((name, replicas))
        self.held[name] = deployment(replicas, name, etag=str(len(self.writes)))
