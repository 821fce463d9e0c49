"""A version is purged while its holder is off. The agent comes back with a lower cap, and hears no controller."""

import os
import time

from kit import CONTROL, Site, holding, judge, until


def main():
    site = Site()
    site.machines("m0")
    site.save("chat:v1", files={"w.bin": (data := os.urandom(30_000_000))})
    site.stop(site.wait(site.start("chat:v1", runtime="web")))
    assert until(lambda: any(each.get("synced") for each in site.items("copies")), 30)
    site.end("m0")
    if not CONTROL:
        site.must("retire", "chat:v1")
        site.must("purge", "chat:v1")
    site.end("c0")
    site.agent("m0", None, "--disk", "10MB", join=False)
    time.sleep(5)
    assert site.running["m0"].poll() is None, site.log("m0")
    is_gone = until(lambda: not holding(site.tmp + "/m0", data), 40)
    print(site.log("m0")[-500:])
    return (
        not is_gone,
        f"Under a cap of 10 MB, the copy of 30 MB {'has gone' if is_gone else 'is still there after 45 s'}.",
    )


judge(main)
