"""The fleet's sites: seeing them, and who belongs."""

import sys
from typing import Annotated

from cyclopts import App, Parameter, validators

from weightline.cli.options import ClusterOption, Flag, JsonOption, OwnClusterOption
from weightline.cli.output import print_json, print_table
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.records.joining import DAY_S
from weightline.records.site_views import SiteView
from weightline.records.units import format_bytes

NameOption = Annotated[str | None, Parameter(name=("--name", "--site"))]
AddressOption = Annotated[
    list[str] | None,
    Parameter(help="HOST[:PORT] at which other sites reach the controllers' second port (7402). Repeats."),
]
DialOutOption = Annotated[
    bool, Parameter(negative=(), help="No other site can dial this one, so none need try.")
]

site = App(name="site", help="Join clusters into one fleet of sites, or take one out.")


def sites(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List the fleet's sites, as this one sees them."""
    with Client.from_file(cluster) as client:
        listed = list(client.sites())
    if json:
        print_json({"items": listed, "next": None})
    elif listed:
        headings = [
            "SITE",
            "REGION",
            "STATE",
            "ROLE",
            "MACHINES",
            "FREE-GPUS",
            "ROUND-TRIP",
            "RECEIVED",
            "SENT",
        ]
        print_table(headings, map(_row, listed))
    else:
        print("This cluster is not a site of a fleet. `weightline site --help` says how to make it one.")


@site.command
def invite(
    name: NameOption = None,
    *,
    region: str | None = None,
    guest: Flag = False,
    days: Annotated[float, Parameter(validator=validators.Number(gte=0.0001, lte=365))] = 1,
    cluster: OwnClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Print an invitation, with which one other cluster can join this site's fleet.

    Parameters
    ----------
    name
        The name that the new site must take. Without it, a guest can take none that a version admits.
    region
        The region that the new site is in.
    guest
        The new site gets no access to the origin, no say in records, and only versions that admit it.
    days
        How long the invitation lasts.
    """
    with Client.from_file(cluster) as client:
        made = client.invite_site(name, region=region, guest=guest, valid_s=days * DAY_S)
    if json:
        print_json(made)
    else:
        print(made.token)


@site.command
def join(
    token: Annotated[str, Parameter(allow_leading_hyphen=True)],
    /,
    *,
    name: NameOption = None,
    region: str | None = None,
    address: AddressOption = None,
    dial_out: DialOutOption = False,
    cluster: OwnClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Join the fleet that made the invitation. Servers keep running.

    Parameters
    ----------
    token
        What `site invite` printed, or - to read it from standard input.
    name
        This site's name. Default: the invitation's, or else the one that it has.
    region
        This site's region, with the same default.
    """
    token = sys.stdin.read() if token == "-" else token
    with Client.from_file(cluster) as client:
        own = client.join_sites(token, name, region=region, addresses=_addresses(address), dial_out=dial_out)
    _say(own, json, f"{own.name} has joined{' as a guest' * own.guest}; `weightline sites` lists the fleet.")


@site.command
def remove(
    name: str, /, *, force: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Take a site out of the fleet, even one that cannot be reached. Its servers keep running.

    Args:
        name: The site.
        force: Remove it although the fleet cannot learn what only it may know, such as a revocation.
    """
    with Client.from_file(cluster) as client:
        removed = client.remove_site(name, force=force)
    then = "" if removed.guest else " Withdraw its credentials for the origin too."
    _say(removed, json, f"{name} is removed.{then}")


@site.command(name="set")
def set_(
    *,
    name: NameOption = None,
    region: str | None = None,
    address: AddressOption = None,
    dial_out: DialOutOption = False,
    own_addresses: Flag = False,
    cluster: OwnClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Name a running cluster, so that it can invite others, or say where other sites reach it.

    Parameters
    ----------
    name
        This site's name. It is fixed once the site has joined another.
    region
        This site's region, which is fixed then too.
    own_addresses
        Go back to the controllers' own addresses.
    """
    if own_addresses and (address or dial_out):
        raise UsageError("--own-addresses goes with neither --address nor --dial-out")
    addresses = () if own_addresses else _addresses(address)
    with Client.from_file(cluster) as client:
        own = client.describe_site(name, region=region, addresses=addresses, dial_out=dial_out)
    reach = f"is reached at {', '.join(own.addresses)}" if own.addresses else "only dials out"
    _say(own, json, f"{own.name}{f', in {own.region},' if own.region else ''} {reach}.")


def _addresses(given: list[str] | None) -> tuple[str, ...] | None:
    from weightline.install.addresses import CONTROLLER_PORT, Endpoint

    words = [word for each in given or () for word in each.split(",")]
    return tuple(Endpoint.parse("--address", word, CONTROLLER_PORT + 1).address() for word in words) or None


def _say(view: SiteView, json: bool, text: str) -> None:
    if json:
        print_json(view)
    else:
        print(text)


def _row(each: SiteView) -> list[object]:
    roles = ["this"] * each.own + ["removed" if each.removed else "guest" if each.guest else "trusted"]
    # It is 0 until a new link has been timed.
    round_trip = f"{each.round_trip_s * 1000:.0f}ms" if each.round_trip_s and not each.own else None
    traffic = map(format_bytes, (each.received_bytes, each.sent_bytes))
    return [
        each.name,
        each.region,
        each.state,
        ",".join(roles),
        each.machines,
        each.free_gpus,
        round_trip,
        *traffic,
    ]
