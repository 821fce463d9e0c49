"""The host's processes."""

from collections.abc import Iterator

import psutil


def all_processes(*attributes: str) -> Iterator[psutil.Process]:
    """psutil remembers each process by its id, which a busy host gives to another within minutes."""
    psutil.process_iter.cache_clear()
    return psutil.process_iter(attributes)
