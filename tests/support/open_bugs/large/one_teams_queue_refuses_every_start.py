"""While the origin is down, a team with a quota of no GPUs asks for 100,000 replicas that need none.

Another caller's start of a cached version must still be taken, and a lost replica of another deployment replaced.
With --control the team asks for 10,000.
"""

import time

from catalog_kit import CONTROL, Lab, judge, until


def main():
    lab = Lab("--machines", 4, "--controllers", 1)
    for version in ("warm:1", "cold:1"):
        lab.save(version, {"w": 1000})
    lab.must("PUT", "deployments/chat", {"version": "warm:1", "replicas": 4, "drain_s": 0})
    assert until(lambda: lab.read("deployments/chat").get("settled"), 60)
    replica = lab.must("GET", "deployments/chat/endpoints")["items"][0]
    lab.must("PUT", "teams/a", {"gpus": 0})
    token = lab.must("POST", "tokens", {"name": "t", "role": "start", "team": "a"})["token"]
    lab.do("kill", "origin")
    body = {"version": "cold:1", "replicas": 5000, "gpus": 0, "runtime": "pin"}
    print(
        "the team's calls got",
        dict(
            lab.many((("PUT", f"deployments/a%2Fd{n}", body) for n in range(2 if CONTROL else 20)), 1, token)
        ),
    )
    queued, grew_at = 0, time.time()
    while queued < 100_000 and time.time() - grew_at < 15:
        time.sleep(1)
        if (now := lab.read("status").get("starts", {}).get("queued", 0)) > queued:
            queued, grew_at = now, time.time()
    if not until(lambda: lab.ask("POST", "stops", {"ids": [replica["id"]]})[0] == 200, 30):
        return True, f"with {queued:,} of the team's starts queued, not even a stop was accepted for 30 s"
    began, answers = time.time(), []
    while time.time() - began < 25 and 200 not in answers:
        status, reply = lab.ask("POST", "starts", {"version": "warm:1", "replicas": 1, "key": "modest"})
        answers.append(status)
        time.sleep(1)
    replaced = until(lambda: lab.read("deployments/chat").get("serving") == 4, 10)
    chat, status = lab.read("deployments/chat"), lab.read("status")
    print(reply.get("reason"), "- free GPUs:", status.get("free_gpus"), "- notices:", status.get("notices"))
    return 200 not in answers or not replaced, (
        f"with {queued:,} of the team's starts queued, a start of a cached version got {sorted(set(answers))} in {len(answers)} tries, "
        f"and another deployment serves {chat.get('serving')} of 4 ({(chat.get('reason') or {}).get('message')})"
    )


judge(main)
