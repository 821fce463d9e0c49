"""The largest request that `--anywhere` accepts must be placed or refused, and a stop must end its starts."""

import re
from collections import Counter

from kit import CONTROL, Lab, run, until


def main():
    with Lab(2, 2) as lab:
        admin = lab[0]
        admin.publish(version := "m" * 190 + ":v1", lab.folder(10))
        body = {"version": version, "runtime": "pin", "gpus": 0, "with": {f"w{n}": version for n in range(9)}}
        body |= {"anywhere": True, "regions": ["s1"]}
        assert until(
            lambda: admin.must("POST", "/v1/estimates", body | {"replicas": 1})["items"][0]["site"], 30
        )
        status, refusal = admin.http("POST", "/v1/starts", body | {"replicas": 5000})
        assert status == 413, (status, refusal)
        fitting = int(re.search(r"\d[\d,]+", refusal["reason"]["message"])[0].replace(",", "")) - 10 * CONTROL
        admin.must("POST", "/v1/starts", body | {"replicas": fitting})

        def live():
            return admin.http("GET", "/v1/starts?state=live")[1].get(
                "items", [{"state": "unknown", "reason": None}]
            )

        until(lambda: "queued" not in {start["state"] for start in live()}, 15, 1)
        assert until(lambda: admin.http("POST", "/v1/stops", {"version": version})[0] == 200, 30)
        until(lambda: not live(), 60, 1)
        left = Counter((start["state"], start["reason"] and start["reason"]["message"]) for start in live())
        return (
            bool(left),
            f"A request for {fitting} replicas was accepted. A minute after their stop, these are left: {dict(left)}",
        )


run(main)
