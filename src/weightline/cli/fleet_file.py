"""The commands that keep a fleet in a file."""

import sys
import tomllib
from typing import Annotated

from cyclopts import Parameter

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import print_json, printable
from weightline.cli.waiting import say_reasons
from weightline.client import Client
from weightline.client.differences import Difference
from weightline.client.fleet_file import dotted, written
from weightline.records.views import Page


def apply(
    *,
    file: Annotated[str, Parameter(name=["--file", "-f"], allow_leading_hyphen=True)],
    dry_run: Flag = False,
    prune: Flag = False,
    force: Flag = False,
    wait: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Make deployments, attachments, kept copies, rules of `retain` and teams match a file.

    It prints the differences first. A file with a mistake changes nothing.

    Args:
        file: A TOML file such as `export` prints, or - for standard input.
        dry_run: Only check the file and print the differences.
        prune: Also delete what the file lacks, in the sections that it has. Teams always stay.
        force: Let --prune delete most of a section, which a file that was cut short would also do.
        wait: Return once the file's deployments and attachments serve as specified. Fail if one cannot.
    """

    def show(differences: list[Difference]) -> None:
        print_json(Page(differences)) if json else _print(differences, dry_run)
        sys.stdout.flush()

    Client.from_file(cluster).apply(
        file,
        dry_run=dry_run,
        prune=prune,
        force=force,
        wait=wait,
        on_plan=show,
        on_poll=say_reasons(named=True),
    )


def export(
    *,
    replicas: Annotated[bool, Parameter(negative="--no-replicas")] = True,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Print the file that describes the cluster as it is, for `apply`.

    Args:
        replicas: Whether to include the deployments' counts. Leave them out if an autoscaler sets them.
    """
    text = Client.from_file(cluster).export(replicas=replicas)
    if json:
        return print_json(tomllib.loads(text))
    sys.stdout.buffer.write(text.encode())
    return None


def _print(differences: list[Difference], dry_run: bool) -> None:
    lines = []
    for each in differences:
        lines.append(f"{each.action} {dotted(each.place)}")
        for name in () if each.action == "delete" else each.before | each.after:
            old, new = (
                written(side[name]) if name in side else "default" for side in (each.before, each.after)
            )
            if old != new and name not in each.implied:
                lines.append(f"    {name} = {new}" + f" (was {old})" * (each.action == "change"))
        lines += (
            f"    {name} = {new}, as its version says (was {old})"
            for name, (old, new) in each.implied.items()
        )
        if each.action == "change" and each.before == each.after:
            lines.append("    is set again, since the catalog was restored")
        lines += (f"    purges {version}" for version in each.purges)
        lines += (f"    keeps {version} until another entry has it" for version in each.keeps)
        lines += (f"    waits until another entry has {version}" for version in each.hands_over)
    lines += ["This was a dry run, so nothing was changed."] * bool(lines and dry_run)
    print("\n".join(map(printable, lines)) or "Nothing differs.")
