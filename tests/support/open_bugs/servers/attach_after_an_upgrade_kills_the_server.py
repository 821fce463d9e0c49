"""An agent moves to a new installation, the old one is deleted, and an adapter arrives. The control keeps the old one."""

import os
import shutil
import signal
import time

import weightline
from kit import CONTROL, LIVE, Servers, judge, must, pid_of, run, send, told, until


def main():
    lab = Servers(LIVE, "--disk-rate", "15MB/s")
    shutil.copytree(
        os.path.dirname(weightline.__file__), (old := lab.tmp + "/old-installation") + "/weightline"
    )
    start_agent = lab.starter()

    def restart_agent(variables):
        before = lab.log().count("connected to the controller")
        send(pid_of(lab, "m0"), signal.SIGKILL)
        time.sleep(1)
        start_agent(variables)
        assert until(lambda: lab.log().count("connected to the controller") > before, 30)

    restart_agent({"PYTHONPATH": old})
    lab.save("model:v1")
    lab.save("lora:a", size=30_000_000)
    lab.stop([run(lab, "model:v1", runtime="checksum")])
    time.sleep(2)
    start = run(lab, "model:v1", runtime="live")["id"]
    restart_agent({})
    if not CONTROL:
        shutil.rmtree(old)
    must(lab.cli("attach", start, "sql=lora:a"))
    until(lambda: lab.show(start)["state"] == "failed", 15)
    now = lab.show(start)
    return now["state"] != "running", f"The start is {told(now)}"


judge(main)
