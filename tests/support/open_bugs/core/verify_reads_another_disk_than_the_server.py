"""A copy's folder is replaced by a sound one, as by a restore of files, under a server whose own files have wrong bytes."""

import os
import shutil

import kit


def script():
    lab = kit.Lab("--machines", 1, "--controllers", 1)
    store = lab.dir + "/disks/m0"
    lab.publish("m:1")
    lab.must("POST", "versions/m:1/warm", {"copies": 1})
    kit.until(lambda: lab.get("copies"))
    lab.deploy("chat", version="m:1", replicas=1, runtime="one")
    (replica,) = lab.get("endpoints")
    lab.fault("crash", "m0")
    if not kit.CONTROL:
        os.rename(store, store + ".old")
        os.system(f"cp -a {store}.old {store}")
        store += ".old"
    lab.fault("restart", "m0")
    kit.until(lambda: not lab.cli("verify", must=False).returncode)
    with open(store + "/copies/m@1/weights.bin", "r+b") as file:
        file.write(b"rot" * 10)
    done = lab.cli("verify", "m0", must=False)

    def listed():
        return replica["id"] in [s["id"] for s in lab.get("endpoints")]

    kit.until(lambda: not listed(), 12, must=False)
    wrong = len({n["digest"] for n in lab.notes("read", id=replica["id"])}) > 1
    return (
        listed() and wrong,
        f"the replica reads wrong bytes: {wrong}; it is an endpoint: {listed()}; `verify m0` said: {' '.join(done.stdout.split())}",
    )


kit.main(script)
