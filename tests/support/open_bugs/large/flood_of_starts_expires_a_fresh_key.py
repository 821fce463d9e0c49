"""A start has run and ended. A team then queues and cancels up to 480,000 starts with 2 kB of params each.

For a day, the first start's key must give the same start. With --control the team's starts are 10,000.
"""

import time

from catalog_kit import CONTROL, IDLE, Lab, judge, until


def main():
    lab = Lab("--machines", 1, "--controllers", 1, runtimes=IDLE)
    for version in ("m:1", "cold:1"):
        lab.save(version, {"w": 100})
    began = time.time()
    lab.stop([first := lab.run("m:1", key="job")])
    lab.must("PUT", "teams/a", {"gpus": 0})
    token = "Bearer " + lab.must("POST", "tokens", {"name": "t", "role": "start", "team": "a"})["token"]
    lab.do("kill", "origin")  # So that nothing is launched.
    count, status = 0, 200
    while count < (10_000 if CONTROL else 480_000) and status != 410:
        assert time.time() - began < 480, f"only {count:,} starts were made in time"
        body = {
            "version": "cold:1",
            "replicas": 2000,
            "gpus": 0,
            "runtime": "idle",
            "params": {"note": "x" * 2000},
            "key": f"flood-{count}",
        }
        made = lab.ask("POST", "starts", body, Authorization=token)[0]
        if made not in (200, 503):
            break
        lab.ask("POST", "stops", {"version": "cold:1"}, Authorization=token)
        count += 2000 * (made == 200)
        status, reply = lab.ask("POST", "starts", {"version": "m:1", "replicas": 1, "key": "job"})
    assert until(lambda: lab.read("status"), 30)
    status, reply = lab.ask("POST", "starts", {"version": "m:1", "replicas": 1, "key": "job"})
    assert status not in (0, 503), reply
    is_same = status == 200 and reply["items"][0]["id"] == first["id"]
    return (
        not is_same,
        f"after {count:,} of another team's starts, a key that is {time.time() - began:.0f} s old got {status} {reply.get('reason') or ''}",
    )


judge(main)
