"""Running the user's own loader on the files that a version would have, before anything is uploaded."""

import asyncio
import hashlib
import os
import shlex
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from pathlib import Path

from msgspec.structs import replace

from weightline.origin.tasks import in_parallel
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.publish.sources.folder import require_same
from weightline.publish.storing import PART_BYTES
from weightline.records.reasons import Code, WeightlineError

Check = str | Sequence[str]
"""A line for the shell, or a program and its arguments."""

_PLACEHOLDER = "{model_dir}"
_STDERR = 2


async def run_check(
    check: Check,
    source: Source,
    files: Sequence[SourceFile],
    folders: Sequence[str],
    on_bytes: Callable[[str, int], None],
) -> list[SourceFile]:
    """Raises unless it passes. Returns the files, with the digests of those that it had to fetch.

    An upload must match these, so it cannot store other bytes than were checked.
    """
    near = _room_for_links(source.local_path(max(files, key=lambda file: file.bytes)))
    with tempfile.TemporaryDirectory(
        prefix=".weightline-check-", dir=near, ignore_cleanup_errors=True
    ) as root:
        try:
            for folder in {*folders, *(os.path.dirname(file.path) for file in files)}:
                Path(root, folder).mkdir(parents=True, exist_ok=True)
            placed = await in_parallel(lambda f: _place(source, f, Path(root, f.path), on_bytes), files, 8)
        except OSError as error:
            message = (
                f"--check cannot put the files in {root}: {error.strerror}; set TMPDIR to another folder"
            )
            raise WeightlineError(Code.BAD_SOURCE, message) from None
        await _run(check, root)
    return placed


def _room_for_links(local: str | None) -> str | None:
    """Hard links stay on one file system, so theirs is the source's own folder if TMPDIR lies on another."""
    folder = local and os.path.dirname(os.path.realpath(local))
    is_apart = folder and os.stat(folder).st_dev != os.stat(tempfile.gettempdir()).st_dev
    return folder if folder and is_apart and os.access(folder, os.W_OK) else None


async def _place(
    source: Source, file: SourceFile, target: Path, on_bytes: Callable[[str, int], None]
) -> SourceFile:
    if (local := source.local_path(file)) is not None:
        # A server gets ordinary files, and loaders may refuse symbolic links. What takes no link is copied.
        with suppress(OSError):
            os.link(os.path.realpath(local), target)
            require_same(file, target.stat())
            return file
    digest = hashlib.sha256()
    with target.open("wb") as out:
        async with aclosing(source.parts(file, PART_BYTES, 4)) as parts:
            async for part in parts:
                await asyncio.gather(
                    asyncio.to_thread(out.write, part), asyncio.to_thread(digest.update, part)
                )
                on_bytes(file.path, out.tell())
    if file.sha256 not in (None, digest.hexdigest()):
        raise bad_file(
            file.path, f"should have the SHA-256 {file.sha256}, but came with {digest.hexdigest()}"
        )
    return replace(file, sha256=digest.hexdigest())


async def _run(check: Check, root: str) -> None:
    if isinstance(check, str):
        words = ["/bin/sh", "-c", check.replace(_PLACEHOLDER, shlex.quote(root))]
    else:
        words = [word.replace(_PLACEHOLDER, root) for word in check]
    environment = os.environ | {"WEIGHTLINE_MODEL_DIR": root}
    try:
        # Its output goes with the messages, so that --json stays readable.
        process = subprocess.Popen(words, env=environment, stdin=subprocess.DEVNULL, stdout=_STDERR)
    except OSError as error:
        raise WeightlineError(Code.BAD_SOURCE, f"--check cannot run {words[0]!r}: {error.strerror}") from None
    try:
        status = await asyncio.to_thread(process.wait)
    finally:
        process.kill()
    if status:
        end = f"exited with status {status}" if status > 0 else f"was ended by signal {-status}"
        raise WeightlineError(Code.BAD_SOURCE, f"the command of --check {end}, so nothing was saved")
