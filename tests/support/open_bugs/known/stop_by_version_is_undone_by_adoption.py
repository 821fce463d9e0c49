"""After a restore, an acknowledged stop by version misses a server whose machine has yet to report.

That machine must not hold up the stop of a server elsewhere either.
The control sends the stop once the machine has reported.
"""

import time

from kit import CONTROL, Lab, judge, keepers_and_servers, must, publish, run, until


def main():
    lab = Lab("--machines", 3, "--controllers", 1)
    publish(lab, "m:1", {"weights": 10_000})
    publish(lab, "other:1", {"weights": 10_000})
    run(lab, "other:1", machine="m1")
    must(lab.cli("catalog", "backup", lab.tmp + "/backup"))
    run(lab, "m:1", machine="m0")
    if not CONTROL:
        must(lab.fault("cut", "m0"))
    restored = lab.cli(
        "catalog", "restore", lab.tmp + "/backup", "--discard", lab.get("catalog").get("generation", 1)
    )
    must(restored)
    time.sleep(25)
    assert until(lambda: lab.api("POST", "stops", {"version": "m:1"})[0] == 200, 20) or not CONTROL
    is_acknowledged = lab.api("POST", "stops", {"version": "m:1"})[0] == 200
    assert keepers_and_servers(lab, "m1")[1]
    status, _ = lab.api("POST", "stops", {"version": "other:1"})
    if not until(lambda: not keepers_and_servers(lab, "m1")[1], 15):
        return True, f"A stop of other:1 got {status}, and left its server running on m1, which had reported."
    must(lab.fault("heal", "m0"))
    time.sleep(20)
    live, servers = (
        [each["state"] for each in lab.get("starts?version=m:1&state=live")["items"]],
        keepers_and_servers(lab, "m0")[1],
    )
    return (
        is_acknowledged and servers,
        f"The stop was {'acknowledged' if is_acknowledged else 'refused'}. 20 s after m0 was heard, m:1 had the live starts {live} and {len(servers)} server.",
    )


judge(main)
