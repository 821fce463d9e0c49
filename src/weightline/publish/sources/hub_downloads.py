"""The traces that Hugging Face's downloader leaves while it fills a folder, or when it is interrupted.

It keeps them apart from the files: under `.cache/huggingface` with `--local-dir`, and otherwise beside the
cache's `snapshots`. A file gets its own name only when it is whole.
"""

import base64
import hashlib
import posixpath
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from weightline.publish.formats import WEIGHTS, is_weights

NOTE = re.compile(r"(^|/)(\.cache/huggingface|models--[^/]+)/(download/.+\.metadata|trees/[^/]+\.json)$")
"""The hub's downloader says in these what it has fetched, and what there is."""
_UNFINISHED = "shows that a download from the hub is unfinished"
_IF_UNWANTED = " (exclude it if it is not wanted)"
_MISSING = "is missing, since its download from the hub has not finished" + _IF_UNWANTED
_NOT_DOWNLOADED = "is in the hub's repository, but no weights of its kind were downloaded" + _IF_UNWANTED
_STOPPED = "has no weights, and a lock in the cache's .locks shows that a download from the hub was stopped"
_USUAL_WEIGHTS = ("pytorch_model.bin", *(f"model{suffix}" for suffix in WEIGHTS if suffix.startswith(".")))
_TOKENIZER = re.compile(
    r"(token|vocab|merges|spiece|sentencepiece|chat_template|processor|generation_config)[^/]*$"
)
"""A download of a whole repository begins with other files."""
_SIZE = re.compile(r"\b(tiny|base|small|medium|large)\b.*")
_LEAST_SHARE = 1 / 20
"""Of the largest weights. The smallest quantisation is more, and a pooling layer is less."""


class _Listed(msgspec.Struct):
    size: int = 0
    blob_id: str | None = None
    lfs_sha256: str | None = None

    @property
    def etags(self) -> set[str]:
        return set(filter(None, (self.blob_id, self.lfs_sha256)))


class _Tree(msgspec.Struct):
    files: dict[str, _Listed]


class _Finished(NamedTuple):
    """A file's last finished download."""

    at: float
    commit: str
    etag: str


def unfinished(
    root: Path, listed: Collection[str], wants: Callable[[str], bool], noted: Collection[str] = ()
) -> Iterator[tuple[str, str]]:
    """Paths and what they show, for the downloads that fill `root`, a folder in it, or one that holds it.

    `noted` are folders in it that have the downloader's notes, though perhaps no file yet.
    """
    inner = {root / above for path in listed for above in Path(path).parents[:-1]}

    def is_wanted(path: Path) -> bool:
        return path.is_relative_to(root) and wants(str(path.relative_to(root)))

    for folder in sorted({root / path for path in noted} - {root, *inner}):
        with suppress(OSError):
            yield from _in_local_folder(folder, folder / ".cache/huggingface/download", root, is_wanted)
    weights = {root / path for path in listed if _is_weights(path) and wants(path)}
    for folder in (root, *sorted(inner), *root.parents):
        # Other users' folders above this one may be unreadable.
        with suppress(OSError):
            if (notes := folder / ".cache/huggingface").is_dir():
                yield from _in_local_folder(folder, notes / "download", root, is_wanted)
                yield from _of_other_commits(folder, notes, is_wanted)
                for tree in _trees(notes)[-1:]:
                    listing = _listing(tree)
                    if not _has_own_weights(folder, listing, _downloads(notes), weights):
                        yield from _without_weights(folder, listing, is_wanted)
            elif folder.parent.name == "snapshots" and folder.parent.parent.name.startswith("models--"):
                yield from _in_snapshot(folder, folder.parent.parent, is_wanted)


