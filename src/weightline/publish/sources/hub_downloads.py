"""The traces that Hugging Face's downloader leaves while it fills a folder, or when it is interrupted.

It keeps them apart from the files: under `.cache/huggingface` with `--local-dir`, and otherwise beside the
cache's `snapshots`. A file gets its own name only when it is whole.
"""

import base64
import hashlib
import posixpath
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from weightline.publish.formats import WEIGHTS

_UNFINISHED = "shows that a download from the hub is unfinished"


class _Tree(msgspec.Struct):
    files: dict[str, msgspec.Raw]


def unfinished(
    root: Path, listed: Collection[str], wants: Callable[[str], bool]
) -> Iterator[tuple[str, str]]:
    """Paths and what they show, for the downloads that fill `root`, a folder in it, or one that holds it."""
    inner = {root / above for path in listed for above in Path(path).parents[:-1]}

    def is_wanted(path: Path) -> bool:
        return path.is_relative_to(root) and wants(str(path.relative_to(root)))

    for folder in (root, *sorted(inner), *root.parents):
        # Other users' folders above this one may be unreadable.
        with suppress(OSError):
            trees: list[Path] = []
            if (notes := folder / ".cache/huggingface").is_dir():
                yield from _in_local_folder(folder, notes / "download", root, is_wanted)
                trees = sorted(notes.glob("trees/*.json"), key=lambda tree: tree.stat().st_mtime)[-1:]
            elif folder.parent.name == "snapshots" and (model := folder.parent.parent).name.startswith(
                "models--"
            ):
                partial = model.glob("blobs/*.incomplete")
                yield from ((str(p), _UNFINISHED) for p in partial if not p.with_name(_field(p, 0)).exists())
                trees = list(model.glob(f"trees/{folder.name}.json"))
            for tree in trees:
                yield from _without_weights(folder, tree, is_wanted)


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
        elif is_wanted(file := folder / name.relative_to(notes)) and _field(partial, 1) != _etag_of(name):
            yield str(file), "is still being downloaded from the hub, or its download was interrupted"
    for name in sorted(names):
        if is_wanted(file := folder / name.relative_to(notes)) and not (file.exists() or _etag_of(name)):
            yield str(file), "is missing, since its download from the hub has not finished"


def _without_weights(
    folder: Path, tree: Path, is_wanted: Callable[[Path], bool]
) -> Iterator[tuple[str, str]]:
    """Which files were asked for is not recorded. But a model, or a pipeline's part, needs some weights."""
    try:
        paths = msgspec.json.decode(tree.read_bytes(), type=_Tree).files
    except (msgspec.DecodeError, UnicodeDecodeError):
        return
    weights = [path for path in sorted(paths) if path.endswith(WEIGHTS)]
    groups = [weights]
    if (folder / "model_index.json").exists():
        parts = {posixpath.dirname(path) for path in weights} - {""}
        configured = (part for part in sorted(parts) if (folder / part / "config.json").exists())
        groups += [[path for path in weights if posixpath.dirname(path) == part] for part in configured]
    for group in groups:
        wanted = [folder / path for path in group if is_wanted(folder / path)]
        if wanted and not any((folder / path).exists() for path in group):
            yield (
                str(wanted[0]),
                "is in the hub's repository but has not been downloaded, nor have other weights",
            )


def _etag_of(name: Path) -> str | None:
    """Of the last download that was finished. A killed one leaves its part, even if a later one succeeds."""
    with suppress(OSError, ValueError, IndexError):
        return name.with_name(f"{name.name}.metadata").read_text().split()[1]
    return None


def _field(partial: Path, number: int) -> str:
    return partial.name.split(".")[number]


def _short_hash(name: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha1(name.encode(errors="replace")).digest()).decode()
