"""A team's first quota, set during a roll, leaves the deployment without the replicas that the roll had stopped."""

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(2, versions=("m:v1", "m:v2"))
    lab.must("PUT", "teams/search", {"gpus": 1000 if CONTROL else None})
    lab.deploy("search/chat", replicas=4, gpus=4, max_unavailable=2, drain_s=5)
    lab.patch("search/chat", version="m:v2")
    assert until(lambda: lab.view("search/chat")["counts"]["stopping"] == 2, 20)
    lab.must("PUT", "teams/search", {"gpus": 8})
    done = until(lambda: lab.view("search/chat")["settled"], 50)
    view = lab.view("search/chat")
    return (
        not done,
        f"Four replicas served before the roll, and {view['serving']} serve after it. Reason: {view['reason']}",
    )


judge(main)
