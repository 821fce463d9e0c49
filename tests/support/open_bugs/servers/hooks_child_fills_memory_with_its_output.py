"""A hook leaves a worker running, which later writes 300 MB of output. In the control the server starts that worker."""

from contextlib import suppress
from pathlib import Path

from kit import CONTROL, Servers, judge, must, run, until

WORKER = 'sleep 3; yes "a line of the log" | head -c 300000000; echo the last line; touch "$1/written"; exec sleep 3600'
BEGIN = 'sh "$0/worker.sh" "$0" &'
RUNTIMES = f"""
[runtimes.live]
command = ["sh", "-c", '{BEGIN * CONTROL} exec sleep 3600', "@OUT@"]
on_attach.command = ["sh", "-c", '{BEGIN * (not CONTROL)} true', "@OUT@"]
scratch_bytes = "10MB"
"""


def main():
    lab = Servers(RUNTIMES, files={"worker.sh": WORKER})
    lab.save("model:v1", "lora:a")
    start = run(lab, "model:v1", runtime="live")["id"]
    must(lab.cli("attach", start, "sql=lora:a", "--wait"))
    assert until((lab.out / "written").exists, 120)
    held = 0
    for pid in lab.servers():
        with suppress(OSError):
            held = max(held, Path(f"/proc/{pid}/fd/1").stat().st_blocks * 512)
    is_logged = until(lambda: "the last line" in lab.cli("logs", start).stdout, 10)
    return (
        not is_logged or held > 100e6,
        f"The log {'has' if is_logged else 'lacks'} the worker's output, and {held / 1e6:.0f} MB of it stay in memory.",
    )


judge(main)
