"""Writing small private files, such as keys and tokens, and making writes last."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def write_secret(path: Path, content: bytes, *, durable: bool = False) -> None:
    """Replaces the file whole, since a running node may be reading it. Only its owner can."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    try:
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(content)
            if durable:
                file.flush()
                os.fsync(file.fileno())
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise
    if durable:
        sync(path.parent)


@contextmanager
def unless_moved() -> Iterator[None]:
    """Passes over the error of a path whose folder has been renamed, or swapped with a link to it."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ELOOP):
            raise


def full_path(given: str | os.PathLike[str]) -> str:
    """A typed path, from the root. Links stay, except that `..` leads up from a link's target."""
    parts = Path(os.path.expanduser(given)).absolute().parts
    resolved = max((place + 1 for place, part in enumerate(parts) if part == ".."), default=1)
    return os.path.join(os.path.realpath(Path(*parts[:resolved])), *parts[resolved:])


def sync(path: Path | str) -> None:
    """Makes a file's bytes, or the names in a folder, survive a loss of power."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
