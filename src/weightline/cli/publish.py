"""The `publish`, `pull` and `purge` commands, which write, read and delete a version at the origin."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Annotated

from cyclopts import Parameter, validators

from weightline.cli.options import ClusterOption, Flag, JsonOption
from weightline.cli.output import print_json, printable
from weightline.cli.versions import tell_of_unheard
from weightline.client import Client
from weightline.records.limits import MAX_GPUS
from weightline.records.parts import Parts
from weightline.records.units import format_bytes

if TYPE_CHECKING:
    from weightline.publish.plan import PublishPlan
    from weightline.publish.upload import PublishProgress

Patterns = Annotated[list[str] | None, Parameter(negative=())]


def publish(
    version: str,
    source: str,
    /,
    *,
    gpus: Annotated[int | None, Parameter(validator=validators.Number(gte=0, lte=MAX_GPUS))] = None,
    warm: Annotated[int | None, Parameter(validator=validators.Number(gte=0))] = None,
    base: str | None = None,
    base_dir: str | None = None,
    in_memory: Flag = False,
    only_in: Patterns = None,
    allow_guest: Patterns = None,
    machines: int | None = None,
    part: Patterns = None,
    parts: str | None = None,
    whole: Flag = False,
    include: Patterns = None,
    exclude: Patterns = None,
    in_place: Flag = False,
    repair: Flag = False,
    check: str | None = None,
    signed_by: str | None = None,
    dry_run: Flag = False,
    accept: Patterns = None,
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
        GPUs on each machine of a replica, unless a start says otherwise. Default: 1, or one for each of an
        engine's ranks that a machine gets.
    warm
        Copies to make ahead of the first start. Default: as many as the model's recent demand calls for.
    base
        Also save a delta from this version, where that pays. Machines that hold it then fetch only the delta.
        `latest` is the newest tag of the same name, if it has one.
    base_dir
        A folder with the base's files, which are otherwise read from the origin.
    in_memory
        With --base: machines that rebuild it from the delta need not write it to their disks.
    only_in
        Only this site or region may hold the version, for good. May be repeated.
    allow_guest
        This guest site may hold it too. May be repeated.
    machines
        Machines for each replica, unless a start says otherwise. Each gets only its own ranks' files of
        vLLM's sharded state or of TensorRT-LLM. Default: 1, or as many as there are parts.
    part
        Give each machine only those files of this pattern that have its rank, such as 'model-rank-{rank}-*'.
        Every machine gets the files that match for no rank. May be repeated.
    parts
        The same from a JSON file of patterns by rank, such as {"0": ["a-*"], "1": ["b-*", "head.bin"]}.
    whole
        Give every machine every file, whatever the model's layout.
    include
        Take only files that match this pattern. May be repeated. A hidden file, such as .env, is taken
        only if a pattern spells out its dot.
    exclude
        Leave out files that match this pattern. May be repeated.
    in_place
        Serve a versioned bucket's objects from where they are, without copying them.
    repair
        Upload every file again, for an origin that has lost or damaged a saved version.
    check
        A shell command that must succeed before anything is saved, such as your own loader. {model_dir}
        in it, and the variable WEIGHTLINE_MODEL_DIR, name a folder with the files that would be saved.
    signed_by
        A PEM file with a public key. The files must be just those that it has signed in model.sig.
    dry_run
        Say what would be saved and on what evidence, and save nothing.
    accept
        Save the model despite what was found about this path. May be repeated.
    allow_incomplete
        Accept every finding, such as missing shards or an unfinished download.
    """
    from weightline.publish.plan import Incomplete, PublishPlan

    try:
        with Client.from_file(cluster) as client, _progress_bar(check is None) as on_progress:
            saved = client.publish(
                version,
                source,
                gpus=gpus,
                warm=warm,
                base=base,
                base_dir=base_dir,
                in_memory=in_memory,
                only_in=only_in or (),
                allow_guest=allow_guest or (),
                machines=machines,
                part=part or (),
                parts=parts,
                whole=whole,
                include=include or (),
                exclude=exclude or (),
                in_place=in_place,
                repair=repair,
                allow_incomplete=allow_incomplete,
                accept=accept or (),
                check=check,
                signed_by=signed_by,
                dry_run=dry_run,
                on_progress=on_progress,
            )
    except Incomplete as refusal:
        if dry_run:
            _print_plan(version, refusal.plan, json)
        raise
    if isinstance(saved, PublishPlan):
        _print_plan(version, saved, json)
        return
    if json:
        print_json(saved)
    elif saved.retired:
        print(f"{saved.version} already has these bytes, and stays retired; to run them, use a new tag.")
    else:
        files = f"{len(saved.files)} file{'' if len(saved.files) == 1 else 's'}"
        print(f"Saved {saved.version}: {files}, {format_bytes(saved.bytes)}{', mirrored' * saved.mirrored}.")
        if saved.delta_bytes:
            share = saved.delta_bytes / saved.bytes
            print(f"Its delta from {saved.base} has {format_bytes(saved.delta_bytes)}, or {share:.2%}.")
        for line in _division(saved.machines, saved.parts, {file.path: file.bytes for file in saved.files}):
            print(line)
    if gpus not in (None, saved.gpus):
        print(
            f"It keeps the --gpus {saved.gpus} that it was first saved with; a start can set its own.",
            file=sys.stderr,
        )


