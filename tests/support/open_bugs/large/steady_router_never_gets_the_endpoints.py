"""A router reads the endpoint stream of a site with 16,000 replicas at a steady 500 kB/s. It must get the first event.

With --control it reads at 5 MB/s.
"""

import http.client
import time

from catalog_kit import CONTROL, Lab, judge, many_endpoints

RATE = 5e6 if CONTROL else 5e5


def first_event(lab):
    """Whether it came whole, and how the try went."""
    with lab.connect("endpoints/stream") as connection:
        reply = http.client.HTTPResponse(connection)
        reply.begin()
        assert reply.status == 200, reply.status
        began, count, tail, end = time.time(), 0, b"", "the stream ended"
        try:
            while piece := reply.read1(32768):
                count += len(piece)
                if b"\n\n" in tail + piece and count > 1e6:
                    return True, f"it came whole after {time.time() - began:.0f} s"
                tail = piece[-1:]
                time.sleep(max(0, began + count / RATE - time.time()))
        except (OSError, http.client.HTTPException) as error:
            end = type(error).__name__
        return False, f"{end} after {count / 1e6:.1f} MB"


def main():
    lab = Lab("--machines", 4, "--controllers", 1)
    size = many_endpoints(lab, 8)
    tries = [first_event(lab) for _ in range(3)]
    return not any(
        whole for whole, _ in tries
    ), f"a first event of {size / 1e6:.1f} MB at {RATE / 1e6} MB/s: " + "; ".join(how for _, how in tries)


judge(main)
