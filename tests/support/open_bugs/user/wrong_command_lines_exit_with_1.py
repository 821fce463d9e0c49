"""Many wrong command lines exit with 1, the status of a refusal or an unknown outcome, and not with 2."""

from kit import CONTROL, Lab, run

WRONG = ["scale chat --replicas many", "drain m0 --withn 2m"]
ALSO_WRONG = [
    "stop",
    "cordon",
    "drain m0 --within soon",
    "start m:v1 --param a",
    "attach chat sql",
    "token ci",
    "team t --gpus 1 --unlimited",
]


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        statuses = {each: lab.w(*each.split()).returncode for each in WRONG + ALSO_WRONG * (not CONTROL)}
        others = {each: status for each, status in statuses.items() if status != 2}
        return bool(others), f"of {len(statuses)} wrong command lines, these did not exit with 2: {others}"


run(main)
