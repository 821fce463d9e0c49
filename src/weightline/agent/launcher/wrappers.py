"""The mount namespaces of a running server. A wrapper may have made one that does not follow its keeper's."""

import os

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator


def one_process_in_each(proc: str) -> "Iterator[str]":
    """Its folder under `proc`, which is the server's own. The keeper is left out."""
    seen = set()
    for folder in (f"{proc}/{name}" for name in os.listdir(proc) if name.isdigit() and name != "1"):
        try:
            namespace = os.readlink(f"{folder}/ns/mnt")
        except (FileNotFoundError, ProcessLookupError, PermissionError):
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
