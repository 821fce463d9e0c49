"""What a node can do, as one integer, so that releases can be mixed during an upgrade.

An older release drops fields that it does not know, so what a level brought is used only where
everybody concerned has it. Once all controllers have a level, the catalog's format is raised to that number,
and older controllers refuse to open it. An agent's level is in its `MachineSpec`.
"""

from weightline.records.reasons import Code, WeightlineError

LEVEL = 4
"""That of this release."""
SITES_LEVEL = 3
"""That of 0.7.0, which brought sites, teams, groups, attachments, deltas and custody."""
LEAST_LEVEL = 2
"""That of the oldest release that may run beside this one. A catalog of a lower format is raised to it."""


def too_old(node: str) -> str:
    """0.4.0 to 0.6.0 all state level 2, so the earlier ones are known by what they leave out."""
    return f"{node} is of a release before 0.6.0, which cannot run beside this one; upgrade it"


def require_format(catalog_format: int, needed: int, feature: str) -> None:
    if catalog_format < needed:
        message = f"{feature} cannot be used until every controller has been upgraded"
        raise WeightlineError(Code.CONFLICT, message, "upgrade_unfinished")
