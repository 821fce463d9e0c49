"""Beside a canary with more GPUs, a deployment is refused small replicas that fit its team's quota."""

from kit import CONTROL, Lab, judge, until


def main():
    lab = Lab(3)
    lab.must("PUT", "teams/search", {"gpus": 16})
    lab.deploy("search/chat", replicas=6 if CONTROL else 2, gpus=1)
    lab.patch("search/chat", gpus=8, canary=1)
    lab.settle("search/chat")
    lab.patch("search/chat", replicas=6)  # One of 8 GPUs and five of 1 make 13.
    done = until(lambda: len(lab.endpoints("search/chat")) == 6, 30)
    view, (team,) = lab.view("search/chat"), lab.read("teams")["items"]
    return (
        not done,
        f"{view['serving']} of 6 serve, and the team uses {team['used_gpus']} of 16 GPUs. Reason: {view['reason']}",
    )


judge(main)
