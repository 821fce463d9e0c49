"""A team has a quota of 2 GPUs. Its Pods, of 2 GPUs each, mount the team's model and a tokenizer that belongs to no team, and list the
tokenizer first. Only one of them may run. --control lists the model first."""

import time

from kit import CONTROL, chart, create, judge, logs, must, say, within


def main():
    with chart(gpus=8) as site:
        must(site, "team", "lab", "--gpus", 2)
        versions = ["tokenizer:1", "lab/chat:1"]
        for version in versions:
            site.publish(version)
        names = [f"chat-{number}" for number in range(4)]
        for name in names:
            create(site, name, *(versions[::-1] if CONTROL else versions), gpus=2, gated=True)
        assert within(40, lambda: "checked" in logs(site, "chat-"))
        time.sleep(15)
        running = sum(bool(site.node.processes(name)) for name in names)
        say(table := must(site, "teams"))
        return (
            running > 1,
            f"{running} Pods serve lab/chat:1 on {2 * running} GPUs. `teams` shows: {' '.join(table.split())}",
        )


judge(main)
