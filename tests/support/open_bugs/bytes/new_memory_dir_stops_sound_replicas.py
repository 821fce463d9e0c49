"""An agent is restarted with another `memory_dir`, while a replica runs on a version in memory."""

import glob
import os
import random
import subprocess
import time

import kit


def script():
    lab = kit.Lab("--machines", 1)
    lab.publish("policy:1", {"w": (data := random.randbytes(20 * kit.MB))})
    lab.use("policy:1")
    lab.publish("policy:2", {"w": (data := kit.nudged(data))}, "--base", "policy:1", "--in-memory")
    lab.cli("scale", "chat", "--version", "policy:2", "--replicas", 1, "--wait")
    (replica,) = lab.get("starts?state=running")
    folder = os.path.realpath(lab.copies("policy:2")["m0"]["path"])
    assert folder.startswith("/dev/shm/"), folder
    os.mkdir(larger := lab.root + "/larger")
    subprocess.run(["mount", "-t", "tmpfs", "larger", larger], check=True)
    lab.configure("m0", f'memory_dir = "{"/dev/shm" if kit.CONTROL else larger}"')
    time.sleep(10)
    after = lab.get("starts/" + replica["id"])
    is_sound = os.path.exists(folder + "/w") and open(folder + "/w", "rb").read() == data
    lab.cli("scale", "chat", "--delete", "--wait")
    lab.must("POST", "versions/policy:2/retire")
    kit.until(lambda: lab.call("POST", "versions/policy:2/purge")[0] == 200)

    def left():
        return glob.glob("/dev/shm/weightline-copies-*/*/*")

    kit.until(lambda: not left(), 30, must=False)
    saw = f"after the restart the replica is {kit.why(after)}; its file had the published bytes: {is_sound}; files in the old tmpfs 30 s after the purge: {len(left())}"
    return after["state"] != "running" or bool(left()), saw


kit.main(script)
