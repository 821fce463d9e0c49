"""Adapters come and go on small disks while agents, keepers and leaders die and idle copies are damaged.

The record has what clients were told and what the servers then answered. A server hashes an adapter when it
loads it, and again whenever it is asked, through the folder that it was given.
"""

import http.client
import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from urllib.request import urlopen

import psutil

from tests.support.clusters.local import eventually, publish, sha256_of_files
from tests.support.faults.local import flip_byte
from tests.support.servers.adapter_server import loaded_by, write_runtimes
from weightline.client import WeightlineError
from weightline.records.views import StartView

USERS, EACH, SIZE = 3, 5, 4_000_000
FAULTS = ["agent", "leader", "keeper", "cut", "power", "agent", "pause", "leader"]
_UNANSWERED = (WeightlineError, OSError, http.client.HTTPException, ValueError)


def test_every_file_that_a_server_is_given_is_verified_and_stays_until_it_is_detached(up, tmp_path):
    cluster = up(machines=3, gpus=2, disk_bytes=48_000_000, runtimes=write_runtimes(tmp_path))
    publish(cluster, "m:1")
    versions = [f"lora:{index}" for index in range(USERS * EACH)]
    digests = {
        version: sha256_of_files(publish(cluster, version, SIZE, warm=0))["a.bin"] for version in versions
    }
    client, over, counts, breaches = cluster.client(), threading.Event(), Counter(), []
    killed: set[str] = set()
    named_at: dict[str, float] = {}
    client.wait_for_deployment(client.scale("chat", "m:1", 3, runtime="web", drain_s=0))

    def ask(replica: StartView, name: str) -> dict:
        with urlopen(f"http://{replica.endpoint}/check/{name}", timeout=5) as reply:
            answer = json.load(reply)
        # If the catalog stalls, a killed server runs again under its id, and begins with no attachments.
        is_new_run = replica.id in killed and named_at[name] < answer["began"]
        is_missing = name not in answer["loaded"] and not answer["now"].isalnum()
        return answer if answer["id"] == replica.id and not (is_new_run and is_missing) else {}

    def is_offered(replica: StartView, name: str) -> bool:
        """Asked after the answer too, since an attachment may move while a request is on its way."""
        return replica.id in [each.id for each in client.endpoints("chat", attached=name)]

    def insist(call):
        def attempt():
            with suppress(WeightlineError):
                return call()

        return eventually(attempt)

    def use(user: int) -> None:
        """Each has versions of its own, and gives each use a new name."""
        rng = Random(user)
        while not over.is_set():
            name, version = f"n{rng.getrandbits(48)}", rng.choice(versions[user::USERS])
            named_at[name] = time.monotonic()
            reply = insist(lambda: client.attach("chat", name, version, replicas=rng.choice([None, 1, 2])))  # noqa: B023
            with suppress(WeightlineError, TimeoutError):
                client.wait_for_attachment("chat", reply, rng.choice([0.01, 5, 5, 5]))
            with suppress(*_UNANSWERED):
                for replica in client.endpoints("chat", attached=name):
                    if answer := ask(replica, name):
                        counts["answers"] += 1
                        others = {answer["loaded"].get(name, "-"), answer["now"]} - {digests[version]}
                        # One that has just moved away may be missing, but nothing excuses another hash.
                        if any(map(str.isalnum, others)) or (others and is_offered(replica, name)):
                            breaches.append(
                                f"{replica.id} was offered with {name}={version}, and said {answer}"
                            )
            eventually(lambda: is_detached(name))  # noqa: B023
            with suppress(*_UNANSWERED):
                for replica in client.endpoints("chat"):
                    if name in ask(replica, name).get("loaded", ()):
                        breaches.append(f"{replica.id} has {name} after its detach")
            if rng.random() < 0.2:
                folder = cluster.layout.disk(f"m{rng.randrange(3)}") / "copies" / version.replace(":", "@")
                with suppress(OSError):
                    flip_byte(folder / "a.bin", rng.randrange(SIZE // 2), quietly=True)
                    counts["damaged"] += 1

    def is_detached(name: str) -> bool:
        try:
            return client.detach("chat", name).state == "detached"
        except WeightlineError as error:
            return error.reason.cause == "unknown_attachment"

    def strike(fault: str, rng: Random) -> None:
        replica = rng.choice(insist(lambda: client.endpoints("chat")))
        if fault == "keeper":
            with suppress(psutil.Error, *_UNANSWERED):
                port = replica.endpoint.rpartition(":")[2]
                of_machine = (
                    psutil.Process(each.pid) for each in cluster.processes().find([replica.machine])
                )
                for server in (each for each in of_machine if each.cmdline()[-1:] == [port]):
                    killed.add(replica.id)
                    server.parent().kill()
                    counts["keepers"] += 1
        elif fault in ("cut", "pause"):
            cluster.fault(fault, replica.machine)
            time.sleep(3)
            cluster.fault("heal" if fault == "cut" else "resume", replica.machine)
        else:
            node = insist(lambda: client.cluster().leader) if fault == "leader" else replica.machine
            cluster.fault("power" if fault == "power" else "restart", node)

    with ThreadPoolExecutor(USERS) as pool:
        users, rng = pool.map(use, range(USERS)), Random(1)
        try:
            for fault in FAULTS:
                strike(fault, rng)
                eventually(lambda enough=counts["answers"] + 25: counts["answers"] >= enough)
            eventually(lambda: counts["damaged"] >= 5)
        finally:
            over.set()
            list(users)

    assert breaches == [] and counts["keepers"]
    eventually(lambda: len(client.endpoints("chat")) == 3)
    assert not any(each.attachments or loaded_by(each) for each in client.endpoints("chat"))
    adapters = [copy for copy in client.copies() if copy.version != "m:1"]
    assert not any(copy.pins for copy in adapters) and len(adapters) < 3 * len(versions)
