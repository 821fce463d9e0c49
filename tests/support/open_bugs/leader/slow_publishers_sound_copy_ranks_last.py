"""A named token, on a host whose clock is two minutes behind, publishes a file whose copy at the origin has rotted."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from kit import CONTROL, Lab, judge
import leads_kit
import lab as base


def main():
    lab, data = Lab(1, versions=()), os.urandom(30_000)
    token = lab.cli("token", "pub", "--role", "publish").stdout.split()[0]
    (cluster := Path(lab.tmp, "pub.json")).write_text(json.dumps(lab.c | {"token": token}))
    (clock := Path(lab.tmp, "clock")).write_text("+0" if CONTROL else "-120")
    lab.save("a:1", {"s": data, "w": 99})
    leads_kit.flip(*leads_kit.files_with(lab.dir, data))
    Path(source := tempfile.mkdtemp(dir=lab.tmp), "s").write_bytes(data)
    env = dict(os.environ, WEIGHTLINE_CLUSTER=str(cluster), **leads_kit.wrong_clock(clock))
    subprocess.run([base.W, "publish", "a:2", source, "--warm", "0"], env=env, check=True)
    (start,) = lab.wait(lab.start("a:2", runtime="idle"), limit=40)
    return start[
        "state"
    ] != "running", f"the first start of the saved version is {start['state']}: {start['reason']}"


judge(main)
