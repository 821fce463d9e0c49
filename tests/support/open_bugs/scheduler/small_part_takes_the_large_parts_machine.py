"""Rank 0's small part takes the only machine with room for rank 1's large part, and the group is refused."""

from kit import CONTROL, Lab, judge


def main():
    lab = Lab(2, "--disk", "100MB", "--racks", 1)
    lab.save("other:v1", {"w.bin": 60_000_000})
    sizes = (50_000_000, 5_000_000) if CONTROL else (5_000_000, 50_000_000)
    lab.save(
        "big:v1",
        dict(zip(("stage-0.bin", "stage-1.bin"), sizes, strict=False)),
        "--machines",
        2,
        "--part",
        "stage-{rank}.bin",
    )
    lab.plain("other:v1", gpus=1, machine="m0")
    lab.plain("m:v1", gpus=4, machine="m1")
    (group,) = lab.wait(lab.start("big:v1", gpus=4, machines=2, runtime="idle"))
    return (
        group["state"] != "running",
        f"m0 has room for the small part and m1 for the large one. The group is {group['state']}: {group['reason']}",
    )


judge(main)
