"""The mount namespaces of a running server. A wrapper may have made one that does not follow its keeper's."""

import _thread
import os

from weightline.agent.launcher import mounting

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator

_GONE = FileNotFoundError, ProcessLookupError


def one_process_in_each(proc: str) -> "Iterator[str]":
    """Its folder under `proc`, which is the server's own. The keeper is left out."""
    seen = set()
    for folder in (f"{proc}/{name}" for name in os.listdir(proc) if name.isdigit() and name != "1"):
        try:
            namespace = os.readlink(f"{folder}/ns/mnt")
        except (*_GONE, PermissionError):
            namespace = folder
        if namespace not in seen:
            seen.add(namespace)
            yield folder


def mount_table_of(process: str) -> bytes:
    try:
        with open(f"{process}/mountinfo", "rb") as file:
            return file.read()
    except OSError:
        return b""  # It has ended.


def run_beside(process: str, action: "Callable[[str], None]", path: str) -> None:
    """Runs it among that process's mounts, on a thread that never comes back to ours. Raises OSError."""
    errors, done = [], _thread.allocate_lock()

    def run() -> None:
        try:
            mounting.enter_mounts(f"{process}/ns/mnt")
            action(path)
        except _GONE:
            return
        except OSError as error:
            errors.append(error)
        finally:
            done.release()

    done.acquire()
    _thread.start_new_thread(run, ())
    done.acquire()
    if errors:
        raise errors[0]
