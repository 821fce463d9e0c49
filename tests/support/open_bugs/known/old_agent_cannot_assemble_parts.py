"""With the origin away, an agent of 0.6.0 cannot fetch a whole copy from the machines that hold its parts.

In the control, that agent is of the present release. It builds 0.6.0 from the repository's history.
"""

import subprocess
import sys

from installed import Installed
from kit import CONTROL, judge, must, run, told


def main():
    lab, old = Installed(1), {}
    if not CONTROL:
        build = 'mkdir "$0"; git archive 4b9c9a41 | tar -x -C "$0"; cd "$0"; "$1" -m uv pip install --quiet --no-deps --python "$1" --target built .'
        subprocess.run(["sh", "-ec", build, lab.tmp + "/old", sys.executable], check=True)
        old = {"PYTHONPATH": lab.tmp + "/old/built"}
    for name in ("m0", "m1", "m2"):
        lab.agent(name, env=old if name == "m2" else {})
    assert all(map(lab.ready, ("m0", "m1", "m2"))), lab.log("m2")
    must(lab.cli("cordon", "m2"))
    must(
        lab.publish(
            "big:1",
            {f"stage-{rank}-a": 3_000_000 for rank in (0, 1)},
            "--machines",
            2,
            "--part",
            "stage-{rank}-*",
        )
    )
    run(lab, "big:1")
    lab.end("origin")
    must(lab.cli("uncordon", "m2"))
    print(lab.cli("copies").stdout, lab.get("machines/m2"))
    (start,) = lab.wait(lab.start("big:1", machines=1, machine="m2"), limit=45)
    return start["state"] != "running", f"Within 45 s, the start of the whole version was {told(start)}."


judge(main)
