"""With the catalog away, a replica with `direct_io = true` has no new server within 10 s if its disk needs longer for the copy.

The control's runtime says nothing of direct reads.
"""

import time

from kit import (
    CONTROL,
    READER_COMMAND,
    Lab,
    ask,
    copies,
    judge,
    keepers_and_servers,
    kill,
    must,
    pid_of,
    publish,
    until,
)


def main():
    runtimes = f"[runtimes.reader]\ncommand = {READER_COMMAND}\n" + "direct_io = true\n" * (not CONTROL)
    lab = Lab("--machines", 1, "--controllers", 1, "--disk-rate", "2MB/s", runtimes=runtimes)
    publish(lab, "m:1", {"weights": 28_000_000})
    must(lab.cli("scale", "chat", "--version", "m:1", "--replicas", 1, "--runtime", "reader", "--wait"))
    assert until(lambda: copies(lab, "m:1")["m0"]["synced"], 60)
    (replica,) = lab.get("deployments/chat/endpoints")["items"]
    time.sleep(5)
    kill([pid_of(lab, "c0")])
    time.sleep(3)
    kill(keepers_and_servers(lab, "m0")[1])
    began = time.time()
    is_back = until(lambda: ask(replica["endpoint"], "/", 0.5) is not None, 60)
    took = time.time() - began
    return (
        took > 10,
        f"The replica had {'a' if is_back else 'no'} new server after {took:.1f} s. One read of its copy takes 14 s.",
    )


judge(main)
