"""A group whose large part fits one machine, and whose small part fits the other, is refused as too large."""

from kit import CONTROL, Lab, judge


def main():
    lab = Lab(2, "--disk", "200MB", versions=())
    lab.configure("m1", "disk_bytes = 200_000_000" if CONTROL else "disk_bytes = 40_000_000")
    lab.restart_agent("m1")
    lab.save(
        "big:v1",
        {"stage-0.bin": 60_000_000, "stage-1.bin": 5_000_000},
        "--machines",
        2,
        "--part",
        "stage-{rank}.bin",
    )
    (group,) = lab.wait(lab.start("big:v1", gpus=1, machines=2, runtime="idle"))
    return (
        group["state"] != "running",
        f"Parts of 60 and 5 MB, on disks of 200 and {200 if CONTROL else 40} MB, are {group['state']}: {group['reason']}",
    )


judge(main)
