"""A virtual machine with a server is cut off. Its clone boots with the same address, board and cards. Needs `ip`."""

import shutil
import sys
import time
import uuid
from pathlib import Path

from kit import CONTROL, judge, told, until

from hosts import Hosts, sh


def boot(machine, board, card):
    """Gives it made-up hardware, and a boot of its own, in its private mounts."""
    classes = Path(machine.dir + ".class")
    for path, text in {
        "dmi/id/product_uuid": board,
        "net/eth0/device/x": "",
        "net/eth0/address": card,
        "net/eth0/addr_assign_type": "0",
        "net/eth0/ifindex": "2",
        "boot": str(uuid.uuid4()),
    }.items():
        (classes / path).parent.mkdir(parents=True, exist_ok=True)
        (classes / path).write_text(text)
    machine.sh(
        f"mount --bind {classes} /sys/class; mount --bind {classes}/boot /proc/sys/kernel/random/boot_id"
    )


def main():
    hosts = Hosts()
    original, clone = hosts.machine(), hosts.machine()
    boot(original, "board", "02:00:00:00:00:01")
    boot(clone, *(("other", "02:00:00:00:00:02") if CONTROL else ("board", "02:00:00:00:00:01")))
    assert original.join("--host", original.address)
    assert hosts.publish("chat:v1", {"w": b"weights"}).returncode == 0
    (start,) = hosts.wait(hosts.start("chat:v1", runtime="web"))
    assert start["state"] == "running", start
    shutil.rmtree(clone.dir)
    shutil.copytree(original.dir, clone.dir, ignore=shutil.ignore_patterns("store"))
    sh(f"grep -rlF {original.dir} {clone.dir} | xargs -r sed -i 's#{original.dir}#{clone.dir}#g'")
    sh(f"ip addr flush dev to1; ip route add {original.address} via {clone.address}")
    clone.sh(f"ip addr add {original.address}/32 dev eth0")
    assert until(lambda: original.state() == "silent", 30)
    clone.run_agent()
    for _ in range(40):
        clone.supervise()
        time.sleep(1)
    ask = f"import http.client as h; c = h.HTTPConnection('{start['endpoint']}'); c.request('GET', '/w'); print(c.getresponse().read())"
    assert "weights" in original.sh(f'{sys.executable} -c "{ask}"')
    print(clone.node.log()[-400:])
    now = hosts.get("starts/" + start["id"])
    return now["state"] in (
        "failed",
        "stopped",
    ), f"The original's server still answers, and its start is {told(now)}."


judge(main)
