"""A site gives up the only sound copy on the word of another site's three custodians, which read nothing."""

import json
import random
import time

import custody_kit as kit


def script():
    lab = kit.Lab("--sites", 2, "--machines", 3, "--disk", "70MB")
    sites = {name: json.load(open(path)) for name, path in lab.c["sites"].items()}
    files = {
        f"chat{n}:1": random.randbytes(2 * kit.MB) for n in range(5)
    }  # Which site is senior depends on the name.
    for name, data in files.items():
        lab.publish(name, {"w": data})
        lab.must("POST", f"versions/{name}/warm", {"copies": 3, "keep": True})
    lab.publish("code:1", {"w": random.randbytes(60 * kit.MB)})
    lab.c = sites["s1"]
    pins = [lab.serve(name, machine="m3") for name in files]
    time.sleep(4)
    for data in files.values():
        for path in lab.files_with(data, "origin") + ([] if kit.CONTROL else lab.files_with(data, "m[012]")):
            kit.rot(path)
    time.sleep(11)
    for id in pins:
        lab.stop(id)
    start = lab.attempt("code:1", 15, machine="m3")
    lost = [name for name, data in files.items() if not lab.places(data)]
    return bool(lost), f"a start that needed the room is {kit.why(start)}; no node has the bytes of {lost}"


kit.main(script)
