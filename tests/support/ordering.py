"""The order in which the workers take the test files."""

from collections import defaultdict
from pathlib import Path

from tests.support.paths import REPOSITORY

TESTS = REPOSITORY / "tests"
LONGEST = [
    TESTS / name
    for name in (
        "system/catalog/test_commands.py",
        "simulation/scheduler/test_room_oracle.py",
        "simulation/test_teams.py",
        "system/kubernetes/test_real_kubelet.py",
        "system/catalog/test_restoring.py",
        "system/install/test_upgrade.py",
        "system/catalog/test_shared_origin.py",
        "system/kubernetes/test_node_changes.py",
        "system/lab/test_playing.py",
        "system/agent/test_as_ordinary_user.py",
        "system/faults/test_shielded_servers.py",
        "system/agent/test_real_memory.py",
        "system/kubernetes/test_container_starts.py",
        "system/install/test_earlier_clusters.py",
        "system/faults/test_storms.py",
        "system/kubernetes/test_gate.py",
        "system/kubernetes/test_controller_pods.py",
        "system/kubernetes/test_chart_upgrade.py",
        "system/faults/test_warm_starts.py",
        "system/faults/test_reloads.py",
        "simulation/test_deployments.py",
        "simulation/test_names.py",
        "simulation/workloads/test_simulator.py",
        "simulation/workloads/test_regression.py",
    )
]
"""The files that take minutes, with the longest near the front."""
LONGEST_BEGUN_BY = 0.25


def turns(files: set[Path]) -> dict[Path, float]:
    """How far into the run each file begins.

    The longest begin early and the unit tests last, so that the workers finish together. Files of one
    folder strain the host alike, so they are spread evenly, as are the longest.
    """
    turn = {file: LONGEST_BEGUN_BY * index / len(LONGEST) for index, file in enumerate(LONGEST)}
    folders = defaultdict(list)
    for file in sorted(files - turn.keys()):
        folders[file.parent].append(file)
    for folder, alike in folders.items():
        after = 1 if folder.is_relative_to(TESTS / "unit") else 0
        turn |= {file: after + (index + 0.5) / len(alike) for index, file in enumerate(alike)}
    return turn