def _in_snapshot(folder: Path, model: Path, is_wanted: Callable[[Path], bool]) -> Iterator[tuple[str, str]]:
    listing = _listing(model / f"trees/{folder.name}.json")
    lacking = {
        path: listed.etags
        for path, listed in sorted(listing.items())
        if is_wanted(folder / path) and not (folder / path).exists()
    }
    # All snapshots share the blobs. Older downloaders keep no listing, by which to tell whose a part is.
    for partial in model.glob("blobs/*.incomplete"):
        if partial.with_name(etag := _field(partial, 0)).exists():
            continue
        if not listing:
            yield str(partial), _UNFINISHED
        for path in (path for path, etags in lacking.items() if etag in etags):
            yield str(folder / path), _UNFINISHED + _IF_UNWANTED
    # A download that fails deletes its part, but leaves its lock.
    begun = {lock.stem for lock in (model.parent / ".locks" / model.name).glob("*.lock")}
    begun -= (blobs := {blob.name for blob in model.glob("blobs/*")})
    for path, etags in lacking.items():
        if etags & begun:
            yield str(folder / path), _MISSING
    yield from _without_weights(folder, listing, is_wanted)
    if begun and not listing:
        files = [file for file in folder.rglob("*") if not file.is_dir()]
        # Where links cannot be made, each blob is moved into the snapshot, and leaves its lock too.
        if blobs or len(begun) > len(files):
            yield from _stopped_before_weights(folder, files, is_wanted)


def _stopped_before_weights(
    folder: Path, files: list[Path], is_wanted: Callable[[Path], bool]
) -> Iterator[tuple[str, str]]:
    """Downloads of single files keep no listing, so a lock does not tell which file or commit it is of.

    It counts where a model, or a pipeline's part, has no weights, and the patterns would take some.
    """
    weights = [f for f in files if is_weights(f.name)]
    configured = {file.parent for file in files if file.name == "config.json"}
    # A model's own subfolders, such as a pooling layer's, may have settings alone.
    is_one_model = weights and folder in configured and not (folder / "model_index.json").exists()
    for part in sorted({folder} if is_one_model else {folder, *configured}):
        wanted = any(is_wanted(part / name) for name in _USUAL_WEIGHTS)
        if wanted and not any(file.is_relative_to(part) for file in weights):
            yield str(part), _STOPPED


def _downloads(notes: Path) -> dict[str, _Finished]:
    return {
        str(name.relative_to(notes / "download")): last
        for name in (note.with_suffix("") for note in (notes / "download").rglob("*.metadata"))
        if (last := _last_download(name))
    }


def _trees(notes: Path) -> list[Path]:
    """Oldest first. Where their dates do not tell, the downloads of their commits do."""
    used_at = {last.commit: last.at for last in sorted(_downloads(notes).values())}
    trees = notes.glob("trees/*.json")
    return sorted(trees, key=lambda tree: (tree.stat().st_mtime, used_at.get(tree.stem, 0.0), tree))


def _of_other_commits(
    folder: Path, notes: Path, is_wanted: Callable[[Path], bool]
) -> Iterator[tuple[str, str]]:
    """An update leaves files of the old commit if it fails, or if the new commit has dropped them."""
    if not (finished := _downloads(notes)):
        return
    commit = max(finished.values()).commit
    listing = _listing(notes / f"trees/{commit}.json")
    # A download of one file keeps no listing, but an earlier one shows if that file is still the same.
    for earlier in () if listing else map(_listing, notes.glob("trees/*.json")):
        changed = [
            path for path, last in finished.items() if last.etag not in earlier.get(path, _Listed()).etags
        ]
        if all(path.endswith(".md") or not is_wanted(folder / path) for path in changed):
            return
    for path, last in sorted(finished.items()):
        # Older downloaders keep no listing, by which to tell that a file has not changed.
        differs = last.etag not in listing.get(path, _Listed()).etags if listing else _is_weights(path)
        if last.commit != commit and differs and is_wanted(file := folder / path) and file.exists():
            yield str(file), f"is of the commit {last.commit[:7]}, and other files are of {commit[:7]}"


