"""What a controller notes beside its credentials, where it outlasts the catalog's disk."""

import logging
from pathlib import Path
from typing import TypeVar

from weightline.common import checked_json
from weightline.common.files import write_secret
from weightline.records.base import Data
from weightline.records.reasons import WeightlineError

_Note = TypeVar("_Note", bound=Data)
log = logging.getLogger(__name__)


def recall(note: Path, kind: type[_Note]) -> _Note:
    """Blocks. A note that is missing or damaged is empty."""
    try:
        if checked_json.has_checksum(text := note.read_bytes()):
            return checked_json.decode(text, kind)
    except FileNotFoundError:
        return kind()
    except (ValueError, OSError, WeightlineError):
        pass
    log.warning("%s is damaged or unreadable, and counts as missing", note)
    return kind()


def remember(note: Path, content: Data) -> None:
    """Blocks."""
    try:
        write_secret(note, checked_json.encode(content), durable=True)
    except OSError as error:
        log.warning("cannot write %s: %s", note, error.strerror)
