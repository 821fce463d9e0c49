"""The commands that add, remove and list mirrors."""

from pathlib import Path

from cyclopts import App

from weightline.cli.options import ClusterOption, Flag, JsonOption, parse_pairs, split_commas
from weightline.cli.output import print_json, print_table
from weightline.client import Client
from weightline.records.mirrors import FIRST_NAME, MirrorView
from weightline.records.units import format_bytes
from weightline.records.views import Page

mirror = App(name="mirror", help="Add, remove or promote a second store for every version.")


@mirror.command
def add(
    url: str,
    /,
    *,
    name: str = FIRST_NAME,
    mirror_option: list[str] | None = None,
    region: str | None = None,
    first_in: list[str] | None = None,
    replicated: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Check a store and make it a mirror. The controllers fill it in the background.

    Args:
        url: s3://, gs:// or az://BUCKET/PREFIX, or the URL of another `weightline origin`.
        name: What other commands call it.
        mirror_option: NAME=VALUE for the bucket, such as region=eu-west-1. Repeats.
        region: The site or region that it lies in. Without one it gets no version that has --only-in.
        first_in: A site or region that tries it before the origin. Repeats.
        replicated: The provider's own replication copies new objects to it, so publishers do not.
    """
    options = parse_pairs("--mirror-option", split_commas(mirror_option))
    view = Client.from_file(cluster).add_mirror(
        url, name=name, options=options, region=region, first_in=split_commas(first_in), replicated=replicated
    )
    return print_json(view) if json else _show([view])


@mirror.command
def remove(name: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Stop using a mirror. Nothing in it is deleted, and later purges do not reach it.

    Args:
        name: The mirror.
    """
    view = Client.from_file(cluster).remove_mirror(name)
    return print_json(view) if json else print(f"Removed mirror {name}. Its files are still in {view.url}.")


@mirror.command
def promote(
    name: str, /, *, force: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Make a mirror the origin, once that is gone for good. This cannot be undone.

    Args:
        name: The mirror.
        force: Even if it lacks some versions, which must then be published again.
    """
    view = Client.from_file(cluster).promote_mirror(name, force=force)
    return print_json(view) if json else print(f"{view.url} is now the origin.")


@mirror.command
def prepare(host: str, /, *, dir: Path) -> None:
    """Make the folder for a further `weightline origin`, which can then be added as a mirror.

    Args:
        host: The HOST[:PORT] that will run it.
        dir: The folder that `init` made.
    """
    from weightline.install.mirrors import prepare_mirror

    folder, url = prepare_mirror(dir.expanduser(), host)
    print(f"Move {folder} to that host, and add to it the origin's tokens.toml and origin-read.token.")
    print(f"Run `weightline origin --dir FOLDER` there, and then `weightline mirror add {url}`.")


def mirrors(*, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """List the mirrors, with the versions and bytes that each still lacks."""
    views = Client.from_file(cluster).mirrors()
    return print_json(Page(views)) if json else _show(views)


def _show(views: list[MirrorView]) -> None:
    rows = (
        (
            each.name,
            each.url,
            each.state,
            each.lacking_versions,
            format_bytes(each.lacking_bytes),
            each.uncleared_versions,
            each.problem,
        )
        for each in views
    )
    print_table(("MIRROR", "URL", "STATE", "LACKS", "BYTES", "TO-CLEAR", "PROBLEM"), rows, views)
