"""Production publishes tags that staging saved in another order, and restores a backup from before that."""

import os
from kit import CONTROL, Site, fate, judge, until


def main():
    staging = Site()
    live = Site("--same-origin-as", staging.dir + "/c0")
    files = {name: {"w.bin": os.urandom(50_000)} for name in ("m:a", "m:b")}
    for name in files:
        staging.save(name, files=files[name])
    live.save("other:1")
    backup = live.back_up()
    for name in ("m:b", "m:a"):
        live.save(name, files=files[name])
    if not CONTROL:
        live.restore(backup)
    live.must("retain", "m", "--last", 1)
    until(lambda: "purged" in [fate(live, name) for name in files], 30)
    now = fate(live, "m:a")
    return now != "saved", f"m:a, which production saved last, is {now}, and m:b is {fate(live, 'm:b')}"


judge(main)
