"""The runtime is APP/bin/serve, which appends to APP/var/usage.jsonl. It is started twice. In the control the script is in APP/scripts."""

from kit import CONTROL, Machine, folder, judge, runtime, write


def main():
    script = (app := folder()) / ("scripts" if CONTROL else "bin") / "serve"
    write(script, '#!/bin/sh -e\necho started >> "$2"\nshift 2\nexec "$@"\n')
    script.chmod(0o755)
    (app / "var").mkdir()
    machine = Machine(runtime(wrapper=[str(script), str(app), str(app / "var/usage.jsonl")]), folder())
    machine.cli("stop", machine.launch()["id"])
    second = machine.launch(must=False)
    return (
        second["state"] != "running",
        f"The first start ran. The second is {second['state']}: {(second['reason'] or {}).get('message')}",
    )


judge(main)
