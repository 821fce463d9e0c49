"""`stop --wait` exits 0 when the cut-off machine is declared dead, although the server still answers."""

from kit import CONTROL, Lab, ask, run, said


def main():
    with Lab("--machines", 3, "--controllers", 1, "--dead-after", 20) as lab:
        lab.publish("m:v1")
        [start] = lab.json("start", "m:v1", "--runtime", "web")["items"]
        if not CONTROL:
            lab.fault("cut", start["machine"])
        result = lab.w("stop", start["id"], "--wait", limit=60)
        is_up = ask(start["endpoint"])[0] == 200
        return (
            result.returncode == 0 and is_up,
            f"the server {'still answers' if is_up else 'has gone'}, and `stop --wait` gave {said(result)}",
        )


run(main)
