"""A version has the same bytes under two paths, and the origin has lost them. One of the two files of the last copy rots."""

import random

import kit


def script():
    lab = kit.Lab("--machines", 1)
    data = random.randbytes(5 * kit.MB)
    lab.publish("chat:1", {"decoder/embed": data, "encoder/embed": data})
    lab.use("chat:1")
    lab.lose(data)
    kit.flip(lab.copies("chat:1")["m0"]["path"] + ("/encoder/embed" if kit.CONTROL else "/decoder/embed"))
    lab.cli("verify", "chat:1", must=False)
    kit.until(lambda: len(lab.files_with(data)) == 2, 40, must=False)
    start = lab.settled(lab.start("chat:1"))
    return (
        start["state"] != "running",
        f"the right bytes are in {[path.split('/m0/')[1] for path in lab.files_with(data)]}; a start is {kit.why(start)}",
    )


kit.main(script)
