"""A controller comes back with a clock that is two minutes slow, and restores a backup while a serving machine is cut off."""

import os
import random
import time

import kit
from leads_kit import wrong_clock


def script():
    lab = kit.Lab("--machines", 1)
    lab.publish("chat:1", {"w": random.randbytes(kit.MB)})
    lab.publish("chat:2", {"w": (data := random.randbytes(kit.MB))})
    lab.cli("scale", "web", "--version", "chat:1", "--replicas", 1, "--wait")
    lab.cli("catalog", "backup", lab.root + "/backup")
    lab.cli("scale", "web", "--version", "chat:2", "--wait")
    lab.fault("cut", "m0")
    lab.fault("kill", "c0")
    (offset := kit.Path(lab.root, "offset")).write_text("+0" if kit.CONTROL else "-120")
    clock = {name: str(value) for name, value in wrong_clock(offset).items()}
    os.environ.update(clock)
    lab.fault("restart", "c0", must=False)
    for name in clock:
        del os.environ[name]
    lab.get("versions")
    print(
        lab.cli(
            "catalog", "restore", lab.root + "/backup", "--discard", lab.get("catalog")["generation"]
        ).stdout
    )
    time.sleep(6)
    said = [lab.cli(verb, "chat:2", must=False).stdout.strip() for verb in ("retire", "purge")]
    places = lab.places(data)
    return "origin" not in places, f"while web serves chat:2 on m0: {said}; its file is on {places}"


kit.main(script)
