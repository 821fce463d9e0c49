"""The origin loses a file of a version that was published with --in-memory. The operator runs the command that
`verify` advises. --control publishes it without --in-memory."""

import os

from kit import CONTROL, Lab, run, said, write


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        data = os.urandom(9_000_000)
        lab.ok("publish", "m:1", write(lab.root / "a", {"w.dat": data}))
        source = write(lab.root / "b", {"w.dat": data + b"1"})
        lab.ok("publish", "m:2", source, "--base", "m:1", *["--in-memory"] * (not CONTROL))
        for path in lab.dir.rglob("objects/**/*"):
            if path.is_file() and path.stat().st_size == len(data) + 1:
                path.unlink()
        assert "`weightline publish m:2 SOURCE" in said(lab.w("verify", "m:2"))
        result = lab.w("publish", "m:2", source)
        return result.returncode != 0, said(result)


run(main)
