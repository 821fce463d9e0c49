"""A replica whose runtime has no `ready` is paused. The control's runtime has `ready.http`."""

import signal
import time

from kit import CONTROL, SERVE, Servers, ask, judge, send, told

RUNTIMES = f'[runtimes.live]\ncommand = [{SERVE}, "{{model_dir}}"]\n' + 'ready = { http = "/" }\n' * CONTROL


def main():
    lab = Servers(RUNTIMES)
    lab.save("model:v1")
    (replica,) = lab.deploy("model:v1")
    (server,) = lab.servers()
    send(server, signal.SIGSTOP)
    time.sleep(60)
    assert ask(replica["endpoint"]) is None
    is_listed = any(each["id"] == replica["id"] for each in lab.endpoints())
    return (
        is_listed,
        f"60 s after it hung, the replica {'is' if is_listed else 'is not'} among the endpoints, and is {told(lab.show(replica['id']))}",
    )


judge(main)
