"""A system that has run out of threads."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def no_new_threads() -> Iterator[None]:
    """No address space holds such a stack, so the start really fails."""
    usual = threading.stack_size(1 << 60)
    try:
        yield
    finally:
        threading.stack_size(usual)


def thread_count(name: str) -> int:
    return sum(thread.name == name for thread in threading.enumerate())
