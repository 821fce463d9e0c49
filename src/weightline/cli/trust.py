"""Who may join a real cluster, and which authorities it trusts."""

from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter, validators

from weightline.cli.options import ClusterOption, Flag, JsonOption, own_file
from weightline.cli.output import print_json
from weightline.client import Client, ClusterFile
from weightline.records.joining import DAY_S
from weightline.records.reasons import Code, WeightlineError

_THEN = {
    "trust": "Give clients the new {dir}/ca.pem, let every agent renew, and take the step `sign`.",
    "sign": "Make new join tokens, let every agent renew, and take the step `drop`.",
    "drop": "Give clients the new {dir}/ca.pem. The agents drop the old authority as they renew.",
}
_AFTER_EXPIRY = {
    "trust": "The authorities have expired, so copy nothing yet. Take the step `sign` now.",
    "sign": "Stop every controller and the own origin, copy {dir}/update/NAME over each one's folder, and "
    "start them.\nCopy {dir}/ca.pem to the clients and into each agent's credentials folder, and restart the "
    "agents.\nThen take the step `drop`.",
}


def join_token(
    *,
    days: Annotated[float, Parameter(validator=validators.Number(gte=0.001, lte=3650))] = 1,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Print a token with which machines can enrol.

    Parameters
    ----------
    days
        How long it lasts, such as 0.05 or 90. Machines that have enrolled stay enrolled.
    """
    with Client.from_file(cluster) as client:
        made = client.join_token(days * DAY_S)
    if json:
        print_json(made)
    else:
        print(made.token)


def authorities(
    step: Literal["trust", "sign", "drop"],
    /,
    *,
    dir: Path,
    force: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Replace the authorities that sign certificates, in three steps, while the cluster works.

    Parameters
    ----------
    step
        In this order: trust new ones as well, sign with them, drop the old ones.
    dir
        The folder that `init` made.
    force
        Take the step `sign` although some sites have not heard of the new authorities.
    """
    from weightline.client.catalog import CatalogClient
    from weightline.install.replacement import members_of
    from weightline.install.rotation import has_expired, prepare_step, recorded_members

    dir = dir.expanduser()
    if expired := has_expired(dir):
        members = recorded_members(dir, ClusterFile.load(own_file(cluster) or dir).api)
    else:
        with CatalogClient.from_file(own_file(cluster) or dir) as client:
            members = members_of(client.catalog().replicas)
            if step == "sign" and not force:
                _check_sites_have_heard(client)
    update = prepare_step(dir, step, members)
    folders = sorted(map(str, update.iterdir()))
    if json:
        return print_json({"folders": folders})
    if expired and step != "drop":
        print(_AFTER_EXPIRY[step].format(dir=dir))
        return None
    print("One node at a time: stop it, copy these over its own folder, start it, and wait until it votes.")
    print(*folders, "They hold keys, so delete them afterwards.", _THEN[step].format(dir=dir), sep="\n")
    return None


def _check_sites_have_heard(client: Client) -> None:
    try:
        behind = [site.name for site in client.sites() if not site.in_step]
    except WeightlineError as error:
        if error.reason.code is not Code.NOT_FOUND:
            raise
        return  # The controller is of a release that has no sites.
    if behind:
        raise WeightlineError(
            Code.CONFLICT,
            f"these sites may not have heard of the new authorities: {', '.join(behind)}; wait until they "
            "can be reached, or add --force, after which they can learn of them only from a third site",
        )
