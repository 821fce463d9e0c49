"""A prestarted group whose `on_load` is a command, and whose start-up takes 3 s. The control is on one machine."""

from kit import CONTROL, SERVE, Servers, judge, told

RUNTIMES = f"""
[runtimes.live]
command = ["sh", "-c", 'sleep 3; exec "$@"', "sh", {SERVE}, "-"]
prestart = true
ready = {{ http = "/" }}
on_load = {{ command = ["@PYTHON@", "@OUT@/post.py", "{{host}}", "{{port}}", "/load", "{{dir}}"] }}
"""


def main():
    lab = Servers(RUNTIMES, machines=2)
    lab.save("model:v1")
    (start,) = lab.wait(
        lab.start("model:v1", runtime="live", machines=1 if CONTROL else 2),
        ("queued", "placed", "stopping"),
        60,
    )
    return start["state"] != "running", f"The start is {told(start)[:150]} ... {told(start)[150:][-60:]}"


judge(main)
