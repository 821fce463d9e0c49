"""The limits that control groups put on this process: in version 1 or 2, and from every group above it."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from math import ceil, inf
from pathlib import Path
from typing import NamedTuple

PROCESS = Path("/proc/self")


class MemoryLimit(NamedTuple):
    bytes: int
    held_bytes: int
    """What its group has that the kernel cannot take back."""


def cpu_quota() -> float:
    """In cores. It is infinite without one."""
    quotas = [inf]
    for group in _groups("cpu"):
        words = _words(group / "cpu.max") or [
            *_words(group / "cpu.cfs_quota_us"),
            *_words(group / "cpu.cfs_period_us"),
        ]
        if len(words) == 2 and words[0].isdigit():
            quotas.append(int(words[0]) / int(words[1]))
    return min(quotas)


def usable_cores() -> int:
    """How many threads can be kept running."""
    return ceil(min(len(os.sched_getaffinity(0)), cpu_quota()))


def memory_limits() -> Iterator[MemoryLimit]:
    """Above `memory.high` the kernel takes the page cache back and stalls the group, so that is one too."""
    for group in _groups("memory"):
        words = _words(group / "memory.stat")
        counts = dict(zip(words[::2], words[1::2], strict=True))
        limits = [
            *(
                word
                for name in ("max", "high", "limit_in_bytes")
                for word in _words(group / f"memory.{name}")
            ),
            # It covers the groups that lie above what is mounted.
            counts.get("hierarchical_memory_limit", ""),
        ]
        if sizes := [int(limit) for limit in limits if limit.isdigit()]:
            held = ("anon", "shmem") if "anon" in counts else ("total_rss", "total_shmem")
            locked = counts.get("total_unevictable", counts.get("unevictable", "0"))
            yield MemoryLimit(min(sizes), int(locked) + sum(int(counts.get(name, 0)) for name in held))


def _groups(controller: str) -> Iterator[Path]:
    """The folders of this process's group and of those above it, as far as they are mounted."""
    lines = (line.split(":", 2) for line in _text(PROCESS / "cgroup").splitlines())
    own = {name: Path(group) for _, names, group in lines for name in names.split(",")}
    for line in _text(PROCESS / "mountinfo").splitlines():
        if " - cgroup" not in line:
            continue
        fields = line.split(" ")
        root, place = (Path(re.sub(r"\\(\d{3})", lambda code: chr(int(code[1], 8)), f)) for f in fields[3:5])
        name = "" if " - cgroup2 " in line else controller
        is_mounted = not name or name in fields[-1].split(",")
        if is_mounted and (group := own.get(name)) and group.is_relative_to(root):
            inner = group.relative_to(root)
            yield from (place / each for each in (inner, *inner.parents))


def _words(file: Path) -> list[str]:
    return _text(file).split()


def _text(file: Path) -> str:
    with suppress(OSError):
        return os.fsdecode(file.read_bytes())
    return ""