def _print_plan(version: str, plan: "PublishPlan", json: bool) -> None:
    if json:
        print_json(plan)
        return
    lines, parts = [], list(map(set, plan.division.parts))
    width = max((len(file.path) for file in plan.files), default=0)
    for file in plan.files:
        evidence = ", ".join(file.evidence) or "unproved"
        if owners := [str(rank) for rank, own in enumerate(parts) if file.path in own]:
            evidence += f"; part {', '.join(owners)}"
        lines.append(f"{file.path:{width}}  {format_bytes(file.bytes):>9}  {evidence}")
    lines += [f"{folder}/ (an empty folder)" for folder in plan.folders]
    for verdict in plan.layouts:
        state = verdict.note or ("broken" if verdict.findings else "whole")
        ranks = f" ({len(verdict.ranks)} ranks)" if len(verdict.ranks) > 1 else ""
        lines.append(f"Layout: {verdict.layout}{ranks} at {verdict.path}: {state}")
    for word, findings in (("Accepted", plan.accepted), ("Finding", plan.findings)):
        lines += [f"{word}: {finding.path} {finding.problem}" for finding in findings]
    sizes = {file.path: file.bytes for file in plan.files}
    lines += _division(plan.division.machines, plan.division.parts, sizes)
    if plan.is_saved:
        lines.append(f"{version} already has these bytes.")
    elif not plan.findings:
        size = format_bytes(sum(file.bytes for file in plan.files))
        lines.append(f"Would save {version}: {len(plan.files)} file{'s' * (len(plan.files) != 1)}, {size}.")
    print("\n".join(map(printable, lines)))


def _division(machines: int, parts: Parts, sizes: dict[str, int]) -> Iterator[str]:
    if parts:
        common = sum(map(sizes.__getitem__, set(sizes).difference(*parts)))
        largest = common + max(sum(map(sizes.__getitem__, own)) for own in parts)
        yield (
            f"A replica spans {machines} machines. Each gets a part of at most {format_bytes(largest)}, "
            f"of which {format_bytes(common)} is common to all."
        )
    elif machines > 1:
        yield f"A replica spans {machines} machines, and each gets every file."


def pull(version: str, dir: str, /, *, cluster: ClusterOption = None, json: JsonOption = False) -> None:
    """Download a version into a folder, and verify it. Repeat the command to resume.

    Parameters
    ----------
    version
        NAME:TAG.
    dir
        The folder. It gets no file until all are verified, and nothing in it is replaced.
    """
    with Client.from_file(cluster) as client, _progress_bar(True) as on_progress:
        saved = client.pull(version, dir, on_progress=on_progress)
    if json:
        return print_json(saved)
    files = f"{len(saved.files)} file{'s' * (len(saved.files) != 1)}"
    return print(f"{dir} has {saved.version}: {files}, {format_bytes(saved.bytes)}, verified.")


def purge(
    version: str, /, *, force: Flag = False, cluster: ClusterOption = None, json: JsonOption = False
) -> None:
    """Delete a retired version's bytes from the origin, except those that other versions share.

    Parameters
    ----------
    version
        NAME:TAG. The name stays taken.
    force
        Delete them although another site uses the version or cannot be asked, or another cluster on the
        origin has it.
    """
    with Client.from_file(cluster) as client:
        purged = client.purge(version, force=force)
    if json:
        print_json(purged)
    elif purged.spared_for:
        print(
            f"Purged {purged.version} here. Its files stay at the origin until the other clusters that may "
            f"have it purge it too, or are upgraded and lack it: {', '.join(purged.spared_for)}. "
            "If those are gone for good, add --force."
        )
    else:
        print(f"Purged {purged.version}: {format_bytes(purged.freed_bytes)} freed at the origin.")
    if purged.uncleared:
        print(f"Note: {', '.join(purged.uncleared)} will be cleared once it answers.", file=sys.stderr)
    tell_of_unheard(purged.unheard)
    if purged.unheard:
        print("Any file that they may need was left, so purge again once they are back.", file=sys.stderr)


@contextmanager
def _progress_bar(is_alone: bool) -> Iterator[Callable[["PublishProgress"], None] | None]:
    """Not while another program writes to the terminal too."""
    if not (is_alone and sys.stderr.isatty()):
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
