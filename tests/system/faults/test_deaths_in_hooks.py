"""An agent or a keeper dies in each hook, while clients ask the servers and other starts crowd the disk.

The record has each answer that a server gave while it was offered, and what it was offered as.
"""

import json
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import cycle
from urllib.request import urlopen

import psutil
import pytest
import tomli_w

from tests.support.agent.launcher import marked
from tests.support.clusters.local import eventually, publish, restart_agent, run_replicas
from tests.support.servers import engine
from weightline.client import State, WeightlineError

SIZE = 4_000_000


@pytest.mark.parametrize("victim", ["agent", "keeper", "both"])
def test_a_death_in_any_hook_costs_no_right_answer(up, tmp_path, victim):
    runtime = engine.runtime(folder := tmp_path / "engine", prestart=True, stop_grace=300)
    (file := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"engine": runtime}}))
    cluster = up(machines=1, controllers=1, gpus=3, disk_bytes=7 * SIZE, runtimes=str(file))
    fillers, digests = [f"filler:{number}" for number in range(7)], {}
    for version in ("m:1", "m:2", "a:1", *fillers):
        files = publish(cluster, version, SIZE, warm=0).rglob("*.*")
        digests[version] = engine.digest([path.read_bytes() for path in files])
    client, over, record, crowd = cluster.client(), threading.Event(), Counter(), cycle(fillers)

    def offers() -> set[tuple[str, str, str, str]]:
        with suppress(WeightlineError):
            found = {(each.id, each.endpoint, "", each.version) for each in client.endpoints("chat")}
            return found | {
                (each.id, each.endpoint, "a", "a:1") for each in client.endpoints("chat", attached="a")
            }
        return set()

    def keep_asking() -> None:
        while not over.wait(0.02):
            for offer in offers():
                _, endpoint, name, version = offer
                with (
                    suppress(OSError, HTTPException, ValueError),
                    urlopen(f"http://{endpoint}/ask/{name}", timeout=5) as reply,
                ):
                    if (answer := json.load(reply)) and offer in offers():
                        record[version, answer["version"], answer["digest"]] += 1

    def is_served(version: str) -> Callable[[], bool]:
        before = record[right := (version, version, digests[version])]
        return lambda: record[right] > before

    def strike_in(hook: str, ask: Callable[[], object], in_use: list[str]) -> None:
        (hold := folder / f"hold-{hook}").touch()
        runs = len(engine.notes(folder, hook))
        ask()
        eventually(lambda: len(engine.notes(folder, hook)) > runs)
        if victim != "keeper":
            cluster.fault("crash", "m0")
        if victim != "agent":
            servers = marked("WEIGHTLINE_MEMBER_ID", engine.notes(folder, hook)[-1]["start"])
            servers[0].parent().kill()
            psutil.wait_procs(servers, 60)
        if victim != "keeper":
            restart_agent(cluster)
        if victim == "agent":
            copies = [
                cluster.layout.disk("m0") / "copies" / each.replace(":", "@") / "a.bin" for each in in_use
            ]
            before = [path.stat().st_mtime_ns for path in copies]
            for _ in fillers:
                (start,) = run_replicas(cluster, next(crowd), runtime="pin", gpus=0)
                client.stop(start.id)
                eventually(lambda start=start: client.get_start(start.id).state is State.STOPPED)
            assert [path.stat().st_mtime_ns for path in copies] == before
        hold.unlink()

    with client, ThreadPoolExecutor() as pool:
        asking = pool.submit(keep_asking)
        try:
            options = {"runtime": "engine", "drain_s": 0, "max_unavailable": 1}
            strike_in("load", lambda: client.scale("chat", "m:1", 1, **options), ["m:1"])
            eventually(is_served("m:1"))
            strike_in("attach", lambda: client.attach("chat", "a", "a:1"), ["m:1", "a:1"])
            eventually(is_served("a:1"))
            strike_in(
                "load",
                lambda: client.update_deployment("chat", version="m:2", reload=True),
                ["m:1", "m:2", "a:1"],
            )
            eventually(is_served("m:2"))
            eventually(
                lambda: [each.version for each in client.starts(deployment="chat", state="live")] == ["m:2"]
            )
            eventually(is_served("a:1"))
            strike_in("detach", lambda: client.detach("chat", "a"), ["m:2", "a:1"])
            eventually(lambda: {copy.version for copy in client.copies() if copy.pins} == {"m:2"})
            eventually(is_served("m:2"))
        finally:
            over.set()
            asking.result()

    assert record.keys() == {(version, version, digests[version]) for version in ("m:1", "m:2", "a:1")}
    runs = Counter((note["process"], note["hook"], note.get("version")) for note in engine.notes(folder))
    assert {*runs.values()} == {1} and not any(note["sees"] for note in engine.notes(folder, "start"))
    assert victim != "agent" or len(runs) == 5, "an agent's death must not cost the server"
