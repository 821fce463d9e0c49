"""The runtime exposes ~/.cache. The machine updates a model there while the server runs. The control exposes ~/.cache/huggingface."""

import time

from kit import CONTROL, Machine, does, folder, judge, runtime, write


def main():
    hub = (home := folder()) / ".cache/huggingface/hub"
    for name in ("config.json", "vocab.json"):
        write(hub / name, "old ")
    exposed = hub.parent if CONTROL else home / ".cache"
    start = Machine(runtime(more=f'expose = ["{exposed}"]'), home).launch()
    does(start, f"cd {hub}; cat config.json added.json")
    for name in ("config.json", "vocab.json", "added.json"):
        write(hub / "incomplete", "new ")
        (hub / "incomplete").rename(hub / name)
    time.sleep(5)
    read = does(start, f"cd {hub}; cat config.json vocab.json added.json")
    return read.split() != [
        "new"
    ] * 3, f"5 s after the machine saved three new files, the server opened each and read: {read}"


judge(main)
