"""A queued replica whose machine falls silent ends as `stopped`, with no request and no reason."""

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(1, "--link", "1MB/s", versions=())
    lab.save("m:v1", {"w.bin": 8_000_000})
    lab.put("chat", replicas=1, gpus=8)
    (replica,) = lab.read("starts?deployment=chat")["items"]
    if not CONTROL:
        lab.do("cut", "m0")
    assert lab.now(replica)["state"] == "queued"
    until(lambda: lab.now(replica)["state"] not in ("queued", "placed"), 40)
    replica = lab.now(replica)
    return (
        replica["state"] == "stopped",
        f"Nobody asked for a stop. The replica is {replica['state']}, with the reason {replica['reason']}.",
    )


judge(main)
