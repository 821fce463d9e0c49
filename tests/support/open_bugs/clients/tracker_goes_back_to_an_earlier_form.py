"""A tracker's stream is a second late, as after a lost packet. Meanwhile an adapter is attached and detached, and the
tracker is given the start as it then is. --control does not delay the stream."""

import time

from kit import CONTROL, Lab, Proxy, run


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        lab.publish("chat:1"), lab.publish("sql:1")
        direct, held_until = lab.client(), [0.0]
        (start,) = direct.wait(direct.start("chat:1", runtime="web"))

        def hold(request, is_reply):
            if is_reply and request.startswith(b"GET /v1/events"):
                time.sleep(max(0, held_until[0] - time.monotonic()))

        def attach_and_detach():
            direct.wait_for_attachment(start.id, direct.attach(start.id, "sql", "sql:1"))
            direct.wait_for_attachment(start.id, direct.detach(start.id, "sql"))

        attach_and_detach()
        client = Proxy(lab, hold).client()
        for _ in range(5):  # A busy host may take longer than the delay.
            seen = []
            with client.tracker(
                lambda it: seen.append([str(a.state) for a in it.attachments.values()])
            ) as tracker:
                time.sleep(1)
                held_until[0] = time.monotonic() + 0.9 * (not CONTROL)
                attach_and_detach()
                time.sleep(CONTROL)
                tracker.follow([direct.get_start(start.id)])
                time.sleep(2)
            if any(seen):
                return (
                    True,
                    f"nothing changed after `follow`, but on_change saw the detached adapter as {seen}",
                )
        return False, f"on_change saw {seen}"


run(main)
