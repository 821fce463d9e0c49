"""The only machine is cut off from the controllers until it is declared dead. Its server answers one request with 503,
as a busy one does, and serves on. --control leaves that request out."""

import time

import kit
from kit import CONTROL, Lab, ask, run, until

kit.SERVER = kit.SERVER.replace(
    "    def do_GET(self):\n",
    '    def do_GET(self):\n        if self.path == "/busy":\n            return self.answer(503)\n',
)


def main():
    with Lab("--machines", 1, "--controllers", 1, "--dead-after", 10) as lab:
        lab.publish("chat:1")
        lab.ok("scale", "chat", "--version", "chat:1", "-n", 2, "--runtime", "web", "--wait")
        client, url = lab.client(), lab.router()
        replicas = [each.endpoint for each in client.endpoints("chat")]
        assert until(lambda: ask(f"{url}/chat/x")[0] == 200, 20)
        lab.fault("cut", "m0")
        assert until(lambda: client.get_machine("m0").state == "dead", 60)
        time.sleep(2)
        assert ask(f"{url}/chat/x")[0] == 200
        if not CONTROL:
            ask(f"{url}/chat/busy")
        time.sleep(7)
        statuses = [ask(f"{url}/chat/x")[0] for _ in range(10)]
        assert all(ask(each)[0] == 200 for each in replicas)
        return set(statuses) != {200}, f"both servers answer 200, and the router answers {statuses}"


run(main)
