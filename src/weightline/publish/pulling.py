"""Downloads a version into a user's folder, which gets no file until all of them are verified.

Until then they lie in a hidden folder under their SHA-256s, where no loader takes them for a model and where
the next pull finds them, even that of another version.
"""

import asyncio
import fcntl
import hashlib
import logging
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path

from weightline.common.files import sync
from weightline.origin.download import download, manifest_of
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.publish.upload import PublishProgress
from weightline.records.manifests import FileEntry, Manifest, check_folders
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

UNFINISHED = ".weightline-pull"

log = logging.getLogger(__name__)


async def pull(
    stores: Stores,
    version: str,
    digest: str,
    folder: Path,
    on_progress: Callable[[PublishProgress], None] | None,
) -> None:
    manifest, done = await manifest_of(stores, version, digest), 0
    check_folders(paths := [file.path for file in manifest.files], manifest.folders)
    own = {path.partition("/")[0] for path in (*paths, *manifest.folders)}
    mark = next(name for name in (UNFINISHED + "_" * more for more in count()) if name not in own)

    def on_bytes(file: FileEntry, more: int) -> None:
        nonlocal done
        done += more
        if on_progress:
            on_progress(PublishProgress(done, total, file.path))

    try:
        await asyncio.to_thread(_refuse_obstacles, manifest, folder)
        present = await in_parallel(lambda file: asyncio.to_thread(_has, folder, file), manifest.files, 8)
        lacking = [file for file, has in zip(manifest.files, present, strict=True) if not has]
        # A folder that exists may be a mount point or a shell's working directory, so it is never replaced.
        inside, beside = folder / mark, folder.parent / f".{folder.name}{mark}"
        hidden = inside if folder.exists() else beside
        begun = [each for each in (beside, inside) if each.exists()]
        if not (lacking or begun) and all((folder / each).is_dir() for each in manifest.folders):
            return
        targets = {hidden / file.sha256: file for file in lacking}
        total = sum(file.bytes for file in targets.values())
        with ExitStack() as locks:
            for each in dict.fromkeys([*begun, hidden]):
                locks.enter_context(_locked(each, folder))
            for each in begun:
                await asyncio.to_thread(_take_over, each, hidden, lacking)
            await download(stores, targets, on_bytes)
            await in_parallel(lambda target: asyncio.to_thread(sync, target), targets)
            _put_in_place(manifest, lacking, hidden, folder)
            shutil.rmtree(hidden)
    except OSError as error:
        raise WeightlineError(Code.DISK_ERROR, f"cannot pull into {folder}: {error}") from None
    if others := sorted({*os.listdir(folder)} - own):
        log.warning(
            "%s also has files that are no part of %s, such as %s.", folder, version, shown(others[0])
        )


@contextmanager
def _locked(hidden: Path, folder: Path) -> Iterator[None]:
    hidden.mkdir(parents=True, exist_ok=True)
    with open(hidden / "lock", "ab") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise WeightlineError(Code.CONFLICT, f"another pull is writing to {folder}") from None
        yield


def _take_over(earlier: Path, hidden: Path, lacking: list[FileEntry]) -> None:
    """Keeps what an earlier pull had downloaded, wherever it stopped. The download checks it all again."""
    for file in lacking:
        for left in (earlier / file.sha256, earlier / "tree" / file.path):
            if left.is_file() and not (hidden / file.sha256).exists():
                shutil.move(left, hidden / file.sha256)
    if earlier != hidden:
        shutil.rmtree(earlier)


def _folders_of(manifest: Manifest) -> list[Path]:
    """Each comes before those that it holds."""
    paths = (*(Path(file.path).parent for file in manifest.files), *map(Path, manifest.folders))
    return sorted({each for path in {*paths} for each in (path, *path.parents)})


def _refuse_obstacles(manifest: Manifest, folder: Path) -> None:
    for path in (folder / each for each in _folders_of(manifest)):
        if os.path.lexists(path) and not path.is_dir():
            raise _in_the_way(path, "is no folder")


def _has(folder: Path, file: FileEntry) -> bool:
    """Raises WeightlineError if something else has the file's name."""
    if not os.path.lexists(path := folder / file.path):
        return False
    if path.is_file() and path.stat().st_size == file.bytes:
        with path.open("rb") as opened:
            if hashlib.file_digest(opened, "sha256").hexdigest() == file.sha256:
                return True
    raise _in_the_way(path, "is not this version's file")


def _put_in_place(manifest: Manifest, lacking: list[FileEntry], hidden: Path, folder: Path) -> None:
    """A new folder appears in one step. In any other the small files, where loaders begin, come last."""
    shutil.rmtree(tree := hidden / "tree", ignore_errors=True)
    folders, sources = _folders_of(manifest), dict[str, Path]()
    for each in folders:
        (tree / each).mkdir()
    for file in lacking:
        if (source := sources.setdefault(file.sha256, path := tree / file.path)) == path:
            (hidden / file.sha256).rename(path)
        else:
            sync(shutil.copyfile(source, path))
    if not folder.exists():
        for each in folders:
            sync(tree / each)
        tree.rename(folder)
        return sync(folder.parent)
    for each in folders:
        (folder / each).mkdir(exist_ok=True)
    for file in sorted(lacking, key=lambda file: -file.bytes):
        if not _has(folder, file):  # The download may have taken hours.
            (tree / file.path).rename(folder / file.path)
    for each in folders:
        sync(folder / each)
    return None


def _in_the_way(path: Path, problem: str) -> WeightlineError:
    message = f"{path} {problem}, and `pull` replaces nothing; remove it, or pull into another folder"
    return WeightlineError(Code.CONFLICT, message)
