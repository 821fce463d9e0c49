"""The hidden names under which tools keep a file until it is whole."""

import posixpath
import re
from collections.abc import Collection, Iterator

from weightline.publish.completeness import IF_LEFT_OVER
from weightline.publish.formats import is_named_like_a_model
from weightline.publish.selection import Selection

_HIDDEN_PART = re.compile(
    r"\.azDownload-[\da-f-]{36}-(.+)|\.(.+)\.(?!(?i:sha\d{3}|md5sum|blake3|backup))([A-Za-z\d]{6})"
)
"""How AzCopy and rsync call a file until it is whole."""
_NAMELESS_PART = re.compile(r"\.tmp[A-Za-z\d]{6}")
"""How the safetensors library does."""
FOLDER_OF_PARTS = re.compile(r"(|.*?/)(\._____temp|\.([\w-]*[-_])?partial([-_][\w-]*)?|\.parts?|\.~tmp~)/")
"""Where ModelScope keeps parts, and rsync with a usual `--partial-dir` or with `--delay-updates`."""


def hidden_parts(paths: Collection[str], selection: Selection) -> Iterator[tuple[str, str]]:
    """A part counts even if its file is there, since no date shows which checkpoint that is of."""
    wholes = {}
    for path in paths:
        if (found := FOLDER_OF_PARTS.match(path)) and (inner := path[found.end() :]):
            wholes[path] = found[1] + inner
        folder, name = posixpath.split(path)
        if not name.startswith(".") or selection.dismisses(path):
            continue
        if found := _HIDDEN_PART.fullmatch(name):
            # Six small letters are more likely a word, as in .env.sample.
            if found[1] or is_named_like_a_model(found[2]) or re.search("[A-Z]", found[3][1:]):
                wholes[path] = posixpath.join(folder, found[1] or found[2])
        elif _NAMELESS_PART.fullmatch(name) and any(
            posixpath.dirname(other) == folder and selection.wants(other)
            for other in (posixpath.join(folder, "model.safetensors"), *paths)
        ):
            yield path, f"shows that a save is unfinished{IF_LEFT_OVER}"
    for part, whole in sorted(wholes.items()):
        if selection.wants(whole) and not selection.dismisses(part):
            yield part, f"shows that a download is unfinished{IF_LEFT_OVER}"
