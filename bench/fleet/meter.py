"""Prints what a host and its nodes have used, each second: python -m bench.fleet.meter WORK LOGS ROLE NAME...

It measures each machine's store every ten seconds, and profiles a controller for five at a time.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from threading import Thread

import psutil

from bench.fleet.notes import Notes, process_of
from bench.real_machines.meter import samples

PROFILE_S, PROFILE_RATE = 5, 50
_STORES_EVERY_S = 10


def measure_stores(stores: list[Path], notes: Notes) -> None:
    while True:
        command = ["du", "--summarize", "--block-size=1", *stores]
        lines = subprocess.run(command, capture_output=True).stdout.splitlines()
        notes.add("stores", used_bytes=[int(line.split()[0]) for line in lines])
        time.sleep(_STORES_EVERY_S)


def profile(name: str, logs: Path, notes: Notes) -> None:
    """Counts the samples in which each function held the interpreter, with its callees."""
    folded = logs / "profile.tmp"
    spy = ["py-spy", "record", f"-d{PROFILE_S}", f"-r{PROFILE_RATE}", "-fraw", "--gil", "--nonblocking", "-F"]
    while True:
        began, counts = time.time(), Counter[str]()
        try:
            if process := process_of(logs, name):
                command = [*spy, f"-p{process.pid}", "-o", folded]
                subprocess.run(command, capture_output=True, timeout=2 * PROFILE_S)
            lines = folded.read_text(errors="replace").splitlines()
            folded.unlink()
        except (OSError, subprocess.TimeoutExpired):
            time.sleep(1)
            continue
        for stack, _, count in (line.rpartition(" ") for line in lines):
            counts.update(dict.fromkeys(("all", *stack.split(";")), int(count)))
        notes.add("profile", began=began, counts=counts)


def usage(process: psutil.Process | None, with_children: bool) -> tuple[float, float, int]:
    """Its seconds of a processor, its children's, and its megabytes."""
    with suppress(psutil.Error):
        if process:
            children = process.children(recursive=True) if with_children else ()
            own_s, *others_s = (sum(each.cpu_times()[:2]) for each in (process, *children))
            return round(own_s, 2), round(sum(others_s), 2), process.memory_info().rss // 10**6
    return 0, 0, 0


def main() -> None:
    work, logs, role, *names = Path(sys.argv[1]), Path(sys.argv[2]), *sys.argv[3:]
    notes, device = Notes(logs), os.stat(work).st_dev
    if role == "agent":
        Thread(target=measure_stores, args=([work / name / "store" for name in names], notes)).start()
    elif role == "controller":
        Thread(target=profile, args=(names[0], logs, notes)).start()
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    for sample in samples(1.0):
        sample["cores"] = os.cpu_count()
        sample["disk_busy_s"] = int(disk.read_text().split()[9]) / 1000 if disk.exists() else 0
        sample["nodes"] = {name: usage(process_of(logs, name), role == "controller") for name in names}
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
