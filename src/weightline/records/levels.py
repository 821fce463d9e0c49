"""What a node can do, as one integer, so that releases can be mixed during an upgrade.

An older release drops fields that it does not know, so what a level brought is used only where
everybody concerned has it. Once all controllers have a level, the catalog's format is raised to that number,
and older controllers refuse to open it. An agent's level is in its `MachineSpec`.
"""

from weightline.records.reasons import Code, WeightlineError

LEVEL = 6
"""That of this release. Compare with the level that brought a feature, and never with this one."""
CONSENTS_LEVEL = 6
"""From this one, a site's consent to a retirement stands until it hears the outcome."""
VOTED_PROMOTIONS_LEVEL = 6
"""That of 0.10.0, from which the sites vote on a promotion."""
OWN_BACKUPS_LEVEL = 6
"""From which the catalog lists the backups that it has taken."""
MEMORY_FIRST_LEVEL = 6
"""From which any version may have a copy in memory alone, which is then no custodian."""
MIRRORS_LEVEL = 5
"""That of 0.9.0, which brought mirrors."""
STANDBYS_LEVEL = 5
"""That of 0.9.0, which brought standby replicas."""
RESTART_LEVEL = 6
"""From it on, `scale --restart` raises the edition of a deployment's releases."""
SOLE_GUESTS_LEVEL = 5
"""That of 0.9.0, from which a guest of one controller cannot grow."""
SHARED_CACHES_LEVEL = 5
"""That of 0.9.0, which brought `share-cache`."""
INDEX_LEVEL = 5
"""That of 0.9.0, from which the origin has each hold listed by file, and each version by cluster."""
GPU_CORDONS_LEVEL = 5
"""That of 0.9.0, which brought `cordon --gpu`."""
ERRANDS_LEVEL = 5
"""That of 0.9.0, from which the catalog records what each machine was told to fetch."""
AGEING_LEVEL = 5
"""That of 0.9.0, which packs revocations, lets their records lapse, and supplements the lasting facts."""
LEAST_LEVEL = 5
"""That of 0.9.0, the oldest release that may run beside this one. A lower format is raised to it."""


def too_old(node: str) -> str:
    return f"{node} is of a release before 0.9.0, which cannot run beside this one; upgrade it"


def require_format(catalog_format: int, needed: int, feature: str) -> None:
    if catalog_format < needed:
        message = f"{feature} cannot be used until every controller has been upgraded"
        raise WeightlineError(Code.CONFLICT, message, "upgrade_unfinished")
