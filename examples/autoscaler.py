"""A small autoscaler: it sets one deployment's replicas from the demand that examples/router.py sees.

    WEIGHTLINE_CLUSTER=lab/cluster.json python examples/autoscaler.py chat --per-replica 8 --most 20

docs/guides/autoscaler.md explains the rules that it follows.
"""

import argparse
import json
import logging
import math
import time
from collections import deque
from http.client import HTTPException
from urllib.request import urlopen

from weightline.client import Client, WeightlineError

log = logging.getLogger("autoscaler")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("deployment")
    parser.add_argument("--router", default="http://127.0.0.1:8000")
    parser.add_argument("--per-replica", type=int, default=8, help="requests that one replica takes at once")
    parser.add_argument("--least", type=int, default=1)
    parser.add_argument("--most", type=int, default=10)
    parser.add_argument("--calm", type=int, default=300, help="seconds of lower demand before it scales down")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    client, name = Client.from_file(), options.deployment
    needs: deque[int] = deque(maxlen=max(1, options.calm))
    while True:
        try:
            deployment = client.get_deployment(name)
            if deployment.replicas and not deployment.serving:
                # Requests that are turned away at once look like no demand at all.
                needs.clear()
            with urlopen(options.router, timeout=5) as reply:
                needs.append(math.ceil(json.load(reply).get(name, 0) / options.per_replica))
            # It compares with what was asked for, not with what serves. Weightline replaces losses itself.
            asked = deployment.replicas
            wanted = min(options.most, max(options.least, *needs))
            if wanted > asked or (wanted < asked and len(needs) == needs.maxlen):
                # Only the count is sent, so a release that somebody sets meanwhile stays.
                client.update_deployment(name, replicas=wanted)
                log.info("scaled %s from %d to %d", name, asked, wanted)
        except (WeightlineError, OSError, HTTPException) as error:
            # Not knowing is no reason to scale down, and nor is the lull after an outage.
            log.warning("leaving %s as it is: %s", name, error)
            needs.clear()
        time.sleep(1)


if __name__ == "__main__":
    main()
