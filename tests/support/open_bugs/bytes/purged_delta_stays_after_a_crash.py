"""An agent crashes while it fetches a delta, which has one of the version's files whole. The version is then purged."""

import glob
import os
import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 1, "--link", "2MB/s")
    lab.publish("policy:1", {"w": (data := random.randbytes(30 * kit.MB))})
    lab.use("policy:1")
    lab.publish(
        "policy:2", {"w": kit.nudged(data), "head": random.randbytes(40 * kit.MB)}, "--base", "policy:1"
    )

    def left():
        return {
            path.split("/m0/")[1]: os.stat(path).st_blocks * 512
            for path in glob.glob(lab.disk("m0") + "/*/policy@2*/*")
        }

    id = lab.start("policy:2")
    kit.until(lambda: (lab.get("starts/" + id).get("progress") or {}).get("done_bytes", 0) > 3 * kit.MB)
    if not kit.CONTROL:
        lab.fault("crash", "m0")
    lab.stop(id)
    if not kit.CONTROL:
        lab.fault("restart", "m0")
    lab.ready("m0")
    lab.must("POST", "versions/policy:2/retire")
    lab.must("POST", "versions/policy:2/purge")
    time.sleep(5)
    kit.until(lambda: not left(), 40, must=False)
    return bool(left()), f"45 s after the purge the disk has {left()}"


kit.main(script)
