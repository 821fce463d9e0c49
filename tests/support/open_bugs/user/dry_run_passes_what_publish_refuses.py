"""`publish --dry-run` says "Would save" for terms that the same command without it refuses."""

from kit import CONTROL, Lab, run


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        folder = lab.publish("m:v1")
        cases = ["m:v2"] if CONTROL else ["m:v2 --only-in eu,us", "m:v3 --only-in eu", "m:v1 --machines 2"]
        statuses = {}
        for case in cases:
            version, *options = case.split()
            statuses[case] = [
                lab.w("publish", version, folder, *options, *dry).returncode for dry in (["--dry-run"], [])
            ]
        return any(
            dry != real for dry, real in statuses.values()
        ), f"the statuses with and without --dry-run are {statuses}"


run(main)
