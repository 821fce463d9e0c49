"""Saves which copies must stay, so that the next agent can make room before it reaches a controller."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from weightline.common.files import write_secret
from weightline.common.threads import in_thread

FILE = "kept.json"
LOOK_EVERY_S = 1.0

log = logging.getLogger(__name__)


def load(folder: Path) -> tuple[str, ...] | None:
    """None if it is not known, which is not the same as none being kept."""
    try:
        return msgspec.json.decode((folder / FILE).read_bytes(), type=tuple[str, ...])
    except (OSError, msgspec.DecodeError):
        return None


async def keep_saved(folder: Path, kept: Callable[[], tuple[str, ...] | None]) -> None:
    saved = failed = None
    while True:
        if (present := kept()) not in (None, saved):
            try:
                await in_thread("disk", _save, folder / FILE, present)
                saved = present
            except OSError as error:
                if failed != present:
                    log.warning("cannot save which copies are kept: %s", error)
                saved, failed = None, present
        await asyncio.sleep(LOOK_EVERY_S)


def _save(path: Path, kept: object) -> None:
    """On a full disk it leaves no list, since an old one might lack a copy that must stay."""
    path.unlink(missing_ok=True)
    write_secret(path, msgspec.json.encode(kept), durable=True)
