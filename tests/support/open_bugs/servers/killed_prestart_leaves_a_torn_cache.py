"""A start is stopped while its prestarted process compiles. In the control the server is not prestarted."""

import time

from kit import COMPILE, CONTROL, HOOKS, SERVE, Servers, judge, told, until

RUNTIMES = f"""
[runtimes.live]
command = ["sh", "@OUT@/compile.sh", "@OUT@", "{{cache_dir}}", {SERVE}, "-"]
prestart = {str(not CONTROL).lower()}
ready = {{ http = "/" }}
{HOOKS}
"""


def main():
    lab = Servers(RUNTIMES, files={"compile.sh": COMPILE})
    lab.save("model:v1")
    lab.hold("compile")
    first = lab.start("model:v1", runtime="live")
    assert until((lab.out / "compiling").exists, 30)
    assert lab.stop(first)[0]["state"] == "stopped"
    time.sleep(5)
    lab.hold("compile", False)
    (second,) = lab.wait(lab.start("model:v1", runtime="live"), limit=60)
    is_torn = (lab.out / "found-torn").exists()
    return (
        is_torn,
        f"The next start's process found {'the half-written' if is_torn else 'no torn'} kernel in its cache. That start is {told(second)}",
    )


judge(main)
