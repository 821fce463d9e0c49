"""A start that is `queued` for another site, and later runs, must not be said to have ended."""

import os
import signal
import threading

from kit import CONTROL, Lab, WeightlineError, attempt, brief, run


def main():
    with Lab(2, 1, 1, "--round-trip", "400ms") as lab:
        client, controller = lab["s0"], lab.pid("c1")
        for version in ("m:v1", "adapter:v1"):
            lab.publish("s0", version, 2_000)
            lab["s1"].get_version(version)
        if not CONTROL:
            # By then s1 has made its offer, and has yet to hear of the start.
            threading.Timer(0.43, os.kill, (controller, signal.SIGSTOP)).start()
        try:
            (start,) = client.start("m:v1", anywhere=True, regions="s1")
            assert CONTROL or (start.state.value == "queued" and start.reason), brief(start)
            answer = attempt(client.attach, start.id, "x", "adapter:v1")
        finally:
            os.kill(controller, signal.SIGCONT)
        (later,) = client.wait([start], 60)
        assert later.state.value == "running", brief(later)
        reason = answer.reason if isinstance(answer, WeightlineError) else None
        told = f"{reason.code.value}, {reason.cause}: {reason.message}" if reason else "success"
        return bool(
            reason
        ) and reason.cause == "start_ended", f"`attach` gave {told}. The start was then {brief(later)}."


run(main)
