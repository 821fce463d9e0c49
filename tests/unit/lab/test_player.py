"""What the player of `bench` does while requests wait."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

from tests.support.clusters.local import eventually
from tests.support.clusters.workloads import event, lone_fleet, model, start, write_workload
from weightline.lab.bench.player import Player
from weightline.lab.workloads.model import load
from weightline.records.reasons import Code, WeightlineError

ATTACHMENTS = 50


def test_one_thread_keeps_looking_for_a_replica_however_many_attachments_wait_for_it(tmp_path):
    models = [model("base:1", 1000, 1), model("adapter:1", 1000, 2, adapter_of="base:1")]
    events = [start(0, "base:1", label="base")]
    events += [event(0, "attach", "adapter:1", of="base", hold_s=0)] * ATTACHMENTS
    workload = load(write_workload(tmp_path, lone_fleet(), models, events))
    client, answered, looks = MagicMock(), threading.Event(), Counter[int]()

    def refuse(*_, **__):
        answered.wait()
        raise WeightlineError(Code.NOT_FOUND, "no such version")

    client.start = refuse
    player = Player({"": client}, workload, MagicMock(tag=""), MagicMock(), has_runtime=False)
    all_held = player._all_held

    def counted(*label):
        looks[threading.get_ident()] += 1
        return all_held(*label)

    player._all_held = counted
    with ThreadPoolExecutor(1) as pool:
        playing = pool.submit(player.play, lambda: None)
        try:
            eventually(lambda: len(looks) == ATTACHMENTS and max([*looks.values()]) > 10)
            assert sum(count > 1 for count in [*looks.values()]) == 1
        finally:
            answered.set()
        playing.result()
    assert [each.refusal.code for each in player.replicas] == [Code.NOT_FOUND] * (1 + ATTACHMENTS)
