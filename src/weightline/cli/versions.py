"""Commands about versions and their copies."""

import sys
import time
from collections.abc import Sequence
from itertools import compress

from weightline.cli.options import ClusterOption, Flag, JsonOption, LabelOption, parse_pairs, split_commas
from weightline.cli.output import format_seconds, print_json, print_table, printable
from weightline.client import Client
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes
from weightline.records.views import CopyView, Page, VersionView


def versions(
    version: str | None = None,
    /,
    *,
    used_here: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List versions, one name's tags, or one version's files.

    Args:
        version: NAME, or NAME:TAG.
        used_here: Leave out the versions that only other sites have used.
    """
    client = Client.from_file(cluster)
    if version is None or ":" not in version:
        listed = list(client.versions(files=json, used_here=used_here))
        if version is not None and not (listed := [v for v in listed if v.version.startswith(f"{version}:")]):
            message = f"no version has the name {shown(version)}; `weightline versions` lists them all"
            raise WeightlineError(Code.UNKNOWN_VERSION, message)
        return print_json(Page(listed)) if json else _table(listed)
    found = client.get_version(version)
    _print_version(found, json)
    if not json:
        facts = {
            "Digest": found.digest,
            "Published from": found.published_from,
            "Published by": found.published_by,
        }
        print(printable("".join(f"\n{name}: {fact}" for name, fact in facts.items() if fact)), end="\n\n")
        rows = ((file.path, format_bytes(file.bytes), file.sha256) for file in found.files)
        print_table(("FILE", "SIZE", "SHA-256"), rows)
    return None


def copies(
    version: str | None = None,
    *,
    machine: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """List verified copies, with their pins and other leases.

    Args:
        version: Only this version's.
        machine: Only this machine's.
    """
    found = list(Client.from_file(cluster).copies(version=version, machine=machine))
    if json:
        print_json(Page(found))
    else:
        headings: tuple[str, ...] = ("VERSION", "MACHINE", "PINS", "PATH", "LEASES")
        headings += ("PART",) * any(copy.part is not None for copy in found)
        rows = ((c.version, c.machine, len(c.pins), c.path, _leases_of(c), c.part) for c in found)
        print_table(headings, (row[: len(headings)] for row in rows), found)


def _leases_of(copy: CopyView) -> str:
    return ",".join(["kept"] * copy.kept + ["custody"] * copy.custody + ["in-memory"] * copy.in_memory)


def warm(
    version: str,
    /,
    *,
    copies: int,
    keep: Flag = False,
    label: LabelOption = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Fetch copies of a version ahead of its starts.

    Args:
        version: NAME:TAG.
        copies: How many there should be. 0 withdraws an earlier request, with or without --keep.
        keep: Keep that many on disk even while they are idle.
    """
    labels = parse_pairs("--label", split_commas(label))
    _print_version(Client.from_file(cluster).warm(version, copies, keep=keep, labels=labels), json)


def retire(
    version: str, /, *, force: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Refuse new starts of a version, for good and in every site. Running ones stay.

    Args:
        version: NAME:TAG.
        force: Retire it although a deployment needs it, which can then replace no replica, or although
            a site cannot be asked.
    """
    retired = Client.from_file(cluster).retire(version, force=force)
    _print_version(retired, json)
    tell_of_unheard(retired.unheard or ())


def tell_of_unheard(sites: Sequence[str]) -> None:
    if sites:
        print(f"These sites will obey once they can be reached: {', '.join(sites)}.", file=sys.stderr)


def verify(
    *machines: str,
    version: str | None = None,
    signed_by: str | None = None,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Re-hash copies, repair those that are damaged, and check the same versions at the origin.

    Fails if a machine or a store could not be asked, or if the origin has lost or damaged a file.

    Args:
        machines: Default: every machine that holds a copy.
        version: Only this version. Its files are then read in full in every store, however large.
        signed_by: A PEM file with a public key. Also fail unless the version's files, which this command then
            reads from the origin, are just those that the key has signed in model.sig.
    """
    if version is None and len(named := [word for word in machines if ":" in word]) == 1:
        # No machine's name has a colon.
        version, machines = named[0], tuple(word for word in machines if word not in named)
    results = Client.from_file(cluster).verify(machines, version=version, signed_by=signed_by)
    if json:
        print_json(Page(results))
    else:
        rows = (
            (each.machine, len(each.checked), ",".join(each.damaged), each.reason and each.reason.message)
            for each in results
        )
        print_table(("MACHINE", "CHECKED", "DAMAGED", "PROBLEM"), rows)
        if signed_by:
            print(f"{version} has just the files that this key has signed.")
    asked = [each for each in results if not each.machine.startswith("(")]  # The others are stores.
    if reasons := [each.reason for each in asked if each.reason]:
        message = f"{len(reasons)} of {len(asked)} machines were not checked: {reasons[0].message}"
        raise WeightlineError(reasons[0].code, message)
    if reasons := [each.reason for each in results if each.reason]:
        raise WeightlineError.of(reasons[0])


def _print_version(version: VersionView, json: bool) -> None:
    if json:
        print_json(version)
    else:
        _table([version])


def _table(found: Sequence[VersionView]) -> None:
    places, deltas = any(each.only_in or each.allow_guest for each in found), any(each.base for each in found)
    is_shown = (*[True] * 6, any(each.last_used_at for each in found), deltas, deltas, places, places)
    always = ("VERSION", "SIZE", "GPUS", "COPIES", "KEEP", "STATE")
    headings = (*always, "IDLE", "BASE", "DELTA", "ONLY IN", "GUESTS")
    rows = (
        (
            each.version,
            format_bytes(each.bytes),
            each.gpus,
            each.copies,
            each.keep or None,
            _state(each),
            each.last_used_at and format_seconds(max(0, round(time.time() - each.last_used_at))),
            each.base,
            each.delta_bytes and format_bytes(each.delta_bytes),
            ",".join(each.only_in),
            ",".join(each.allow_guest),
        )
        for each in found
    )
    print_table(list(compress(headings, is_shown)), (list(compress(row, is_shown)) for row in rows), found)


def _state(version: VersionView) -> str:
    if version.retired:
        return "purged" if version.purged else "retired"
    return "origin_changed" if version.origin_broken else "mirrored" if version.mirrored else "saved"
