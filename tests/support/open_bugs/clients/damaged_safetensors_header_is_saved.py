"""Safetensors files whose headers are damaged, so that no loader takes them. --control leaves them whole."""

import random

from kit import CONTROL, Lab, run, safetensors, write


def main():
    whole = safetensors("a", "b", "c")
    damaged = {
        "a bit of a shape": whole.replace(b"[2048]", b"[3048]", 1),
        "a bit of an offset": whole.replace(b"[4096, 8192]", b"[4097, 8192]", 1),
        "a bit of the key dtype": whole.replace(b"dtype", b"etype", 1),
        "the first block": random.Random(1).randbytes(4096) + whole[4096:],
    }
    saved = []
    with Lab("--machines", 1, "--controllers", 1) as lab:
        for n, (what, data) in enumerate(damaged.items()):
            assert data != whole
            result = lab.w(
                "publish",
                f"m:{n}",
                write(lab.root / f"m{n}", {"model.safetensors": whole if CONTROL else data}),
            )
            assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), result
            saved += [what] * (result.returncode == 0 and not CONTROL)
    return bool(saved), f"saved despite damage to: {saved}"


run(main)
