"""The shipped `vllm-group` cannot start on two machines whose own name is 127.0.1.1, as on Debian and Ubuntu.

Each machine has a network namespace of its own.
"""

import socket
import subprocess

from kit import CONTROL, PRELUDE, judge, said

from hosts import Hosts  # isort: skip


def main():
    import tomli_w
    from tests.support.vllm import on_cpu

    runtime = on_cpu.runtime("--enforce-eager", "--num-gpu-blocks-override", "64", name="vllm-group")
    runtime["params"]["max_len"] = "256"
    hosts = Hosts(runtimes=tomli_w.dumps({"runtimes": {"vllm-group": runtime}}))
    for machine in hosts.machine(), hosts.machine():
        machine.etc(
            "hosts",
            f"127.0.0.1 localhost\n{machine.address if CONTROL else '127.0.1.1'} {socket.gethostname()}\n",
        )
        assert machine.join(), machine.node.log()
    subprocess.run([on_cpu.FOLDER / "bin/python", "-c", PRELUDE + 'model("base", 1)', hosts.tmp], check=True)
    assert (published := hosts.cli("publish", "base:1", hosts.tmp + "/base")).returncode == 0, said(published)
    (start,) = hosts.wait(hosts.start("base:1", runtime="vllm-group", machines=2), limit=420)
    log = "".join(hosts.cli("logs", start["id"], "--rank", rank).stdout for rank in (0, 1))
    print(log[-6000:])
    if start["state"] == "running":
        return False, "the group is running"
    assert "127.0.1.1" in log + str(start["reason"]), (
        f"it is {start['state']} for another cause: {start['reason']}"
    )
    return (
        True,
        f"the group is {start['state']}, since its members looked for each other at 127.0.1.1: {start['reason']}",
    )


judge(main)
