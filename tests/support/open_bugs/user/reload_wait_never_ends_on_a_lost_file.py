"""The origin has lost a file of the new version, and `scale --reload --wait` does not return."""

from kit import CONTROL, Lab, run, said


def main():
    with Lab("--machines", 3, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("m:v2", "--warm", 0, size=123_456)
        lab.ok("scale", "chat", "--version", "m:v1", "-n", 1, "--drain-seconds", 0, "--wait")
        [stored] = [path for path in (lab.dir / "disks/origin").rglob("*") if path.stat().st_size == 123_456]
        if not CONTROL:
            stored.unlink()
        result = lab.w("scale", "chat", "--version", "m:v2", "--reload", "--wait", limit=150)
        return result.returncode != (
            0 if CONTROL else 1
        ), f"within 150 s, `scale --reload --wait` gave {said(result)}"


run(main)
