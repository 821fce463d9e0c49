"""`attach --wait` does not return if the deployment's servers keep failing, although `scale --wait` does."""

from kit import CONTROL, Lab, run, said


def main():
    with Lab("--machines", 3, "--controllers", 1) as lab:
        lab.publish(version := "m:v1" if CONTROL else "m:bad")
        lab.publish("l:v1")
        scaled = lab.w("scale", "chat", "--version", version, "-n", 1, "--runtime", "web", "--wait")
        assert scaled.returncode == (0 if CONTROL else 1), said(scaled)
        result = lab.w("attach", "chat", "sql=l:v1", "--wait", limit=100)
        return result.returncode != (
            0 if CONTROL else 1
        ), f"`scale --wait` exited {scaled.returncode}; within 100 s, `attach --wait` gave {said(result)}"


run(main)
