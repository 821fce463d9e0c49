"""Saves the signed lists of forgotten machines, for a restore while the origin is away."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from weightline.common.files import write_secret
from weightline.common.threads import in_thread

FOLDER = "revoked"
"""It has a file for each, since the first is long and the later ones come often."""
LOOK_EVERY_S = 1.0

log = logging.getLogger(__name__)


def load(folder: Path) -> tuple[bytes, ...]:
    """Only a controller can tell whether one is damaged."""
    found = []
    for path in (folder / FOLDER).glob("[!.]*"):
        with suppress(OSError):
            found.append(path.read_bytes())
    return tuple(sorted(found, key=len))


async def keep_saved(folder: Path, proofs: Callable[[], tuple[bytes, ...]]) -> None:
    saved, failed = proofs(), None
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (present := proofs()) != saved:
            try:
                await in_thread("disk", _save, folder / FOLDER, present)
                saved = present
            except OSError as error:
                if failed != present:
                    log.warning("cannot save which machines were forgotten: %s", error)
                failed = present


def _save(folder: Path, proofs: tuple[bytes, ...]) -> None:
    wanted = {folder / blake3(each).hexdigest(16): each for each in proofs}
    found = {*folder.glob("[0-9a-f]" * 32)}
    for path in wanted.keys() - found:
        write_secret(path, wanted[path], durable=True)
    for path in found - wanted.keys():
        path.unlink()
