"""One read token opens 300 endpoint streams of a site with 8,000 replicas, and reads nothing.

Unread replies may take 256 MiB together, so the controller must not grow by a gibibyte. The script stops at 3 GiB.
With --control the same callers ask for the list of endpoints instead.
"""

import time

from catalog_kit import CONTROL, Lab, judge, many_endpoints, resident_mib


def main():
    lab = Lab("--machines", 4, "--controllers", 1)
    size = many_endpoints(lab, 4)
    token = lab.must("POST", "tokens", {"name": "router", "role": "read"})["token"]
    pid = lab.pid("c0")
    before = peak = resident_mib(pid)
    began, connections = time.time(), []
    while time.time() - began < 40 and peak - before < 3072:
        if len(connections) < 300:
            path = "endpoints" if CONTROL else "endpoints/stream"
            connections += [lab.connect(path, Authorization="Bearer " + token) for _ in range(10)]
        time.sleep(0.1)
        peak = max(peak, resident_mib(pid))
    for connection in connections:
        connection.close()
    return peak - before > 1024, (
        f"with a first event of {size / 1e6:.1f} MB, {len(connections)} callers that read nothing "
        f"made the controller grow from {before} to {peak} MiB in {time.time() - began:.0f} s"
    )


judge(main)
