"""A machine has announced its end with `leave`. A `cordon` then removes the deadline, and nothing is moved."""

import time

from kit import CONTROL, Lab, ask, run, said


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:slow")  # Its servers take 8 s to start.
        lab.ok(
            "scale",
            "chat",
            "--version",
            "m:slow",
            "-n",
            1,
            "--runtime",
            "web",
            "--drain-seconds",
            1,
            "--wait",
        )
        client = lab.client()
        [replica] = client.endpoints("chat")
        folder = next(
            path.parent for path in lab.dir.rglob("config.toml") if path.parent.name == replica.machine
        )
        left = lab.ok("leave", "--within", "25s", "--dir", folder)
        if not CONTROL:
            try:
                client.manage("cordon", replica.machine)
            except Exception as error:
                print("The cordon was refused:", error)
        time.sleep(28)
        listed = [each.id for each in client.endpoints("chat")]
        is_up, machine = ask(replica.endpoint)[0] == 200, client.get_machine(replica.machine)
        return is_up or replica.id in listed, (
            f"`leave` gave {said(left)!r}; 28 s later the machine is {machine.state} with drain_by={machine.drain_by}, "
            f"its server {'still answers' if is_up else 'has gone'}, and it has {listed.count(replica.id)} of the {len(listed)} endpoints"
        )


run(main)
