"""Who may join a real cluster, and which authorities it trusts."""

from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter, validators

from weightline.cli.options import ClusterOption, JsonOption
from weightline.cli.output import print_json
from weightline.client import Client
from weightline.records.joining import DAY_S

_THEN = {
    "trust": "Give clients the new {dir}/ca.pem, let every agent renew, and take the step `sign`.",
    "sign": "Make new join tokens, let every agent renew, and take the step `drop`.",
    "drop": "Give clients the new {dir}/ca.pem. The agents drop the old authority as they renew.",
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
    """
    from weightline.client.catalog import CatalogClient
    from weightline.install.replacement import members_of
    from weightline.install.rotation import prepare_step

    dir = dir.expanduser()
    with CatalogClient.from_file(cluster or dir) as client:
        update = prepare_step(dir, step, members_of(client.catalog().replicas))
    folders = sorted(map(str, update.iterdir()))
    if json:
        return print_json({"folders": folders})
    print("One node at a time: stop it, copy these over its own folder, start it, and wait until it votes.")
    print(*folders, "They hold keys, so delete them afterwards.", _THEN[step].format(dir=dir), sep="\n")
    return None
