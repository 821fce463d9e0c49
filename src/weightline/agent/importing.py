"""Finding a version's files in folders that the machine already has, such as a download cache."""

import logging
import os
import stat
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from weightline.agent.rereading import Pass
from weightline.records.manifests import FileEntry

log = logging.getLogger(__name__)

_COPY_BYTES = 16 * 1024 * 1024


def import_files(folders: Sequence[str], targets: Mapping[Path, FileEntry], reading: Pass) -> None:
    """Copies each file that matches into its target, for the fetch to check again and keep. Blocks.

    It is a copy and not a link, because the original stays in other hands.
    """
    by_size = _files_by_size(folders, {file.bytes for file in targets.values() if file.bytes})
    for target, file in targets.items():
        # Shards often have one size, so the name is the best hint as to which to try first.
        name = os.path.basename(file.path)
        candidates = sorted(by_size[file.bytes], key=lambda path: os.path.basename(path) != name)
        for source in dict.fromkeys(map(os.path.realpath, candidates)):
            try:
                if reading.chunk_lists([(source, file)]):
                    _copy(source, target, file.bytes, reading)
                    log.info("imported %s from %s", file.path, source)
                    break
            except OSError as error:
                log.warning("cannot import %s: %s", source, error)


def _files_by_size(folders: Sequence[str], sizes: set[int]) -> defaultdict[int, list[str]]:
    found = defaultdict(list)
    for parent, _, names in (level for folder in folders for level in os.walk(folder)):
        for name in names:
            with suppress(OSError):
                status = os.stat(f"{parent}/{name}")
                if stat.S_ISREG(status.st_mode) and status.st_size in sizes:
                    found[status.st_size].append(f"{parent}/{name}")
    return found


def _copy(source: str, target: Path, size: int, reading: Pass) -> None:
    with open(source, "rb") as original, open(target, "wb") as copy:
        while size and not reading.cancelled:
            sent = os.sendfile(copy.fileno(), original.fileno(), None, min(size, _COPY_BYTES))
            if not sent:
                return
            size -= sent
            reading.done_bytes += sent
