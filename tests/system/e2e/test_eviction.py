"""Servers on full disks, while every start evicts something."""

import json
import random
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support.clusters.local import PATIENCE_S, publish, sha256_of_files
from weightline.client import State
from weightline.lab.disks import used_bytes

CAP_BYTES = 40_000_000
VERSIONS = [f"model{i}:1" for i in range(24)]

# It shares no code with the product, reads its files until it is stopped, and notes each reading.
READER = """
import hashlib, json, os, pathlib, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
root = pathlib.Path(os.environ["WEIGHTLINE_MODEL_DIR"])
def note():
    try:
        files = [path for path in root.rglob("*") if path.is_file()]
        seen = dict((str(p.relative_to(root)), hashlib.sha256(p.read_bytes()).hexdigest()) for p in files)
    except OSError as error:
        seen = str(error)
    with open(sys.argv[1], "a") as notes:
        notes.write(json.dumps([os.environ["WEIGHTLINE_VERSION"], seen]) + "\\n")
note()
print("ready", flush=True)
while not signal.sigtimedwait([signal.SIGTERM], 0.1):
    note()
note()
"""


@pytest.fixture
def notes():
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).chmod(0o666)
        yield Path(file.name)


def test_no_server_sees_a_wrong_byte_and_no_disk_passes_its_cap(up, tmp_path, notes):
    runtimes = tmp_path / "runtimes.toml"
    command = json.dumps([sys.executable, "-c", READER, str(notes)])
    runtimes.write_text(f'[runtimes.reader]\ncommand = {command}\nready = {{ stdout = "ready" }}\n')
    cluster = up(machines=2, gpus=3, disk_bytes=CAP_BYTES, runtimes=str(runtimes))
    expected = {version: sha256_of_files(publish(cluster, version, 6_000_000)) for version in VERSIONS}
    done = threading.Event()

    def fullest_disk() -> int:
        most = 0
        while not done.wait(0.005):
            for disk in map(cluster.layout.disk, ("m0", "m1")):
                # A walk is no snapshot, so a reading counts only if the next one bears it out.
                most = max(most, min(used_bytes(disk), used_bytes(disk)))
        return most

    def churn(seed: int) -> int:
        rng, served = random.Random(seed), 0
        with cluster.client() as client, client.tracker() as tracker:
            for _ in range(15):
                [start] = tracker.wait(
                    client.start(rng.choice(VERSIONS), runtime="reader"), timeout_s=PATIENCE_S
                )
                assert start.state is State.RUNNING, start.reason
                served += 1
                [start] = tracker.wait(client.stop(start.id), until=(), timeout_s=PATIENCE_S)
                assert start.state is State.STOPPED, start.reason
        return served

    with ThreadPoolExecutor(6) as pool:
        fullest = pool.submit(fullest_disk)
        try:
            served = sum(pool.map(churn, range(5)))
        finally:
            done.set()

    readings = [json.loads(line) for line in notes.read_text().splitlines()]
    assert len(readings) >= 2 * served
    assert [(version, seen) for version, seen in readings if seen != expected[version]] == []
    assert 0.85 * CAP_BYTES < fullest.result() <= CAP_BYTES
    with cluster.client() as client:
        assert sum(machine.fetched_bytes for machine in client.machines()) > 2 * 2 * CAP_BYTES
