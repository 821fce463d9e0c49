"""Commands about what running servers are given, and about who should get traffic."""

import sys

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import print_json, print_table
from weightline.cli.usage import UsageError
from weightline.cli.waiting import say_reasons
from weightline.client import Client, Endpoints
from weightline.records.attachment_views import AttachmentView
from weightline.records.names import shown
from weightline.records.views import Page, Standing


def attach(
    target: str,
    pair: str,
    /,
    *,
    replicas: int | None = None,
    wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Have running servers load a further version, such as an adapter, with no restart.

    Args:
        target: A deployment, or a start's id.
        pair: NAME=VERSION, where NAME is what the servers will call it.
        replicas: How many of the deployment's replicas get it. Default: all.
        wait: Return once they have loaded it. Fail if they cannot.
    """
    name, _, version = pair.partition("=")
    if not (name and version):
        message = f"write NAME=VERSION, such as sql=team/sql-lora:v1, not {shown(pair)}"
        raise UsageError(message)
    client = Client.from_file(cluster)
    _show(client, target, client.attach(target, name, version, replicas=replicas), wait, json)


def detach(
    target: str, name: str, /, *, wait: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Have running servers unload an attachment.

    Args:
        target: A deployment, or a start's id.
        name: The name under which it was attached.
        wait: Return once no server has its files. Fail if a lost server may still have them.
    """
    client = Client.from_file(cluster)
    _show(client, target, client.detach(target, name), wait, json)


def attachments(target: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List what is attached to a deployment, or to a start by its id.

    Args:
        target: A deployment, or a start's id.
    """
    found = list(Client.from_file(cluster).attachments(target))
    return print_json(Page(found)) if json else _table(found)


def endpoints(
    deployment: str | None = None,
    /,
    *,
    attached: str | None = None,
    follow: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List the replicas that should get traffic, and those on silent machines that may.

    Args:
        deployment: Default: all.
        attached: Only the replicas that have loaded the attachment of this name.
        follow: List them again after each change.
    """
    client = Client.from_file(cluster)
    if not follow:
        return _print_endpoints(client.endpoints(deployment, attached=attached), json)
    with client.follow_endpoints(deployment, attached=attached) as stream:
        for found in stream:
            _print_endpoints(found, json)
            sys.stdout.flush()
    return None


def _print_endpoints(found: Endpoints, json: bool) -> None:
    if json:
        return print_json(Page(list(found), unconfirmed=found.unconfirmed))
    both = [*found, *found.unconfirmed]
    rows = (
        (s.deployment, s.endpoint, Standing.UNCONFIRMED if s.reason else Standing.SERVING, s.version, s.id)
        for s in both
    )
    return print_table(("DEPLOYMENT", "ENDPOINT", "STANDING", "VERSION", "ID"), rows, both)


def _show(client: Client, target: str, attachment: AttachmentView, wait: bool, json: bool) -> None:
    if wait:
        attachment = client.wait_for_attachment(target, attachment, on_poll=say_reasons())
    return print_json(attachment) if json else _table([attachment])


def _table(found: list[AttachmentView]) -> None:
    rows = (
        (
            each.name,
            each.version,
            each.state,
            f"{each.attached}/{each.wanted}",
            each.reason and f"{each.reason.code}: {each.reason.message}",
        )
        for each in found
    )
    print_table(("NAME", "VERSION", "STATE", "REPLICAS", "DETAIL"), rows, found)
