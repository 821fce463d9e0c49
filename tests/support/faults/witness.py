"""Notes when a host was off, frozen or cut off, for runs whose faults come from outside.

Usage: witness.py RECORD_FOLDER PORT OWN_NAME HOST... host.py starts it beside its node, so that both
suffer the same faults. Witnesses greet each other over UDP.
"""

import contextlib
import socket
import sys
import time
from pathlib import Path

from tests.support.faults.record import Recorder, steady_clock

PERIOD_S = 0.25


def main(folder: str, port: str, name: str, *hosts: str) -> None:
    recorder = Recorder(Path(folder) / f"witness-{name}.jsonl", steady_clock(Path(folder)))
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("", int(port)))
    line.setblocking(False)
    recorder.note("boot", node=name)
    while True:
        for host in hosts:
            with contextlib.suppress(OSError):
                line.sendto(name.encode(), (host, int(port)))
        time.sleep(PERIOD_S)
        heard = set()
        with contextlib.suppress(BlockingIOError):
            while True:
                heard.add(line.recv(100).decode())
        recorder.note("pulse", node=name, heard=sorted(heard))


if __name__ == "__main__":
    main(*sys.argv[1:])
