"""Looking after the catalog's replicas."""

import re
import shutil
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from cyclopts import App, Parameter

from weightline.cli.options import ClusterOption, Flag, JsonOption, own_file
from weightline.cli.output import format_time, print_json, print_table, printable
from weightline.cli.usage import UsageError
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes

if TYPE_CHECKING:
    from collections.abc import Sequence

    from weightline.client.catalog import CatalogClient
    from weightline.common.config import MemberConfig
    from weightline.install.addresses import Endpoint
    from weightline.records.replicas import NewGeneration, ReplicaView

ALL_LOST = (
    "If every controller's folder is lost and you have no copies, make a new cluster with the same origin "
    "(`weightline init --dir NEW ...`), run `weightline catalog restore FILE --take-over` on that, and "
    "enrol each machine again; servers keep running. docs/runbooks/take-over.md has the steps"
)

catalog = App(name="catalog", help="Back up and restore the catalog, and look after its replicas.")


@catalog.command
def status(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Show the replicas, and whom they are waiting for. Works without a majority."""
    client = _connect(cluster)
    view = client.catalog()
    if not view.open:
        # One that is catching up, or cut off, cannot tell that the others are at work.
        others = client.ask_each([replica for replica in view.replicas if replica.name != view.controller])
        view = next((other for other in others if other.open), view)
    if json:
        return print_json(view)
    state = f"open at revision {view.revision}" if view.open else "closed"
    print(f"As {view.controller} sees it, the catalog is {state} (generation {view.generation}).")
    rows = ((r.name, r.state + (", leaving" if r.leaving else ""), r.api) for r in view.replicas)
    print_table(["CONTROLLER", "STATE", "API"], rows)
    return _print_notices(view.notices)


@catalog.command
def backups(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List the backups that the leader has left at the origin, newest first. Works without a majority."""
    from weightline.records.views import Page

    found = _connect(cluster).backups()
    if json:
        return print_json(Page(found))
    rows = (
        (each.name, format_time(each.taken_at), each.generation, format_bytes(each.bytes)) for each in found
    )
    return print_table(["NAME", "TAKEN", "GENERATION", "SIZE"], rows)


@catalog.command
def backup(
    file: Path, /, *, stored: str | None = None, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Save the whole catalog to FILE, while the cluster goes on working.

    Args:
        file: Where to write it. An older backup there is replaced, and any other file is refused.
        stored: Save this one of `weightline catalog backups` instead. Works without a majority.
    """
    from weightline.etcd.backup import backup_target

    if file == Path("-"):
        raise UsageError("a backup is checked on disk, so name a file instead of `-`")
    file = backup_target(file.expanduser())
    info = _connect(cluster).back_up(file, stored=stored)
    size = file.stat().st_size
    if json:
        print_json(
            {"file": str(file), "bytes": size, "generation": info.generation, "revision": info.revision}
        )
    else:
        print(f"Saved revision {info.revision} to {file} ({size:,} bytes).")


@catalog.command
def restore(
    file: Path,
    /,
    *,
    discard: int | None = None,
    without: Annotated[list[str] | None, Parameter(consume_multiple=True)] = None,
    drill: Flag = False,
    take_over: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Begin a new generation from a backup. Servers keep running, and later versions are saved again.

    Parameters
    ----------
    file
        Made by `weightline catalog backup`.
    discard
        The generation that the replicas hold now. Not needed if their disks are empty.
    without
        Controllers that are gone for good.
    drill
        Rehearse with another cluster's backup. This one then only reads the origin, for good.
    take_over
        Go on from the backup of another cluster, which is lost for good. Its machines must enrol again.
    """
    from weightline.etcd.backup import check_backup

    client = _connect(own_file(cluster))
    try:
        client.catalog()
    except WeightlineError as error:
        if error.reason.code is not Code.CATALOG_UNAVAILABLE:
            raise
        check_backup(file.expanduser())
        raise WeightlineError(
            error.reason.code, f"{error}; start the controllers first. {ALL_LOST}"
        ) from None
    result = client.restore(
        file.expanduser(), discard=discard, without=_names(without), drill=drill, take_over=take_over
    )
    _print_generation(result, json)


@catalog.command
def accept_loss(
    controllers: list[str], /, *, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Go on without controllers that the catalog is waiting for. Writes that only they held are lost.

    Parameters
    ----------
    controllers
        Exactly those that `weightline catalog status` names. Make sure first that they are not running.
    """
    _print_generation(_connect(own_file(cluster)).accept_loss(_names(controllers)), json)


@catalog.command
def recover_versions(
    *, all: Flag = False, force: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Save again the versions that only the origin remembers. After a restore this happens by itself.

    Parameters
    ----------
    all
        Also save those of other clusters on the same origin, such as a lost one that left no backup.
    force
        Go on although the origin's records were lost with the catalog. Then repeat the latest retirements,
        purges and revocations.
    """
    _print_generation(_connect(cluster).recover_versions(all=all, force=force), json)


@catalog.command
def replace(
    old: str,
    host: str,
    /,
    *,
    dir: Path,
    name: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Give a controller's place to a new one on another host.

    Parameters
    ----------
    old
        The controller to replace, running or not.
    host
        HOST[:PORT] of the new one.
    dir
        The folder that `init` made. It gets a folder for the new controller, and an updated cluster.json.
    name
        Default: the next free one of c0, c1, ...
    """
    _introduce(old, host, dir, name, cluster, json)


@catalog.command
def add(
    host: str,
    /,
    *,
    dir: Path,
    name: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Add a controller, as when growing from three to five. Start it before you add the next.

    Parameters
    ----------
    host
        HOST[:PORT] of the new one.
    dir
        The folder that `init` made. It gets a folder for the new controller, and an updated cluster.json.
    name
        Default: the next free one of c0, c1, ...
    """
    _introduce(None, host, dir, name, cluster, json)


def _introduce(
    old: str | None, host: str, dir: Path, name: str | None, cluster: ClusterOption, json: bool
) -> None:
    """Makes a new controller's folder, and tells the catalog to expect it, in place of `old` if given."""
    from weightline.install.addresses import CONTROLLER_PORT, Endpoint
    from weightline.install.initialise import member_at
    from weightline.install.replacement import FILES_TO_COPY, members_of, update_cluster_file, was_made_for

    dir, endpoint = dir.expanduser(), Endpoint.parse("HOST", host, CONTROLLER_PORT)
    client = _connect(own_file(cluster) or str(dir))
    replicas = client.catalog().replicas
    members = members_of(replica for replica in replicas if not replica.leaving)
    # An earlier run may have been cut short after the catalog had taken the change.
    awaited = {
        replica.name
        for replica in replicas
        if replica.state == "down" and was_made_for(dir / replica.name, old)
    }
    new = next(
        (each for each in members if each.name in awaited and each == member_at(name or each.name, endpoint)),
        None,
    )
    if new is None or old in [member.name for member in members]:
        new, members = _expect(client, replicas, old, endpoint, dir, name)
    home = dir / new.name
    voters = members_of(replica for replica in replicas if replica.state == "voting")
    # A sole controller serves until its successor votes.
    update_cluster_file(dir, members if any(each in members for each in voters) else [*members, *voters])
    if json:
        return print_json({"name": new.name, "host": endpoint.host, "folder": str(home)})
    print(f"Move {home} to {endpoint.host}, and copy {FILES_TO_COPY} into it from a running controller.")
    print("Run there: weightline controller --dir FOLDER")
    if old:
        print(f"Shut down {old} once `weightline status` no longer lists it.")
    print(f"Give clients the updated {dir / 'cluster.json'}.")
    return None


def _expect(
    client: "CatalogClient",
    replicas: "Sequence[ReplicaView]",
    old: str | None,
    endpoint: "Endpoint",
    dir: Path,
    name: str | None,
) -> "tuple[MemberConfig, list[MemberConfig]]":
    """Returns the new controller, and all of them afterwards."""
    from msgspec.structs import asdict

    from weightline.install.initialise import member_at
    from weightline.install.replacement import add_replacement, await_predecessors, members_of, note_purpose
    from weightline.records.names import check_name
    from weightline.records.replicas import ReplacementBody

    taken = [replica.name for replica in replicas] + [entry.name for entry in dir.iterdir()]
    numbers = [int(found[1]) for each in taken if (found := re.fullmatch(r"c(\d+)", each))]
    new = member_at(name or f"c{max(numbers, default=-1) + 1}", endpoint)
    check_name("controller", new.name)
    staying = members_of(replica for replica in replicas if not replica.leaving)
    members = [new if member.name == old else member for member in staying] if old else [*staying, new]
    if new not in members:
        names = ", ".join(member.name for member in staying)
        raise WeightlineError(Code.NOT_FOUND, f"no controller is called {old!r}; there are {names}")
    if new.name in taken:
        raise WeightlineError(Code.CONFLICT, f"the name {new.name} is in use; choose another --name")

    home = add_replacement(dir, members, new.name, endpoint, client.shared_settings())
    note_purpose(home, old)
    if len(members) == 1:
        await_predecessors(home, members_of(replicas), client.catalog().cluster)
    try:
        body = ReplacementBody(**asdict(new))
        if old:
            client.replace_controller(old, body)
        else:
            client.add_controller(body)
    except WeightlineError as error:
        # If the outcome is unknown, the cluster may be waiting for this folder's owner.
        if error.reason.code is not Code.CATALOG_UNAVAILABLE:
            shutil.rmtree(home)
            raise
        raise WeightlineError(error.reason.code, f"{error}; run this command again") from None
    return new, members


def _connect(cluster: ClusterOption | str) -> "CatalogClient":
    from weightline.client.catalog import CatalogClient

    return CatalogClient.from_file(cluster)


def _names(words: list[str] | None) -> list[str]:
    return [name for word in words or () for name in word.split(",") if name]


def _print_generation(result: "NewGeneration", json: bool) -> None:
    if json:
        return print_json(result)
    print(f"The catalog is open, in generation {result.generation}.")
    for version in result.recovered_versions:
        print(f"Saved {version} again, from the origin.")
    return _print_notices(result.notices)


def _print_notices(notices: tuple[str, ...]) -> None:
    for notice in notices:
        print(f"Notice: {printable(notice)}")
