"""The commands that make and list teams."""

import sys

from msgspec import UNSET

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import print_json, print_table
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.records.teams import TeamView
from weightline.records.views import Page


def team(
    name: str,
    /,
    *,
    gpus: int | None = None,
    unlimited: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Make a team, which owns the versions and deployments named NAME/..., or change its quota.

    Args:
        name: The team.
        gpus: Its quota, in each site.
        unlimited: Withdraw its quota.
    """
    if unlimited and gpus is not None:
        raise UsageError("give --gpus or --unlimited, not both")
    view = Client.from_file(cluster).set_team(name, UNSET if gpus is None and not unlimited else gpus)
    if view.unheard:
        print(f"Note: this does not hold yet in {', '.join(view.unheard)}.", file=sys.stderr)
    return print_json(view) if json else _show([view])


def teams(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List the teams."""
    views = list(Client.from_file(cluster).teams())
    return print_json(Page(views)) if json else _show(views)


def _show(views: list[TeamView]) -> None:
    rows = ((each.name, each.gpus, each.used_gpus, each.preemptible_gpus) for each in views)
    print_table(("TEAM", "QUOTA", "USED", "PREEMPTIBLE"), rows, views)
