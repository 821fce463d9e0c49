"""Where a cold burst's time goes: runs `weightline bench`, then reads the agents' logs and the CPU's load.

python bench/burst_timeline.py standard-burst
"""

import json
import subprocess
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import psutil

from weightline.lab.scratch import scratch_folder

STEPS = {"fetching": "fetch begins", "fetched": "fetch ends", "launched": "server launched"}


def main(name: str, *generator_options: str) -> None:
    weightline = [sys.executable, "-m", "weightline"]
    with scratch_folder(Path("/dev/shm")) as folder:
        workload = folder / "workload.json"
        workload.write_bytes(subprocess.check_output([*weightline, "workload", name, *generator_options]))
        command = [*weightline, "bench", workload, "--json", "--keep", "--dir", folder]
        busy: dict[float, float] = {}
        with open(folder / "result", "w") as output, subprocess.Popen(command, stdout=output) as bench:
            while bench.poll() is None:
                busy[time.time()] = psutil.cpu_percent(0.5) * psutil.cpu_count() / 100
        result = json.loads((folder / "result").read_text())
        times: dict[str, list[float]] = defaultdict(list)
        others = []
        for line in (
            line for log in folder.glob("*/lab/logs/*.log") for line in log.read_text().splitlines()
        ):
            if line.startswith("{"):
                entry = json.loads(line)
                at, word = datetime.fromisoformat(entry["time"]).timestamp(), entry["message"].split()[0]
                if word in STEPS and "cold-" in entry["message"]:
                    times[STEPS[word]].append(at)
                elif word in ("leaving", "leading", "machine", "cannot"):
                    others.append((at, word))
    zero, end = min(times["fetch begins"]), max(times["server launched"])
    print("Seconds after the first fetch began: count, first, median, p99")
    for step in STEPS.values():
        moments = sorted(at - zero for at in times[step])
        print(
            f"  {step:16}{len(moments):5}",
            *(f"{moments[int(q * len(moments))]:6.2f}" for q in (0, 0.5, 0.99)),
        )
    print("Busy cores, each half second:", *(round(n) for at, n in busy.items() if zero - 1 < at < end + 1))
    print("Other log lines:", dict(Counter(word for at, word in others if zero < at < end)))
    print(json.dumps({key: value for key, value in result.items() if isinstance(value, int | float)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
