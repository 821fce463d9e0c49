"""A cluster has grown from one controller to three. After a power cut c0 comes up on an old snapshot, then c1 with no
readable copy, then c2 with a sound disk. With --unreadable, c1's disk is sound too, but cannot be read at first."""

import json
import shutil
import sys
import time
from pathlib import Path
from operator_kit import CONTROL, Installed, judge, until


def main():
    c = Installed()
    c.save("demo:v1")
    home = c.dir + "/c0"

    def snapshot():
        c.end("c0")
        shutil.copytree(home, c.tmp + "/snapshot", symlinks=True)
        c.restart("c0")
        c.all_vote()

    if not CONTROL:
        snapshot()
    for i in (1, 2):
        c.must("catalog", "add", f"{c.host}:{21010 + 10 * i}", "--dir", c.dir)
        for file in ("tokens.toml", "origin-read.token", "origin-write.token"):
            shutil.copy(f"{home}/{file}", f"{c.dir}/c{i}")
        c.restart(f"c{i}")
        c.all_vote()
    c.c = json.loads(Path(c.dir, "cluster.json").read_text())
    if CONTROL:
        snapshot()
    assert c.api("PUT", "deployments/acknowledged", {"version": "demo:v1", "replicas": 0})[0] == 200
    assert [c.api("GET", "deployments/acknowledged", at=i)[0] for i in range(3)] == [200] * 3
    for node in ("c0", "c1", "c2"):
        c.end(node, 9)
    time.sleep(1)
    shutil.rmtree(home)
    shutil.copytree(c.tmp + "/snapshot", home, symlinks=True)
    c.restart("c0")
    until(lambda: c.read("catalog").get("open"), 15)
    if unreadable := "--unreadable" in sys.argv:
        (label,) = Path(c.dir, "c1/data").rglob("label")
        label.rename(c.tmp + "/label")
        label.mkdir()
    else:
        shutil.rmtree(c.dir + "/c1/data")
    c.restart("c1")
    time.sleep(15)
    c.show("catalog", "status")
    if unreadable:
        c.end("c1")
        label.rmdir()
        Path(c.tmp, "label").rename(label)
        c.restart("c1")
    c.restart("c2")
    assert until(lambda: len(c.read("catalog").get("replicas", ())) == 3, 60)
    c.all_vote()

    def seen():
        return [c.api("GET", "deployments/acknowledged", at=i)[0] for i in range(3)]

    assert until(lambda: 503 not in seen(), 30)
    return seen() != [
        200
    ] * 3, f"with all three voting again, the acknowledged deployment that c2's sound disk had gets {seen()}"


judge(main)
