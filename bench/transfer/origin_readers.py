"""The own origin's rate, processor time and memory, while few or many readers fetch 8 MiB at a time over TLS.

python -m bench.transfer.origin_readers [READERS ...]
"""

import http.client
import multiprocessing
import os
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from tests.support.origin.stand_in import configure_origin, origin_process
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role

OBJECT_BYTES, PROCESSES, SECONDS = 8 << 20, 16, 5


def connect(url: str) -> http.client.HTTPSConnection:
    return http.client.HTTPSConnection(url.partition("//")[2], context=ssl._create_unverified_context())


def read_for_a_while(url: str, headers: dict[str, str], readers: int) -> int:
    def read(_: int) -> int:
        connection, buffer, count = connect(url), bytearray(OBJECT_BYTES), 0
        while time.monotonic() < until:
            connection.request("GET", "/weightline/a", headers=headers)
            count += connection.getresponse().readinto(buffer)
        return count

    until = time.monotonic() + SECONDS
    with ThreadPoolExecutor(readers) as threads:
        return sum(threads.map(read, range(readers)))


def main(counts: list[int]) -> None:
    with TemporaryDirectory() as name, multiprocessing.Pool(PROCESSES) as pool:
        folder = Path(name)
        Authority.create(folder / "authority").issue(folder / "keys", Role.CONTROLLER, "o", ["127.0.0.1"])
        with origin_process(configure_origin(folder, credentials=str(folder / "keys"))) as origin:
            headers, process = (
                {"authorization": f"Bearer {origin.admin_token}"},
                psutil.Process(origin.process.pid),
            )
            (writer := connect(origin.url)).request("PUT", "/weightline/a", os.urandom(OBJECT_BYTES), headers)
            assert writer.getresponse().status == 200
            for count in counts:
                began_at, used_s = time.monotonic(), sum(process.cpu_times()[:2])
                share = origin.url, headers, max(count // PROCESSES, 1)
                gb = sum(pool.starmap(read_for_a_while, [share] * min(count, PROCESSES))) / 1e9
                rate, cost = gb / (time.monotonic() - began_at), (sum(process.cpu_times()[:2]) - used_s) / gb
                peak_kib = int(
                    Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]
                )
                print(
                    f"{count} readers: {rate:.2f} GB/s, {cost:.2f} core-s a GB, peak {peak_kib // 1024} MiB"
                )


if __name__ == "__main__":
    main([int(each) for each in sys.argv[1:]] or [16, 128, 1024])
