"""`weightline bench`, on its own cluster and on one that is already up."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from tests.support.clusters.local import eventually, weightline, weightline_json

MB = 1_000_000


def write_workload(folder: Path, events: list[dict], **more: object) -> Path:
    fleet = {"machines": 4, "racks": 2, "gpus": 2, "disk_bytes": 100 * MB}
    rates = {"link_bytes_per_s": 8 * MB, "origin_bytes_per_s": 16 * MB}
    models = [
        {"version": f"{name}:1", "gpus": 2, "files": [{"path": "w.safetensors", "bytes": size, "content": i}]}
        for i, (name, size) in enumerate([("early", 2 * MB), ("late", 4 * MB), ("huge", 101 * MB)])
    ]
    path = folder / "workload.json"
    path.write_text(
        json.dumps({"name": "t", "fleet": fleet | rates, "models": models, "events": events} | more)
    )
    return path


def start(at_s: float, version: str, replicas: int, hold_s: float = 0.2, **more: object) -> dict:
    return {"at_s": at_s, "do": "start", "version": version, "replicas": replicas, "hold_s": hold_s} | more


def fault(at_s: float, kind: str, target: str) -> dict:
    return {"at_s": at_s, "do": "fault", "kind": kind, "target": target, "for_s": 1}


def still_running(processes: list[psutil.Process]) -> list[psutil.Process]:
    def runs(process: psutil.Process) -> bool:
        with suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        return False

    return list(filter(runs, processes))


def test_figures_cover_only_the_measured_events(tmp_path):
    events = [
        start(0, "early:1", 1),
        {"at_s": 4, "do": "publish", "version": "late:1"},
        start(4, "late:1", 3),
        start(4, "huge:1", 1, expect="refused"),
    ]
    result = weightline_json("bench", write_workload(tmp_path, events, measure_from_s=4))
    assert (result["starts"], result["refused"], result["failed"], result["violations"]) == (4, 1, 0, 0)
    assert result["not_ready"] == {"model_too_large": 1}
    assert result["waited_share"] == 0.75
    assert result["wait_p50_s"] >= result["floor_s"] == 0.5
    assert result["fetched_bytes"] >= 12 * MB and result["origin_bytes"] >= 4 * MB


def test_a_run_that_is_all_warm_up_counts_nothing(tmp_path):
    result = weightline_json("bench", write_workload(tmp_path, [start(0, "early:1", 1)], measure_from_s=60))
    assert result["starts"] == result["fetched_bytes"] == result["origin_bytes"] == 0


def test_every_kind_of_fault_breaks_no_promise(tmp_path):
    events = [
        start(0, "early:1", 4),
        fault(3, "corrupt", "rack:0"),
        fault(3, "wipe", "machine:1"),
        fault(3, "kill", "catalog:leader"),
        fault(5, "pause", "origin"),
        fault(5, "cut", "machine:3"),
        start(5, "early:1", 2),
    ]
    result = weightline_json("bench", write_workload(tmp_path, events), "--policy", "kubernetes")
    assert (result["starts"], result["violations"], result["policy"]) == (6, 0, "kubernetes")
    assert "hung" not in result["not_ready"]


def test_corrupt_copies_are_fetched_again(tmp_path):
    events = [start(0, "early:1", 4), fault(100, "corrupt", "rack:0"), start(103, "early:1", 4)]
    workload = write_workload(tmp_path, events, prepared_by_s=100, measure_from_s=100)
    result = weightline_json("bench", workload)
    assert (result["starts"], result["not_ready"], result["violations"]) == (4, {}, 0)
    assert result["fetched_bytes"] > 0


def test_it_can_be_repeated_on_a_running_cluster(tmp_path, up):
    workload = write_workload(tmp_path, [start(0, "late:1", 2, hold_s=600)])
    cluster = up(machines=4, gpus=2, link_bytes_per_s=8 * MB)
    for _ in range(2):
        result = weightline_json("bench", workload, "--cluster", cluster.layout.cluster_file)
        assert (result["waited_share"], result["failed"], result["violations"]) == (1, 0, 0)


def test_it_notices_links_that_are_faster_than_the_workload_says(tmp_path, up):
    fleet = {"machines": 3, "racks": 1, "gpus": 8, "disk_bytes": 100 * MB}
    slow = fleet | {"link_bytes_per_s": 1000, "origin_bytes_per_s": 1000}
    workload = write_workload(tmp_path, [start(0, "late:1", 1)], fleet=slow)
    result = weightline("bench", workload, "--cluster", up().layout.cluster_file)
    assert result.returncode != 0 and "beat_the_floor" in result.stderr


def test_ctrl_c_leaves_nothing_behind(tmp_path):
    workload = write_workload(tmp_path, [start(0, "early:1", 1), start(600, "late:1", 1)])
    command = [sys.executable, "-m", "weightline", "bench", workload, "--dir", tmp_path / "runs"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        assert any(line.startswith("playing") for line in bench.stderr)
        nodes = psutil.Process(bench.pid).children(recursive=True)
        bench.send_signal(signal.SIGINT)
    assert len(nodes) >= 12
    assert still_running(nodes) == []
    assert list((tmp_path / "runs").iterdir()) == []


def test_a_killed_run_leaves_nothing_behind(tmp_path):
    workload = write_workload(tmp_path, [start(0, "early:1", 1), start(600, "late:1", 1)])
    command = [sys.executable, "-m", "weightline", "bench", workload, "--dir", tmp_path / "runs"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True) as bench:
        assert any(line.startswith("playing") for line in bench.stderr)
        nodes = psutil.Process(bench.pid).children(recursive=True)
        os.killpg(bench.pid, signal.SIGKILL)
        # The janitor has the same stderr, so this ends when it does.
        bench.stderr.read()
    assert len(nodes) >= 12
    eventually(lambda: not still_running(nodes))
    assert list((tmp_path / "runs").iterdir()) == []
