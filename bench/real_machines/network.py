"""What the network gives plain TCP while every machine sends and receives at once, as in a burst.

Run it on every host with the same `--hosts` and `--at`. Each sends to a few others, picked afresh for each
`--at`, and prints what it received.
"""

import argparse
import json
import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

BLOCK = os.urandom(256 * 1024)
RAMP_SHARE = 0.3
"""Of the time, left out of the steady rate."""


def send(host: str, port: int, until: float) -> float:
    """Returns how long connecting took."""
    began = time.time()
    with socket.create_connection((host, port), timeout=until - began) as connection:
        connect_s = time.time() - began
        while time.time() < until:
            connection.sendall(BLOCK)
    return connect_s


def receive(listener: socket.socket, arrivals: list[tuple[float, int]]) -> None:
    buffer = bytearray(len(BLOCK))
    with listener.accept()[0] as connection:
        while count := connection.recv_into(buffer):
            arrivals.append((time.time(), count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--me", required=True, help="this machine, as named in --hosts")
    parser.add_argument("--at", type=float, required=True, help="the Unix time at which to begin")
    parser.add_argument("--seconds", type=float, default=12.0)
    parser.add_argument("--streams", type=int, default=4)
    parser.add_argument("--port", type=int, default=7500)
    options = parser.parse_args()
    until, steady_from = options.at + options.seconds, options.at + RAMP_SHARE * options.seconds
    ring = random.Random(options.at).sample(options.hosts, len(options.hosts))
    targets = [ring[(ring.index(options.me) + 1 + step) % len(ring)] for step in range(options.streams)]

    arrivals: list[tuple[float, int]] = []
    with socket.create_server(("", options.port)) as listener, ThreadPoolExecutor(len(targets)) as pool:
        readers = [threading.Thread(target=receive, args=(listener, arrivals), daemon=True) for _ in targets]
        for reader in readers:
            reader.start()
        time.sleep(options.at - time.time())
        connect_s = list(pool.map(lambda host: send(host, options.port, until), targets))
        for reader in readers:
            reader.join(options.seconds)
    steady_bytes = sum(count for at, count in arrivals if steady_from <= at < until)
    rate = round(steady_bytes / (until - steady_from))
    print(json.dumps({"bytes_per_s": rate, "connect_s": round(max(connect_s), 3)}))


if __name__ == "__main__":
    main()
