"""The own origin's rate and processor time for small requests over TLS, from few or many callers.

python -m bench.transfer.origin_requests [CALLERS ...]
"""

import asyncio
import os
import sys
import time
from collections.abc import Awaitable, Callable
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from tests.support.origin.stand_in import configure_origin, origin_process
from weightline.common.config import OriginAccess
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.origin.tasks import together

OBJECT_BYTES, SECONDS = 200_000, 2


async def repeat(request: Callable[[], Awaitable[object]], callers: int, seconds: float) -> int:
    async def call() -> None:
        while time.monotonic() < until:
            await request()
            next(done)

    until, done = time.monotonic() + seconds, count()
    await together(*(call() for _ in range(callers)))
    return next(done)


async def measure(bucket: Bucket, origin: psutil.Process, callers: int) -> None:
    folder = f"{layout.FILES}/{os.urandom(32).hex()}"
    await bucket.put(f"{folder}/a", os.urandom(OBJECT_BYTES))
    cases: dict[str, Callable[[], Awaitable[object]]] = {
        "read": lambda: bucket.get(f"{folder}/a"),
        "list": lambda: bucket.sizes(folder),
        "write": lambda: bucket.put(f"{layout.USES}/{os.urandom(32).hex()}/a", b"a"),
    }
    shown = []
    for name, request in cases.items():
        await repeat(request, callers, SECONDS / 8)
        began_at, used_s = time.monotonic(), sum(origin.cpu_times()[:2])
        done = await repeat(request, callers, SECONDS)
        rate, each_s = done / (time.monotonic() - began_at), (sum(origin.cpu_times()[:2]) - used_s) / done
        shown.append(f"{name} {rate:.0f} a second at {each_s * 1e6:.0f} us")
    print(f"{callers} callers: {', '.join(shown)}", flush=True)


def main(counts: list[int]) -> None:
    with TemporaryDirectory(dir="/dev/shm") as name:
        folder = Path(name)
        Authority.create(folder / "authority").issue(folder / "keys", Role.CONTROLLER, "o", ["127.0.0.1"])
        with origin_process(configure_origin(folder, credentials=str(folder / "keys"))) as origin:
            access = OriginAccess(url=origin.url, ca_file=str(folder / "keys/ca.pem"))
            for callers in counts:
                bucket = Bucket(access, token=origin.admin_token)
                asyncio.run(measure(bucket, psutil.Process(origin.process.pid), callers))


if __name__ == "__main__":
    main([int(each) for each in sys.argv[1:]] or [1, 32])
