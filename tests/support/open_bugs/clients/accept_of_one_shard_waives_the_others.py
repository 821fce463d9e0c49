"""A series of five lacks the parts 2, 4 and 5, and the user accepts that 2 is missing. --control adds a shard index."""

from kit import CONTROL, Lab, run, safetensors, said, write

NAME = "model-0000{}-of-00005.safetensors".format


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        source = write(lab.root / "model", {NAME(n): safetensors(f"t{n}") for n in (1, 3)})
        if CONTROL:
            write(
                source,
                {"model.safetensors.index.json": {"weight_map": {f"t{n}": NAME(n) for n in range(1, 6)}}},
            )
        result = lab.w("publish", "m:1", source, "--accept", NAME(2))
        assert result.returncode == 0 or "bad_source" in result.stderr, said(result)
        return result.returncode == 0, f"parts 4 and 5 are missing and were not accepted; {said(result)}"


run(main)
