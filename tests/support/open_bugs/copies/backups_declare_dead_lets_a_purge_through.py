"""A machine is declared dead, a backup is made, and the machine is mended and serves again. It is cut off when the backup is restored."""

import random
import time

import kit


def script():
    lab = kit.Lab("--machines", 1, "--dead-after", 8 if kit.CONTROL else 300)
    lab.publish("chat:1", {"w": (data := random.randbytes(kit.MB))})
    lab.fault("kill", "m0")
    kit.until(lambda: lab.get("machines/m0")["state"] != "ready")
    if not kit.CONTROL:
        lab.cli("declare-dead", "m0")
    kit.until(lambda: lab.get("machines/m0")["state"] == "dead")
    lab.cli("catalog", "backup", lab.root + "/backup")
    lab.fault("restart", "m0")
    lab.ready("m0")
    lab.cli("scale", "web", "--version", "chat:1", "--replicas", 1, "--wait")
    lab.fault("cut", "m0")
    print(
        lab.cli(
            "catalog", "restore", lab.root + "/backup", "--discard", lab.get("catalog")["generation"]
        ).stdout
    )
    time.sleep(5)
    said = [lab.cli(verb, "chat:1", must=False).stdout.strip() for verb in ("retire", "purge")]
    print(lab.cli("forget", "m0", must=False).stdout)
    places = lab.places(data)
    lab.fault("heal", "m0")
    lab.ready("m0")
    time.sleep(3)
    starts = [(each["deployment"], each["version"], each["state"]) for each in lab.get("starts")]
    return "origin" not in places, f"{said}; the file is on {places}; with m0 back, the starts are {starts}"


kit.main(script)
