"""A preemptible `pin` start is preempted while its outside server runs. Its GPU is given away, and its copy is evicted."""

import os

from kit import CONTROL, Lab, judge, told


def main():
    lab = Lab("--machines", 1, "--controllers", 1, "--gpus", 1, "--disk", "30MB")
    (
        lab.save("chat:v1", files={"w.bin": 20_000_000}),
        lab.save("small:v1"),
        lab.save("large:v1", files={"w.bin": 20_000_000}),
    )
    status, reply = lab.api(
        "POST",
        "starts",
        {
            "version": "chat:v1",
            "replicas": 1,
            "runtime": "pin",
            "gpus": 1,
            "preemptible": not CONTROL,
            "priority": -1,
        },
    )
    if status != 200:
        assert not CONTROL and "preempt" in str(reply), reply
        return False, f"A preemptible `pin` start is refused: {reply}"
    (pin,) = lab.wait(reply["items"])
    in_use = open(pin["model_dir"] + "/w.bin", "rb")  # This process stands for the outside server.
    (winner,) = lab.wait(lab.start("small:v1", runtime="web", gpus=1), limit=30)
    lab.wait(lab.start("large:v1", runtime="web", gpus=0), limit=30)
    is_there = os.path.exists(in_use.name)
    return (
        not is_there or winner["state"] == "running",
        f"The pin start is {told(lab.read('starts/' + pin['id']))}. Its files are there: {is_there}. Another start on its GPU is {winner['state']}.",
    )


judge(main)
