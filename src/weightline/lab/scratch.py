"""A local cluster that is gone afterwards, however its user ends."""

import shutil
import signal
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree
from weightline.records.reasons import Code, WeightlineError

_MEMORY_DISK = Path("/dev/shm")
_INTERRUPTS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def roomy_folder(need_bytes: int) -> Path:
    """Memory if there is room: one disk shared by every machine would be the bottleneck of any burst."""
    if _MEMORY_DISK.is_dir():
        room = min(shutil.disk_usage(_MEMORY_DISK).free, psutil.virtual_memory().available)
        if need_bytes < 0.8 * room:
            return _MEMORY_DISK
    return Path(tempfile.gettempdir())


@contextmanager
def scratch_folder(parent: Path, keep: bool = False) -> Iterator[Path]:
    """A new folder. Any cluster brought up in it is stopped at the end. Call it on the main thread."""
    try:
        parent.mkdir(parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(prefix="weightline-", dir=parent))
    except OSError as error:
        raise WeightlineError(Code.BAD_REQUEST, f"cannot work in {parent}: {error.strerror}") from None
    folder.chmod(0o755)
    handlers = {number: signal.signal(number, signal.default_int_handler) for number in _INTERRUPTS}
    try:
        yield folder
    finally:
        # A second Ctrl-C must not leave a thousand processes behind.
        for number in _INTERRUPTS:
            signal.signal(number, signal.SIG_IGN)
        cluster = LocalCluster(folder)
        if cluster.layout.blueprint.exists():
            cluster.down()
        if not keep:
            remove_tree(folder)
        for number, handler in handlers.items():
            signal.signal(number, handler)
