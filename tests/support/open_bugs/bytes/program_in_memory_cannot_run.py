"""A version has a program among its files, and /dev/shm is mounted with noexec, as Docker and hardened hosts do."""

import random
import subprocess

import kit


def script():
    subprocess.run(
        ["mount", "-o", "remount,noexec,nosuid,nodev", "/dev/shm"], check=True
    )  # It is the script's own tmpfs.
    lab = kit.Lab("--machines", 1, runtimes='[runtimes.own]\ncommand = ["{model_dir}/serve"]\n')
    files = {"w": random.randbytes(20 * kit.MB), "serve": b"#!/bin/sh\nexec sleep 1000\n"}
    lab.publish("policy:1", files)
    lab.use("policy:1", runtime="own")
    lab.publish(
        "policy:2",
        files | {"w": kit.nudged(files["w"])},
        "--base",
        "policy:1",
        *["--in-memory"] * (not kit.CONTROL),
    )
    starts = [lab.settled(lab.start("policy:2", runtime="own")) for _ in range(2)]
    return any(
        start["state"] != "running" for start in starts
    ), f"the base ran; two starts of the next version are {[kit.why(start) for start in starts]}"


kit.main(script)
