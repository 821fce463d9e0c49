"""Keeps the own origin from serving an empty folder in place of a disk that is not mounted."""

import logging
import os
from pathlib import Path

from weightline.common.files import write_secret
from weightline.origin.disk import ObjectFiles
from weightline.records.reasons import Code, WeightlineError

_RECORD = "store-folder"

log = logging.getLogger(__name__)


def open_store(folder: Path, home: Path) -> ObjectFiles:
    """`home` is the folder of the origin's settings, where it notes which folder it has served from."""
    record, name = home / _RECORD, os.fsencode(folder.absolute())
    known = record.exists() and record.read_bytes() == name
    if known and not (folder / "objects").is_dir():
        message = (
            f"{folder} held this origin's objects, and has none now; mount its disk, or, if that is lost "
            f"for good, run `mkdir -p {folder}/objects` as the origin's user and publish the versions again"
        )
        raise WeightlineError(Code.BAD_CONFIG, message)
    store = ObjectFiles(folder)
    try:
        if not known:
            write_secret(record, name, durable=True)
    except OSError as error:
        log.warning("cannot write %s, so a disk that is not mounted would go unnoticed: %s", record, error)
    return store
