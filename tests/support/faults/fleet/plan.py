"""What the load asks for, as far as the checks must know it too."""

from tests.support.faults.record import Entry

ADMIN = "admin"
"""Who calls with the cluster file's own token."""
QUOTAS = {"search": 9, "ads": 4, "noisy": None}
"""GPUs by team."""
STREAMS = {"search/policy": 2, "big": 3, "ads/ranker": 2}
"""The names whose releases come as deltas, and how many tags of each are retained."""


def admits(terms: Entry, site: Entry) -> bool:
    if site.get("guest"):
        return site["name"] in terms.get("allow_guest", ())
    return not terms.get("only_in") or bool({site["name"], site["region"]} & set(terms["only_in"]))


def team_of(name: str) -> str | None:
    return name.partition("/")[0] if "/" in name else None