def _in_local_folder(
    folder: Path, notes: Path, root: Path, is_wanted: Callable[[Path], bool]
) -> Iterator[tuple[str, str]]:
    """A file has `NAME.lock` from the first, `HASH.ETAG*.incomplete` meanwhile, and then `NAME.metadata`."""
    names = {note.with_suffix("") for kind in ("lock", "metadata") for note in notes.rglob(f"*.{kind}")}
    by_hash = {(name.parent, _short_hash(f"{name.name}.metadata")): name for name in names}
    for partial in sorted(notes.rglob("*.incomplete")):
        if (name := by_hash.get((partial.parent, _field(partial, 0)))) is None:
            if (folder / partial.parent.relative_to(notes)).is_relative_to(root):
                yield str(partial), _UNFINISHED
        elif is_wanted(file := folder / name.relative_to(notes)) and not _is_superseded(partial, name):
            advice = _IF_UNWANTED
            if file.exists():
                advice = f" (if it was downloaded in full since, delete {partial.relative_to(folder)})"
            yield (
                str(file),
                f"is still being downloaded from the hub, or its download was interrupted{advice}",
            )
    for name in sorted(names):
        if is_wanted(file := folder / name.relative_to(notes)) and not (
            file.exists() or _last_download(name)
        ):
            yield str(file), _MISSING


def _has_own_weights(
    folder: Path, listing: dict[str, _Listed], finished: dict[str, _Finished], weights: set[Path]
) -> bool:
    """Whether the source has weights that are not the hub's, and the hub's are absent by choice.

    They are if only a tokenizer was fetched, or if they had arrived once, as before a resharding.
    """
    if not (own := weights - {folder / path for path in listing}):
        return False
    if finished and all(map(_TOKENIZER.search, finished)):
        return True
    arrived = {path for path, last in finished.items() if last.etag in listing.get(path, _Listed()).etags}
    replaced = any(file.is_relative_to(folder) for file in own)
    return replaced and not any(_without_weights(folder, listing, lambda _: True, arrived))


def _without_weights(
    folder: Path,
    listing: dict[str, _Listed],
    is_wanted: Callable[[Path], bool],
    arrived: Collection[str] = (),
) -> Iterator[tuple[str, str]]:
    """Which files were asked for is not recorded. But a model needs weights of some kind."""
    if wanted := [path for path in sorted(listing) if _is_weights(path) and is_wanted(folder / path)]:
        largest = max(wanted, key=lambda path: listing[path].size)
        fetched = [
            path for path in listing if is_weights(path) and (path in arrived or (folder / path).exists())
        ]
        is_enough = (
            fetched and sum(listing[path].size for path in fetched) >= _LEAST_SHARE * listing[largest].size
        )
        if not is_enough and _series(largest) not in map(_series, fetched):
            yield str(folder / largest), _NOT_DOWNLOADED


def _series(path: str) -> tuple[str, str, str]:
    """What the sizes of one model have in common, such as ggml-base.bin and ggml-large.bin."""
    folder, name = posixpath.split(path)
    return folder, _SIZE.sub("", name), posixpath.splitext(name)[1]


def _is_weights(path: str) -> bool:
    return path.endswith(WEIGHTS) and is_weights(path)


def _listing(tree: Path) -> dict[str, _Listed]:
    with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(tree.read_bytes(), type=_Tree).files
    return {}


def _last_download(name: Path) -> _Finished | None:
    with suppress(OSError, ValueError):
        commit, etag, at = name.with_name(f"{name.name}.metadata").read_text().split()
        return _Finished(float(at), commit, etag)
    return None


def _is_superseded(partial: Path, name: Path) -> bool:
    """A download that is killed leaves its part, even if a later one succeeds."""
    last, note = _last_download(name), name.with_name(f"{name.name}.metadata")
    with suppress(OSError):
        if last and (last.etag == _field(partial, 1) or partial.stat().st_mtime < note.stat().st_mtime):
            return True
    return False


def _field(partial: Path, number: int) -> str:
    return partial.name.split(".")[number]


def _short_hash(name: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha1(name.encode(errors="replace")).digest()).decode()
