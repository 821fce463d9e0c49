"""What the console's calls cost a controller with a large, made-up state: python -m bench.api.console_calls

The handlers are the real ones. The catalog is a dictionary, so reads from etcd are not in the times.
"""

import argparse
import asyncio
import gc
import random
import time
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from typing import Any

import msgspec

from weightline.controller.api import snapshot, waits
from weightline.controller.api.context import Api
from weightline.policy.state import CatalogState
from weightline.policy.telemetry import Telemetry
from weightline.records.machines import Machine, MachineSpec
from weightline.records.starts import CopySource, EndedStart, Start, StartSpec, State, start_id

MACHINES, RUNNING, ENDED = 10_000, 20_000, 250_000
WEEK_S = 7 * 86_400


def made_up_core(now: float) -> Any:
    rng, state = random.Random(0), CatalogState()
    for i in range(MACHINES):
        spec = MachineSpec(
            rack=f"r{i // 40}", gpus=8, disk_bytes=1, disk_cap_bytes=1, peer_address="", runtimes={}
        )
        state.apply(Machine(f"m{i}", spec, 1, ""))
    ended = {}
    for i in range(RUNNING + ENDED):
        at = now - rng.uniform(0, WEEK_S)
        start = Start(
            start_id(at, 0, i),
            StartSpec(f"model-{rng.randrange(400)}:v1"),
            State.RUNNING if i < RUNNING else State.STOPPED,
            at,
            machine=f"m{i % MACHINES}",
            running_at=at + rng.lognormvariate(0, 1.5),
            source=rng.choice(list(CopySource)),
        )
        if i < RUNNING:
            state.apply(start)
        else:
            ended[start.name] = EndedStart(start.name, start)
    history = [ended[id] for id in sorted(ended)]

    async def scan(_: type, after: str, limit: int) -> list[EndedStart]:
        return [record for record in history if record.name > after][:limit]

    async def read(_: type, ids: list[str]) -> dict[str, EndedStart]:
        return {id: ended[id] for id in ids}

    async def nothing() -> None:
        pass

    catalog = SimpleNamespace(
        state=state,
        loaded=True,
        loads=1,
        generation=1,
        format=2,
        revision=1,
        members=(),
        scan=scan,
        read=read,
    )
    return SimpleNamespace(
        sites=SimpleNamespace(me=None, serve=lambda *_: None, publish=lambda *_: None),
        catalog=catalog,
        tokens=None,
        telemetry=Telemetry(),
        subscribe=lambda _: None,
        barrier=nothing,
        await_fleet=nothing,
        now=lambda: now,
        monotonic=time.monotonic,
        controllers=dict,
        leader=str,
        notices=list,
    )


async def measure(title: str, call: Callable[[], Awaitable[object]]) -> None:
    times = []
    for _ in range(2):
        began = time.process_time()
        size = len(msgspec.json.encode(await call()))
        times.append(1000 * (time.process_time() - began))
    print(f"{title}: {times[0]:.0f} ms of CPU, {times[1]:.1f} ms when asked again, {size / 1000:.0f} kB")


async def main() -> None:
    api = Api(made_up_core(time.time()))
    await api.find_starts(tuple(State), (), "", RUNNING + ENDED, False)
    gc.freeze()
    await measure("snapshot", lambda: snapshot.read_snapshot(api, snapshot.SnapshotQuery()))
    await measure("waits of an hour", lambda: waits.read_waits(api, waits.WaitsQuery()))
    await measure("waits of a week", lambda: waits.read_waits(api, waits.WaitsQuery(window_s=WEEK_S)))
    await measure("newest starts", lambda: waits.search_starts(api, waits.SearchQuery()))
    await measure("search with no match", lambda: waits.search_starts(api, waits.SearchQuery(search="zz")))
    slowest = waits.SearchQuery(show="slowest", window_s=WEEK_S)
    await measure("slowest of a week", lambda: waits.search_starts(api, slowest))


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    asyncio.run(main())
