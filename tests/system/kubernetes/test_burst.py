"""A Deployment scaled onto an uncached model, with real CSI drivers and stand-in kubelets."""

import json
import subprocess
import sys
from pathlib import Path

from tests.support.paths import REPOSITORY


def test_a_scaled_deployment_mounts_right_bytes_from_one_origin_copy(tmp_path: Path) -> None:
    fleet = {"machines": 5, "racks": 1, "gpus": 4, "disk_bytes": 10**8}
    workload = {
        "name": "burst",
        "fleet": fleet | {"link_bytes_per_s": 4e6, "origin_bytes_per_s": 16e6},
        "models": [
            {
                "version": "m:1",
                "gpus": 1,
                "warm": 0,
                "files": [{"path": "w", "bytes": 12 * 10**6, "content": 1}],
            }
        ],
        "events": [{"at_s": 0, "do": "start", "version": "m:1", "replicas": 20, "hold_s": 60}],
    }
    (tmp_path / "burst.json").write_text(json.dumps(workload))
    confined = ["unshare", "--user", "--map-root-user", "--mount", sys.executable]
    result = subprocess.run(
        [*confined, "-m", "bench.kubernetes.pods", tmp_path / "burst.json"],
        cwd=REPOSITORY,
        capture_output=True,
        text=True,
        timeout=280,
    )
    assert result.returncode == 0, result.stderr
    figures = json.loads(result.stdout)
    assert [figures[name] for name in ("pods", "never_mounted", "wrong_bytes", "failed_calls")] == [
        20,
        0,
        0,
        0,
    ]
    assert figures["fetched_bytes"] >= 5 * 12 * 10**6
    assert 1 <= figures["origin_copies"] < 2
