"""A request with `anywhere` must not be refused while a well and idle site can run it."""

import json
import os
import random
import struct
import time

from kit import CONTROL, Lab, run, try_start

WEIGHTS, RELEASES = 200_000, 10


def main():
    with Lab(2, 1, 1, "--round-trip", "200ms") as lab:
        weights, earlier = bytearray(os.urandom(2 * WEIGHTS)), {}
        header = json.dumps(
            {"w": {"dtype": "BF16", "shape": [WEIGHTS], "data_offsets": [0, 2 * WEIGHTS]}}
        ).ljust(96)
        for number in range(1, RELEASES + 1):
            (folder := lab.root / f"v{number}").mkdir()
            for _ in range(500):
                weights[2 * random.randrange(WEIGHTS)] ^= 1
            (folder / "model.safetensors").write_bytes(
                struct.pack("<Q", len(header)) + header.encode() + weights
            )
            saved = lab["s0"].publish(version := f"m:v{number}", folder, warm=0, **earlier)
            assert bool(saved.delta_bytes) == bool(earlier)
            earlier = {} if CONTROL else {"base": version, "base_dir": folder}
        assert (first := try_start(lab["s1"], "m:v1"))[0], first
        time.sleep(3)
        ran, how = try_start(lab["s0"], version, anywhere=True, regions="s1")
        states = {site.name: (str(site.state), site.free_gpus) for site in lab["s0"].sites()}
        return not ran, f"The start of {version} is {how}. The sites and their free GPUs are {states}."


run(main)
