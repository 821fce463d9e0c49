"""An agent keeps within the limits of its control group, however those are laid out."""

import subprocess
import sys
from math import inf
from pathlib import Path

import pytest

from tests.support.agent.loop_disk import own_cgroup
from weightline.agent import host
from weightline.common import cgroups
from weightline.transfer.cores import CoreBudget

MB = 1_000_000
V2 = "0::/slice/unit/inner", "/ @/all rw shared:4 - cgroup2 cgroup2 rw"
LAYOUTS = {
    "version 2, limited above": (
        *V2,
        {
            "all/slice/cpu.max": "150000 100000",
            "all/slice/memory.high": 400 * MB,
            "all/slice/memory.max": "max",
            "all/slice/memory.stat": f"anon {60 * MB}\nshmem {10 * MB}\nunevictable {30 * MB}",
            "all/slice/unit/cpu.max": "400000 100000",
            "all/slice/unit/memory.max": 900 * MB,
            "all/slice/unit/inner/cpu.max": "max 100000",
            "all/slice/unit/inner/memory.high": "max",
        },
    ),
    "version 2, in a namespace": (
        "0::/",
        r"/ @/with\040space rw - cgroup2 cgroup rw",
        {
            "with space/cpu.max": "75000 50000",
            "with space/memory.high": 500 * MB,
            "with space/memory.max": 400 * MB,
            "with space/memory.stat": f"anon {100 * MB}",
        },
    ),
    "version 1, in a container that sees only its own group": (
        "4:memory:/docker/c1\n3:cpuset:/\n2:cpu,cpuacct:/docker/c1/agent\n0::/",
        "/docker/c1 @/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"
        "1 1 0:1 / @/cpuset ro - cgroup cgroup rw,cpuset\n"
        "1 1 0:1 /docker/c2 @/other ro - cgroup cgroup rw,cpu,cpuacct\n"
        "1 1 0:1 /docker/c1 @/memory ro - cgroup cgroup rw,memory",
        {
            "cpu,cpuacct/cpu.cfs_quota_us": 150_000,
            "cpu,cpuacct/cpu.cfs_period_us": 100_000,
            "cpu,cpuacct/agent/cpu.cfs_quota_us": -1,
            "cpu,cpuacct/agent/cpu.cfs_period_us": 100_000,
            "other/cpu.cfs_quota_us": 1000,
            "other/cpu.cfs_period_us": 100_000,
            "memory/memory.limit_in_bytes": 2**63 - 4096,
            "memory/memory.stat": f"hierarchical_memory_limit {400 * MB}\ntotal_rss {100 * MB}",
        },
    ),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_tightest_limit_of_any_group_above_the_agent_counts(layout, tmp_path, monkeypatch):
    groups, mounts, files = LAYOUTS[layout]
    mounts = f"1 1 0:1 / / rw - ext4 /dev/sda rw\n1 1 0:1 {mounts}".replace("@", str(tmp_path))
    for name, content in {**files, "cgroup": groups, "mountinfo": mounts}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(cgroups, "PROCESS", tmp_path)
    assert cgroups.cpu_quota() == 1.5 and cgroups.usable_cores() <= 2
    assert 1 < CoreBudget(None).cores == CoreBudget(8).cores < 1.5
    assert (host.default_memory_bytes(), host.available_memory_bytes()) == (200 * MB, 300 * MB)


def test_without_control_groups_nothing_is_limited(tmp_path, monkeypatch):
    monkeypatch.setattr(cgroups, "PROCESS", tmp_path)
    assert (cgroups.cpu_quota(), [*cgroups.memory_limits()], CoreBudget(64).cores) == (inf, [], 64)


def test_a_real_quota_on_the_parent_group_sizes_the_agents_pools():
    program = (
        "import os, sys; open(sys.argv[1], 'w').write(str(os.getpid()))\n"
        "from weightline.agent.store.rereading import WORKERS\n"
        "from weightline.transfer.cores import CoreBudget\n"
        "print(WORKERS, CoreBudget(None).cores < 1)"
    )
    if not Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists():
        pytest.skip("it needs the cpu controller of version 1")
    try:
        with own_cgroup("cpu") as outer:
            (outer / "cpu.cfs_quota_us").write_text((outer / "cpu.cfs_period_us").read_text())
            (inner := outer / "inner").mkdir()
            try:
                output = subprocess.check_output([sys.executable, "-c", program, inner / "cgroup.procs"])
            finally:
                inner.rmdir()
    except PermissionError:
        pytest.skip("it needs root")
    assert output.split() == [b"1", b"True"]
