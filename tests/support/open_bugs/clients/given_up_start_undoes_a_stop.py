"""A proxy holds a client's `start` until the client has given up. The same client then stops the version, to be sure
that nothing runs. Well after `timeout_s` the proxy delivers the call. --control delivers it before the stop."""

import threading
import time

from kit import CONTROL, Lab, Proxy, run, until
from weightline.client import WeightlineError


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        lab.publish("chat:1")
        free = threading.Event()
        client = Proxy(lab, lambda request, _: request.startswith(b"POST /v1/starts") and free.wait()).client(
            timeout_s=3
        )
        try:
            client.start("chat:1", 2, runtime="web")
            raise AssertionError("the call was not held")
        except WeightlineError as error:
            assert error.reason.code == "catalog_unavailable", error

        def running():
            return list(client.starts(state="running"))

        if CONTROL:
            free.set()
            until(running, 5)
        client.stop(version="chat:1")
        time.sleep(10)
        free.set()
        found = until(running, 8)
        return bool(
            found
        ), f"after the acknowledged stop by version, the given-up call ran {[each.id for each in found]}"


run(main)
