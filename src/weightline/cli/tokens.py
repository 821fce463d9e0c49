"""The commands that make, revoke and list named tokens."""

import sys

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import format_time, print_json, print_table
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.records.teams import Role
from weightline.records.views import Page


def token(
    name: str,
    /,
    *,
    role: Role | None = None,
    team: str | None = None,
    days: float | None = None,
    revoke: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Make a token and print it once, or revoke one.

    Args:
        name: What `changes` calls its holder.
        role: What it may do. `publish` only saves versions and looks one up by name.
        team: Confine it to this team's versions, deployments and starts.
        days: How long it lasts. Without this it lasts until it is revoked.
        revoke: Revoke the token of this name.
    """
    if (role, team, days) != (None, None, None) if revoke else role is None:
        raise UsageError("give --role to make a token, or only --revoke to revoke one")
    client = Client.from_file(cluster)
    view = client.make_token(name, role, team=team, days=days) if role else client.revoke_token(name)
    if view.unheard:
        outcome = "still works" if revoke else "does not work"
        print(f"Note: until they hear of it, it {outcome} in {', '.join(view.unheard)}.", file=sys.stderr)
    return print_json(view) if json else print(view.token or f"Revoked {name}.")


def tokens(*, revoke_all: Flag = False, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List the named tokens. Those of tokens.toml are not among them.

    Args:
        revoke_all: After a theft, revoke them all at once instead, and void this site's invitations.
    """
    if revoke_all:
        revoked = Client.from_file(cluster).revoke_all_tokens()
        if revoked.unheard:
            print(
                f"Note: for now, they still work in {', '.join(revoked.unheard)}.",
                file=sys.stderr,
            )
        return print_json(revoked) if json else print("Revoked every named token.")
    views = list(Client.from_file(cluster).tokens())
    if json:
        return print_json(Page(views))
    rows = (
        (t.name, t.role, t.team, t.state, format_time(t.made_at), t.expires_at and format_time(t.expires_at))
        for t in views
    )
    return print_table(("NAME", "ROLE", "TEAM", "STATE", "MADE", "EXPIRES"), rows)
