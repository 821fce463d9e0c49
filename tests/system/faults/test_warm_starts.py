"""Warm starts keep coming while the disk rots beneath memory, pages are reclaimed, and processes die.

A server answers each request with the hash of what it reads just then. The record has every answer, and
whether the start was offered both before and after it. A server that is stopped in the middle of an answer
has given none, which the length in its header shows. One that cannot read the file has given a wrong one.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import IncompleteRead
from random import Random
from urllib.request import urlopen

import psutil
import pytest
import tomli_w

from tests.support.agent.loop_disk import can_mount, drop_cache, loop_disk, page_out
from tests.support.clusters.local import eventually, restart_agent, run_replicas, sha256_of_files, write_model
from weightline.agent.store.mapper import PROCESS_NAME
from weightline.client import State

SIZE, READ_S = 24_000_000, 4
SERVER = """
import hashlib, http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            answer = hashlib.sha256(open(sys.argv[1] + "/weights", "rb").read()).hexdigest()
        except OSError as error:
            answer = repr(error)
        self.send_response(200)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer.encode())
http.server.HTTPServer((sys.argv[2], int(sys.argv[3])), Handler).serve_forever()
"""


@pytest.mark.skipif(not can_mount(), reason="it needs root and loop devices")
@pytest.mark.parametrize("fault", ["pressure", "crash", "kill_mapper"])
def test_no_server_that_is_offered_answers_from_rot_that_was_there_before_its_start(up, tmp_path, fault):
    runtime = {"command": [sys.executable, "-c", SERVER, "{model_dir}", "{host}", "{port}"]}
    (tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"reader": runtime}}))
    options = {"disk_bytes_per_s": SIZE // READ_S, "runtimes": f"{tmp_path}/runtimes.toml"}
    cluster = up(machines=1, controllers=1, gpus=8, disk_bytes=200_000_000, **options)
    cluster.fault("kill", "m0")
    with ExitStack() as cleanup:
        disk = cleanup.enter_context(loop_disk(cluster.layout.disk("m0"), 320 * 2**20))
        cleanup.callback(cluster.fault, "kill", "m0")
        restart_agent(cluster)
        client, source = (
            cleanup.enter_context(cluster.client()),
            write_model(tmp_path / "m", {"weights": SIZE}),
        )
        right, weights = sha256_of_files(source)["weights"], disk.folder / "copies/m@1/weights"
        client.publish("m:1", str(source), warm=0)
        for _ in range(2):
            client.stop([start.id for start in run_replicas(cluster, "m:1", runtime="checksum")])
            eventually(lambda: any(copy.synced for copy in client.copies()))
        agent = psutil.Process(cluster.processes().own("m0").pid)
        (mapper,) = [child for child in agent.children() if child.name() == PROCESS_NAME]
        disk.rot((source / "weights").read_bytes()[SIZE // 4096 * 4096 :][:64])
        record, over = [], threading.Event()

        def is_offered(start_id: str) -> bool:
            return (start := client.get_start(start_id)).state is State.RUNNING and not start.reason

        def use_a_server(number: int) -> str:
            time.sleep(number * Random(number).uniform(0.1, 0.3))
            (start,) = client.start("m:1", runtime="reader")
            while not over.wait(0.02):
                with suppress(OSError, IncompleteRead):
                    if is_offered(start.id):
                        answer = urlopen(f"http://{client.get_start(start.id).endpoint}", timeout=30).read()
                        record.append((time.monotonic(), answer.decode() == right, is_offered(start.id)))
            return start.id

        def press() -> None:
            with suppress(OSError):
                page_out(mapper.pid, "weights")
                drop_cache(weights)

        with ThreadPoolExecutor(4) as pool:
            users = pool.map(use_a_server, range(4))
            try:
                eventually(lambda: record)
                press()
                if fault == "crash":
                    cluster.fault("crash", "m0")
                    press()
                    restart_agent(cluster)
                elif fault == "kill_mapper":
                    mapper.kill()
                eventually(lambda: press() or "withdrew the copy" in cluster.layout.log("m0").read_text())
            finally:
                over.set()
            start_ids = list(users)

        assert [at for at, is_right, was_offered in record if was_offered and not is_right] == []
        assert record[0][1]
        eventually(lambda: not any(map(is_offered, start_ids)))
        client.stop(start_ids)
        eventually(lambda: not list(client.starts(state="live")))
        eventually(lambda: any(copy.synced for copy in client.copies()))
        run_replicas(cluster, "m:1", runtime="pin-direct")
        assert sha256_of_files(weights.parent) == {"weights": right}
