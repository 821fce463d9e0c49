"""A stop by version with a team's token must stop that team's starts of it, in a guest as in a trusted site."""

import time

from kit import CONTROL, Lab, run, said, until


def main():
    with Lab(2) as lab:
        if not CONTROL:
            lab.make_guest(1)
        lab[0].ok("team", "search")
        search = lab[0].named("search-scaler", "start", "search")
        lab[0].publish("search/chat:v1", allow_guest=[] if CONTROL else ["s1"])
        time.sleep(3)
        lab[0].ok("start", "search/chat:v1", "-n", 2, "--site", "s1")

        def running():
            return search.must("GET", "/v1/starts?state=running&site=s1")["items"]

        assert until(lambda: len(running()) == 2, 40), running()
        stop = search.w("stop", "--version", "search/chat:v1", "--site", "s1")
        until(lambda: not running(), 10)
        left = [(start["state"], start["team"]) for start in running()]
        return stop.returncode == 0 and bool(
            left
        ), f"The stop gave {said(stop)[:150]!r}. The team still lists these as running: {left}."


run(main)
