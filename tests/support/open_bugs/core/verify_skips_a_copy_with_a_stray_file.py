"""`verify` succeeds without asking a machine whose serving copy was withdrawn for a stray file, and has wrong bytes since."""

import time

import kit


def script():
    lab = kit.Lab("--machines", 2, "--controllers", 1)
    lab.publish("m:1")
    lab.deploy("chat", version="m:1", replicas=2, runtime="one")
    replica = lab.get("endpoints")[0]
    folder = lab.copy(replica["machine"], "m:1")
    if not kit.CONTROL:
        open(folder + "/.config.json.swp", "w").close()
    print(lab.cli("verify", "m:1", must=False).stdout)
    time.sleep(3)
    with open(folder + "/weights.bin", "r+b") as file:
        file.write(b"rot" * 10)
    done = [lab.cli("verify", *words, must=False) for words in (["m:1"], [])]
    print(*(each.stdout for each in done))

    def listed():
        return replica["id"] in [s["id"] for s in lab.get("endpoints")]

    kit.until(lambda: not listed(), 12, must=False)
    digests = {n["digest"] for n in lab.notes("read", id=replica["id"])}
    return (
        listed(),
        f"`verify m:1` and `verify` exit {[each.returncode for each in done]}; the replica on the damaged copy is an endpoint: {listed()}; it has read wrong bytes: {len(digests) > 1}",
    )


kit.main(script)
