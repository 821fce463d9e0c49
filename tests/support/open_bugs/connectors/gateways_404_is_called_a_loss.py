"""A gateway before the origin answers every other request with a 404 of its own. Starts fail with `origin_changed`."""

import itertools

from kit import CONTROL, judge, said

import specs_s3  # isort: skip

COUNT, plain_get, turns, is_faulty = 8, specs_s3.Handler.do_GET, itertools.count(), []


def get(self):
    """As when one of two gateways behind a load balancer has lost its route."""
    if is_faulty and next(turns) % 2:
        return self.reply(503 if CONTROL else 404, "no route\n", [("Content-Type", "text/plain")])
    plain_get(self)
    return None


def main():
    specs_s3.Handler.do_GET = get
    lab = specs_s3.OnBucket(specs_s3.S3(), "m0")
    for number in range(COUNT):
        assert (result := lab.publish(f"model:{number}", {"weights": 1_000_000})).returncode == 0, said(
            result
        )
    is_faulty.append(True)
    starts = []
    for number in range(COUNT):
        starts += lab.wait(lab.start(f"model:{number}"), limit=3)
    is_faulty.clear()
    ended = lab.wait(starts, limit=90)
    false = [
        start["reason"]
        for start in ended
        if start["state"] == "failed" and start["reason"]["code"] == "origin_changed"
    ]
    assert false or all(start["state"] == "running" for start in ended), ended
    return (
        bool(false),
        f"{len(false)} of {COUNT} starts failed with origin_changed, though the origin has every file {false[:1]}",
    )


judge(main)
