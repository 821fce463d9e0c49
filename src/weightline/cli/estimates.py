"""The command that says how soon a start would be ready."""

from weightline.cli.options import (
    ClusterOption,
    JsonOption,
)
from weightline.cli.output import format_seconds, print_json, print_table
from weightline.cli.start_options import ONE_REPLICA, Wanted
from weightline.client import Client
from weightline.records.views import Page


def estimate(
    version: str,
    /,
    *,
    wanted: Wanted = ONE_REPLICA,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Say where `start` would put replicas, and how soon they would be ready. Nothing is reserved.

    Args:
        version: NAME:TAG.
    """
    items = Client.from_file(cluster).estimate(version, wanted.replicas, **wanted.options)
    if json:
        return print_json(Page(items))
    rows = (
        (
            each.site,
            each.replicas,
            each.source,
            None if each.ready_in_s is None else format_seconds(each.ready_in_s),
            each.reason and f"{each.reason.code}: {each.reason.message}",
        )
        for each in items
    )
    return print_table(("SITE", "REPLICAS", "SOURCE", "READY-IN", "DETAIL"), rows)
