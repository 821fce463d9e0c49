"""Publishes and purges of the same files race while the origin and controllers fail."""

import asyncio
import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count, takewhile

from tests.support.clusters.local import eventually
from tests.support.origin.stand_in import noise, read_all, write_folder
from weightline.client import ClusterFile
from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.records.reasons import Code, WeightlineError

CONTENTS = [noise(size, n) for size in (100, 300_000, 9_000_000) for n in range(2)]
FAULTS = [("kill", "restart", "origin"), ("pause", "resume", "origin"), ("cut", "heal", "origin")]
FAULTS += [("pause", "resume", f"c{n}") for n in range(3)] + [("kill", "restart", "c0")]
PASSING = (Code.ORIGIN_UNAVAILABLE, Code.CATALOG_UNAVAILABLE, Code.CONFLICT)


def persist(call, *arguments, **options):
    def attempt():
        try:
            return call(*arguments, **options)
        except WeightlineError as error:
            if error.reason.code not in PASSING:
                raise

    return eventually(attempt)


def test_every_acknowledged_version_has_its_bytes_until_it_is_purged(up, tmp_path):
    cluster = up(machines=1)
    described = ClusterFile.load(cluster.layout.cluster_file)
    stopping = threading.Event()

    async def read_back(version):
        origin = Origin(OriginAccess(url=described.origin), token=described.token)
        ((manifest, _),) = (c for c in await origin.claims_beyond(purged) if c[0].version == version)
        return await read_all(origin, manifest.files)

    def churn(lane):
        rng = random.Random(lane)
        with cluster.client() as client:
            for turn in takewhile(lambda _: not stopping.is_set(), count()):
                version, files = f"lane{lane}:{turn}", dict(zip("ab", rng.sample(CONTENTS, 2), strict=True))
                persist(client.publish, version, write_folder(tmp_path / str(lane), files), warm=0)
                time.sleep(rng.uniform(0, 0.05))
                assert persist(lambda name: asyncio.run(read_back(name)), version) == files
                persist(client.retire, version)
                freed.append(persist(client.purge, version).freed_bytes)
                purged.append(version)

    purged: list[str] = []
    freed: list[int] = []
    with ThreadPoolExecutor(4) as threads:
        lanes = [threads.submit(churn, lane) for lane in range(4)]
        try:
            for fault, undo, node in FAULTS:
                time.sleep(1)
                cluster.fault(fault, node)
                time.sleep(1.5)
                cluster.fault(undo, node)
            # Each lane was at work through the faults, and gets on after them.
            last = len(purged)
            eventually(lambda: any(map(Future.done, lanes)) or len({v[:5] for v in purged[last:]}) == 4)
        finally:
            stopping.set()
        for lane in lanes:
            lane.result()
    assert {f"lane{lane}:0" for lane in range(4)} <= set(purged)
    assert sum(freed) > 0
    print(f"{len(purged)} versions were published, read back and purged")
