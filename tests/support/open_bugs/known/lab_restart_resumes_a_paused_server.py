"""`weightline fault restart` resumes a server that its keeper has paused, and it then answers from rot.

The control kills the agent and starts it again as a service manager would. Takes root and a loop device.
"""

import mounts

import time

from kit import CONTROL, Rotting, ask, judge, kill, must, pid_of, run, starter_of, until


def main():
    lab = Rotting(read_s=10)
    right = lab.make_resident("m:1")
    lab.rot("m:1")
    endpoint = run(lab, "m:1", runtime="reader")["endpoint"]
    start_agent = starter_of(lab, "m0")
    kill([pid_of(lab, "c0"), *lab.helpers()])
    assert until(lambda: ask(endpoint, "/", 1) is None, 8), "it was not paused"
    if CONTROL:
        kill([pid_of(lab, "m0")])
        start_agent()
    else:
        must(lab.fault("restart", "m0"))
    lab.press("m:1")
    answer = ask(endpoint, "/plain", 3)
    return answer not in (None, right), "After the restart, the paused server gave " + {
        None: "no answer.",
        right: "the right answer.",
    }.get(answer, "an answer from wrong bytes.")


judge(main)
