"""Keeps the own origin from serving an empty folder in place of a disk that is not mounted."""

import logging
import os
from pathlib import Path

from weightline.common.files import write_secret
from weightline.origin.disk import ObjectFiles
from weightline.records.reasons import Code, WeightlineError

FOLDER_NOTE = "store-folder"

log = logging.getLogger(__name__)


def device_of(folder: Path) -> str:
    """The kernel's id tells hosts apart, but not containers on one host."""
    return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()}/{folder.stat().st_dev}"


def open_store(folder: Path, record: Path) -> ObjectFiles:
    """`record` lies beside the origin's settings, and notes which folder it has served from."""
    name = os.fsencode(folder.absolute())
    known = record.exists() and record.read_bytes() == name
    if known and not (folder / "objects").is_dir():
        message = (
            f"{folder} held this origin's objects, and has none now; mount its disk, or, if that is lost "
            f"for good, run `mkdir -p {folder}/objects` as the origin's user and, without a "
            "mirror, publish the versions again"
        )
        raise WeightlineError(Code.BAD_CONFIG, message)
    store = ObjectFiles(folder)
    try:
        if not known:
            write_secret(record, name, durable=True)
    except OSError as error:
        log.warning("cannot write %s, so a disk that is not mounted would go unnoticed: %s", record, error)
    return store
