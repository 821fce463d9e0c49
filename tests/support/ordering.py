"""The order in which the workers take the test files."""

from collections import defaultdict
from pathlib import Path

from xdist.scheduler import LoadFileScheduling

from tests.support.paths import REPOSITORY

TESTS = REPOSITORY / "tests"
LONGEST = [
    TESTS / name
    for name in (
        "simulation/test_many_sites.py",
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
        "system/faults/test_standbys.py",
        "system/manual/test_routine_runbooks.py",
        "system/catalog/test_outdated_catalogs.py",
        "system/manual/test_recovery_runbooks.py",
        "contract/catalog/test_rotten_bookkeeping.py",
        "contract/publish/test_replies.py",
        "contract/api/test_openapi.py",
        "contract/transfer/test_slow.py",
        "system/sites/test_joining.py",
        "system/faults/test_spot_machines.py",
        "simulation/test_deployments.py",
        "simulation/test_names.py",
        "simulation/workloads/test_simulator.py",
        "simulation/workloads/test_regression.py",
    )
]
"""The files that take minutes, with the longest near the front."""
LONGEST_BEGUN_BY = 0.25
SPLIT = {
    TESTS / "system/catalog/test_commands.py",
    TESTS / "system/catalog/test_restoring.py",
    TESTS / "system/agent/test_as_ordinary_user.py",
}
"""Files that would keep one worker for most of a run. Their tests share no fixture, so any may take one."""


class ByFile(LoadFileScheduling):
    def _split_scope(self, nodeid: str) -> str:
        file = super()._split_scope(nodeid)
        return nodeid if REPOSITORY / file in SPLIT else file


def turns(files: set[Path]) -> dict[Path, float]:
    """How far into the run each file begins.

    The longest begin early and the quick kinds last, so that the workers finish together. Files of one
    folder strain the host alike, so they are spread evenly, as are the longest.
    """
    turn = {file: LONGEST_BEGUN_BY * index / len(LONGEST) for index, file in enumerate(LONGEST)}
    folders = defaultdict(list)
    for file in sorted(files - turn.keys()):
        folders[file.parent].append(file)
    for folder, alike in folders.items():
        kind = folder.relative_to(TESTS).parts
        after = kind[0] in ("unit", "contract") and kind != ("contract", "catalog")
        turn |= {file: after + (index + 0.5) / len(alike) for index, file in enumerate(alike)}
    return turn
