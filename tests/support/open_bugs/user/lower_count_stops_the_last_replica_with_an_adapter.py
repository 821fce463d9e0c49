"""After a refused change of an adapter, a lower count stops the only replica that still serves the name."""

import time

from kit import CONTROL, Lab, ask, run, until


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        for version in ("m:v1", "l:v1", "l:bad"):
            lab.publish(version)
        lab.ok(
            "scale", "chat", "--version", "m:v1", "-n", 2, "--runtime", "web", "--drain-seconds", 1, "--wait"
        )
        lab.ok("attach", "chat", "sql=l:v1", "--replicas", 2, "--wait")
        client, router = lab.client(), lab.router()
        if not CONTROL:
            assert lab.w("attach", "chat", "sql=l:bad", "--replicas", 2, "--wait").returncode == 1
        assert until(lambda: ask(f"{router}/chat/", {"X-Adapter": "sql"})[0] == 200, 10)
        client.update_deployment("chat", replicas=1)
        began = time.monotonic()
        has_failed = until(lambda: ask(f"{router}/chat/", {"X-Adapter": "sql"})[0] != 200, 20)
        taken = time.monotonic() - began
        time.sleep(10 * has_failed)
        listed = len(client.endpoints("chat", attached="sql"))
        return (
            has_failed,
            f"the count went from 2 to 1; requests for the adapter {'failed' if has_failed else 'still work'} after {taken:.1f} s, and {listed} replicas serve it",
        )


run(main)
