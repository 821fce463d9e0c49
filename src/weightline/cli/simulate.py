"""Generating workloads, and playing them on the simulator."""

import sys
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators

from weightline.cli.options import JsonOption
from weightline.cli.output import print_json, print_table


def workload(
    name: str | None = None,
    /,
    *,
    seed: int = 0,
    machines: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=100_000))] = None,
    days: Annotated[float | None, Parameter(validator=validators.Number(gt=0, lte=365))] = None,
    out: Path | None = None,
    json: JsonOption = False,
) -> None:
    """Write a workload for `bench` or `simulate`, or list the names.

    Parameters
    ----------
    name
        The workload. Without it, the names are listed.
    seed
        The same seed gives the same workload.
    machines
        Another size of fleet, with replicas or starts in proportion.
    days
        How long mixed traffic is measured for, after its warm-up.
    out
        The file to write. Default: standard output.
    """
    import msgspec

    from weightline.lab.workloads.named import RECIPES, generate

    if name is None and json:
        print_json({"items": [{"name": key, "about": recipe.about} for key, recipe in RECIPES.items()]})
    elif name is None:
        print_table(("NAME", "WHAT"), ((key, recipe.about) for key, recipe in RECIPES.items()))
    elif out is None:
        print_json(generate(name, seed, machines, days))
    else:
        out.write_bytes(msgspec.json.encode(generate(name, seed, machines, days)))
        print(f"wrote {out}", file=sys.stderr)
