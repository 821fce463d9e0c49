"""The command that says who changed what."""

from weightline.cli.options import ClusterOption, JsonOption
from weightline.cli.output import format_time, print_json, print_table
from weightline.client import Client
from weightline.records.views import Page


def changes(
    *,
    deployment: str | None = None,
    principal: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List who made each write but starts and stops, oldest first.

    Args:
        deployment: Only the changes to this deployment.
        principal: Only those made with the token of this name.
    """
    views = list(Client.from_file(cluster).changes(deployment=deployment, principal=principal))
    if json:
        return print_json(Page(views))
    rows = (
        (format_time(c.at), c.principal + " (tokens.toml)" * (not c.named), c.action, c.target, c.detail)
        for c in views
    )
    return print_table(("AT", "PRINCIPAL", "ACTION", "TARGET", "DETAIL"), rows, views)
