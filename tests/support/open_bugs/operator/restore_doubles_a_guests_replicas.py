"""A site that is restored from before a guest's join does not learn its `--anywhere` requests back, so a retry runs them twice."""

import time

from kit import CONTROL, Site, judge, until


def main():
    paris, guest = Site("--site", "paris"), Site("--guest")
    paris.machines("g0", options=("--gateway", paris.host + ":21900"))
    guest.machines("m0")
    backup = paris.back_up()
    assert guest.join(paris, "rented", "--guest").returncode == 0 and paris.reaches_all()
    paris.save("chat:v1", "--allow-guest", "rented")
    time.sleep(5)
    backup = paris.back_up() if CONTROL else backup
    request = (
        "start",
        "chat:v1",
        "-n",
        2,
        "--runtime",
        "web",
        "--anywhere",
        "--region",
        "rented",
        "--key",
        "burst-1",
    )
    paris.must(*request)
    ids = {*paris.live()}
    paris.restore(backup)
    assert paris.reaches_all()
    time.sleep(10)
    known = ids & {*paris.live()}
    until(lambda: paris.show(*request).returncode == 0, 20)
    servers = len(guest.pids())
    return (
        servers > 2,
        f"After the restore paris knows {len(known)} of the 2 starts. A retry under the same key leaves {servers} servers in the guest.",
    )


judge(main)
