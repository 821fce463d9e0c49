"""What a copy or a save leaves if it is stopped: a file under a name that is not yet its own.

Programs that copy have no end, so a file counts if its name extends that of weights, whoever wrote it.
"""

import posixpath
import re
from collections import defaultdict
from collections.abc import Collection, Iterator

from weightline.publish.formats import is_named_like_a_model
from weightline.publish.layouts.base import IF_LEFT_OVER, Finding, Listing
from weightline.publish.pieces import series_from

_TYPE = re.compile(
    r"(?!(?:te?mp|part|st|(?:xl)?td|dl|down)$)[a-z]{1,4}|[A-Z][A-Za-z]{0,3}(?<!TMP)|[a-z]+(txt|sum|sig)"
    r"|index|config|jsonl|pickle|cache|manifest|signature"
)
"""An ending that says what a file is, as in model.onnx.json. A temporary one is longer, or random."""
_VARIANT = re.compile(
    r"\d+|(?!te?mp|part)[a-z]{1,5}\d{1,3}(sum)?(?<!aria2)|(part)?[-_]?\d+[-_]?of[-_]?\d+|I?Q\d\w*"
    r"|backup|metadata|imatrix|original|latest|final|weights|params|sigstore|license"
)
"""A date, a piece, a checksum, a precision, or a copy that somebody keeps."""
_ANY_PART = re.compile(
    r"(.+?)(?:_?\.(?:aria2|(?:cr|fdm|op)download|gstmp|incomplete|filepart|lftp-pget-status|!qB|!ut|bc!)"
    r"|\.(?=[a-z]*\d)[a-z\d]{5,8}\.partial)"
    r"|\.azDownload-[\da-f-]{36}-(.+)|\.(.+)\.(?=.+[A-Z])[A-Za-z\d]{6}"
    r"|(sha256-[\da-f]{64})-partial(?:-\d+)?"
    r"|(.+\.(?:safetensors|gguf|bin|pth?|ckpt|onnx))(?:\d{9,10}|[a-z\d_]{8}\.part)"
)
"""No file is called so on purpose, so these count for any file.

Those without an ending of their own are AzCopy's, rsync's, Ollama's, s5cmd's and gdown's.
"""
_NAMELESS = re.compile(r"\.tmp[A-Za-z\d]{6}|\.goutputstream-[A-Z\d]{6}")
"""The safetensors library's, and GNOME's."""
_BUNDLE = re.compile(r"(.+?)\.(?:download|cyberducksegment)/.+")
"""Safari and Cyberduck keep a file's parts in a folder that is named after it."""
FOLDER_OF_PARTS = re.compile(r"(|.*?/)(\._____temp|\.([\w-]*[-_])?partial([-_][\w-]*)?|\.parts?|\.~tmp~)/")
"""Where ModelScope keeps parts, and rsync with a usual `--partial-dir` or with `--delay-updates`."""


def find_leftovers(paths: Collection[str], listing: Listing) -> Iterator[Finding]:
    """`paths` include the hidden ones. A part counts even beside its file, which may be the older one."""
    selection = listing.selection
    parts_of: defaultdict[str, set[str]] = defaultdict(set)
    for path in sorted(paths):
        folder, name = posixpath.split(path)
        if whole := path not in listing.stated and _whole_of(path):
            parts_of[whole].add(path)
        elif _NAMELESS.fullmatch(name) and not selection.dismisses(path):
            is_wanted = selection.wants(posixpath.join(folder, "model.safetensors"))
            if is_wanted or any(posixpath.dirname(other) == folder for other in listing.under(folder)):
                yield Finding(path, f"shows that a save is unfinished{IF_LEFT_OVER}")
    for whole, parts in parts_of.items():
        pieces = {piece for part in parts for series in series_from(part, parts) for piece in series}
        for part in sorted(parts - pieces.intersection(listing.sizes)):
            is_there = whole in listing.sizes
            # These give the file its name and its full size at once, and keep their progress beside it.
            is_taken = part in listing.sizes or (is_there and part.endswith((".aria2", ".lftp-pget-status")))
            if is_taken or selection.awaits(part, whole, is_there or bool(selection.hidden_at(part))):
                yield Finding(part, f"shows that a download is unfinished{IF_LEFT_OVER}")


def _whole_of(path: str) -> str | None:
    """The file that this one was to become."""
    if found := FOLDER_OF_PARTS.match(path):
        return found[1] + inner if (inner := path[found.end() :]) else None
    if (found := _BUNDLE.fullmatch(path)) and is_named_like_a_model(found[1]):
        return found[1]
    folder, name = posixpath.split(path)
    if found := _ANY_PART.fullmatch(name):
        return posixpath.join(folder, found[found.lastindex or 0])
    words = name.removeprefix(".").split(".")
    if is_named_like_a_model(name) or _TYPE.fullmatch(words[-1]):
        return None
    for end in range(len(words) - 1, 1, -1):
        if is_named_like_a_model(stem := ".".join(words[:end]).rstrip("_")):
            is_meant = all(_TYPE.fullmatch(word) or _VARIANT.fullmatch(word) for word in words[end:])
            return None if is_meant else posixpath.join(folder, stem)
    return None
