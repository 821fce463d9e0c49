"""Canaries and rollbacks as a router sees them, while controllers die and an autoscaler writes."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

from tests.support.clusters.api import Http
from tests.support.clusters.local import PATIENCE_S, eventually, publish
from weightline.records.reasons import WeightlineError

COUNT = 3


def test_a_canary_and_a_rollback_hold_when_the_leader_dies_at_each_step(up):
    cluster = up(machines=4)
    for version in ("m:1", "m:2"):
        publish(cluster, version, warm=0)
    seen: list[tuple[float, Counter[str]]] = []
    done = Event()

    def scale_and_watch() -> None:
        with cluster.client() as client:
            while not done.wait(0.05):
                with suppress(WeightlineError):
                    client.update_deployment("chat", replicas=COUNT)
                    running = Counter(s.version for s in client.starts(deployment="chat", state="running"))
                    seen.append((time.monotonic(), running))

    with cluster.client() as client, ThreadPoolExecutor() as pool:

        def settle_under_another_leader(asked):
            leader = eventually(lambda: client.cluster().leader)
            cluster.fault("kill", leader)
            settled = client.wait_for_deployment(asked, 3 * PATIENCE_S)
            cluster.fault("restart", leader)
            eventually(lambda: all(each.state == "voting" for each in client.cluster().controllers))
            return settled

        client.wait_for_deployment(client.scale("chat", "m:1", COUNT, runtime="pin", drain_s=0), PATIENCE_S)
        watching = pool.submit(scale_and_watch)
        try:
            tried = client.update_deployment("chat", version="m:2", canary=1, min_ready_s=4)
            assert settle_under_another_leader(tried).serving_version == "m:1"
            promoted_at = time.monotonic()
            assert settle_under_another_leader(client.promote("chat")).serving_version == "m:2"

            def roll_back():
                """A repeat that was applied again would undo the first."""
                reply = Http(cluster)("POST", "/v1/deployments/chat/rollback", Idempotency_Key="once")
                return reply.status == 200 and reply.body["version"]

            assert eventually(roll_back) == "m:1"
            settle_under_another_leader("chat")
            assert eventually(roll_back) == "m:1"
            last = client.get_deployment("chat")
        finally:
            done.set()
        watching.result()
    assert (last.settled, last.serving_version, last.previous_version) == (True, "m:1", "m:2")
    assert {running["m:2"] for at, running in seen if at < promoted_at} <= {0, 1}
    assert len(seen) > 20 and all(COUNT <= running.total() <= COUNT + 1 for _, running in seen)
