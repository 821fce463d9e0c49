"""The `publish` and `purge` commands, which put a version's bytes into the origin and delete them."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Annotated

from cyclopts import Parameter, validators

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import print_json, printable
from weightline.client import Client
from weightline.records.limits import MAX_GPUS
from weightline.records.units import format_bytes

if TYPE_CHECKING:
    from weightline.publish.upload import PublishProgress

Patterns = Annotated[list[str] | None, Parameter(negative=())]


def publish(
    version: str,
    source: str,
    /,
    *,
    gpus: Annotated[int | None, Parameter(validator=validators.Number(gte=0, lte=MAX_GPUS))] = None,
    warm: Annotated[int | None, Parameter(validator=validators.Number(gte=0))] = None,
    include: Patterns = None,
    exclude: Patterns = None,
    in_place: Flag = False,
    repair: Flag = False,
    allow_incomplete: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Save a model's files as a version that never changes.

    Parameters
    ----------
    version
        NAME:TAG.
    source
        A folder or file, hf://ORG/REPO@REVISION, oci://HOST/REPO:TAG, s3://, gs://, az://, or a file's URL.
    gpus
        GPUs for each replica, unless a start says otherwise. Default: 1.
    warm
        Copies to make ahead of the first start. Default: as many as the model's recent demand calls for.
    include
        Take only files that match this pattern. May be repeated. A hidden file, such as .env, is taken
        only if a pattern spells out its dot.
    exclude
        Leave out files that match this pattern. May be repeated.
    in_place
        Serve a versioned bucket's objects from where they are, without copying them.
    repair
        Upload every file again, for an origin that has lost or damaged a saved version.
    allow_incomplete
        Save a model that lacks some of its shards or external data, on purpose.
    """
    with Client.from_file(cluster) as client, _progress_bar() as on_progress:
        saved = client.publish(
            version,
            source,
            gpus=gpus,
            warm=warm,
            include=include or (),
            exclude=exclude or (),
            in_place=in_place,
            repair=repair,
            allow_incomplete=allow_incomplete,
            on_progress=on_progress,
        )
    if json:
        print_json(saved)
    elif saved.retired:
        print(f"{saved.version} already has these bytes, and stays retired; to run them, use a new tag.")
    else:
        files = f"{len(saved.files)} file{'' if len(saved.files) == 1 else 's'}"
        print(f"Saved {saved.version}: {files}, {format_bytes(saved.bytes)}.")
    if gpus not in (None, saved.gpus):
        print(
            f"It keeps the --gpus {saved.gpus} that it was first saved with; a start can set its own.",
            file=sys.stderr,
        )


def purge(version: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Delete a retired version's bytes from the origin, except those that other versions share.

    Parameters
    ----------
    version
        NAME:TAG. The name stays taken.
    """
    with Client.from_file(cluster) as client:
        purged = client.purge(version)
    if json:
        print_json(purged)
    else:
        print(f"Purged {purged.version}: {format_bytes(purged.freed_bytes)} freed at the origin.")


@contextmanager
def _progress_bar() -> Iterator[Callable[["PublishProgress"], None] | None]:
    if not sys.stderr.isatty():
        yield None
        return
    from rich import progress
    from rich.console import Console

    with progress.Progress(
        progress.BarColumn(),
        progress.DownloadColumn(),
        progress.TransferSpeedColumn(),
        progress.TimeRemainingColumn(),
        progress.TextColumn("{task.description}", markup=False),
        console=Console(stderr=True),
        transient=True,
    ) as bar:
        task = bar.add_task("looking at the source", total=None)
        yield lambda now: bar.update(
            task, completed=now.done_bytes, total=now.total_bytes, description=printable(now.path[-40:])
        )
