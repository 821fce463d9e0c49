"""A local cluster that is gone afterwards, however its user ends.

Run as a program, this is the janitor of one folder: a process that outlives even a SIGKILL of the user.
"""

import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree
from weightline.lab.interrupts import interrupts_heeded, interrupts_ignored
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes

_MEMORY_DISK = Path("/dev/shm")


def roomy_folder(need_bytes: int, say: Callable[[str], None]) -> Path:
    """Where to put a local cluster.

    It prefers memory, since one disk shared by every machine would be the bottleneck of any burst.
    """
    room = 0
    if _MEMORY_DISK.is_dir():
        room = int(0.8 * min(shutil.disk_usage(_MEMORY_DISK).free, psutil.virtual_memory().available))
    if need_bytes < room:
        return _MEMORY_DISK
    folder = Path(tempfile.gettempdir())
    say(
        f"warning: this needs {format_bytes(need_bytes)} and {_MEMORY_DISK} can spare {format_bytes(room)}, "
        f"so all machines share the disk of {folder}, and the times may be that disk's"
    )
    return folder


@contextmanager
def scratch_folder(parent: Path, keep: bool = False) -> Iterator[Path]:
    """A new folder. Any cluster brought up in it is stopped at the end. Call it on the main thread."""
    try:
        parent.mkdir(parents=True, exist_ok=True)
        folder = Path(tempfile.mkdtemp(prefix="weightline-", dir=parent))
    except OSError as error:
        raise WeightlineError(Code.BAD_REQUEST, f"cannot work in {parent}: {error.strerror}") from None
    folder.chmod(0o755)
    janitor = subprocess.Popen(
        [sys.executable, "-m", __name__, folder.absolute(), "keep" if keep else "remove"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        cwd="/",
        start_new_session=True,
    )
    # Even after a second Ctrl-C, the next run must find the machine clear.
    with interrupts_ignored():
        try:
            with interrupts_heeded():
                yield folder
        finally:
            # The janitor is told by a byte and not by a close, since a forked child may hold the pipe open.
            janitor.communicate(b".")
            if janitor.returncode:
                _clean_up(folder, keep)


def _clean_up(folder: Path, keep: bool) -> None:
    cluster = LocalCluster(folder)
    if cluster.layout.blueprint.exists():
        cluster.down()
    if not keep:
        remove_tree(folder)


if __name__ == "__main__":
    sys.stdin.buffer.read(1)
    _clean_up(Path(sys.argv[1]), sys.argv[2] == "keep")
