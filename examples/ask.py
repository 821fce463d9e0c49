"""Asks each serving replica of a deployment for a completion, as a router would find them."""

import argparse
import json
import sys
import time
import urllib.request

from weightline.client import Client, State
from weightline.records.views import StartView


def complete(replica: StartView, prompt: str) -> str:
    messages = [{"role": "user", "content": prompt}]
    body = {"model": replica.deployment, "messages": messages, "max_tokens": 12, "temperature": 0}
    request = urllib.request.Request(
        f"http://{replica.endpoint}/v1/chat/completions",
        json.dumps(body).encode(),
        {"Content-Type": "application/json"},
    )
    with urllib.request.urlopen(request, timeout=60) as reply:
        return " ".join(json.load(reply)["choices"][0]["message"]["content"].split())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment")
    parser.add_argument("--prompt", default="What is the capital of France?")
    parser.add_argument("--seconds", type=float, default=0, help="keep asking for this long")
    options = parser.parse_args()

    asked, failed, counts = 0, 0, set()
    until = time.monotonic() + options.seconds
    with Client.from_file() as client:
        while not counts or time.monotonic() < until:
            replicas = client.endpoints(options.deployment)
            counts.add(len(replicas))
            if not replicas:
                time.sleep(0.5)
            for replica in replicas:
                if client.get_start(replica.id).state is not State.RUNNING:
                    continue
                asked += 1
                try:
                    answer = complete(replica, options.prompt)
                except OSError as error:
                    failed += 1
                    answer = f"FAILED: {error}"
                print(replica.machine, replica.version, answer, flush=True)
    print(f"{asked} requests, {failed} failed; never fewer than {min(counts)} replicas running")
    sys.exit(1 if failed or not min(counts) else 0)


if __name__ == "__main__":
    main()
