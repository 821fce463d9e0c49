"""No port is free just when a prestarted process is to be launched. In the control the ports are free."""

import os
import resource
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, OWN_NETWORK="1"))

from kit import CONTROL, HOOKS, SERVE, Servers, judge, told, until

RUNTIMES = f'[runtimes.live]\ncommand = [{SERVE}, "-"]\nprestart = true\nready = {{ http = "/" }}' + HOOKS


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    lab = Servers(RUNTIMES, "--gpus", 1, "--link", "5MB/s")
    lab.save("model:v1", size=30_000_000)
    first = lab.start("model:v1", runtime="live")
    assert until(lambda: lab.events("begin"), 30)
    time.sleep(1)
    with ExitStack() as taken:
        for port in () if CONTROL else range(15_000, 20_000):
            with suppress(OSError):
                taken.enter_context(socket.socket()).bind(("", port))
        lab.wait(first, limit=40)
    (first,) = lab.stop(first)
    time.sleep(30)
    left = len(lab.servers())
    (second,) = lab.wait(lab.start("model:v1", runtime="checksum"), limit=80)
    return (
        left,
        f"The start is {told(first)}. 30 s later {left} of its processes ran, and the next start is {told(second)}",
    )


judge(main)
