"""Every controller is upgraded, and Weightline's own origin is still of 0.6.0."""

import json
from kit import CONTROL, NEW, Site, judge, old_release, use
from kit import as_user


def main():
    use(old_release())
    c = Site()
    use(NEW)
    c.restart("c0")
    if CONTROL:
        c.restart("origin")
    c.all_vote()
    c.save("demo:v1")
    user = as_user(c, json.loads(c.must("token", "trainer", "--role", "publish", "--json"))["token"])
    result = user.publish("demo:v2", {"w.bin": 100_000})
    return result.returncode and "upgrade" not in result.stderr, result.stderr.strip() or "it was saved"


judge(main)
