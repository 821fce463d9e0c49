"""One reader for each way of laying a model out in files.

A reader gives a verdict on each model that it recognises: the files that it claims, and what is wrong, if
anything. It gives none on files that are not its own. To add a layout, write its reader and list it here.
"""

import posixpath
import re
from collections.abc import Sequence

from msgspec.structs import replace

from weightline.publish.formats import is_weights
from weightline.publish.layouts import (
    distributed,
    exports,
    headers,
    indexes,
    orbax,
    pretrained,
    series,
    tensorrt,
    vllm,
)
from weightline.publish.layouts.base import Listing, Verdict

STATEMENTS = (*pretrained.SETTINGS, "_CHECKPOINT_METADATA", "_METADATA")
"""The files, besides indexes and headers, in which layouts say what they consist of."""
_BY_METADATA = (
    indexes.read,
    indexes.read_keras,
    distributed.read,
    headers.read_split_gguf,
    headers.read_external_data,
    tensorrt.read,
    orbax.read,
    exports.read_modules,
    exports.read_mlc,
    exports.read_pairs,
    pretrained.read_damaged_settings,
    pretrained.read_texts,
    pretrained.read_adapters,
    pretrained.read_models,
    pretrained.read_pipelines,
)
_BY_NAMES = (vllm.read, series.read_counted, series.read_numbered)
"""These layouts have no other metadata. They come last, since a file's content outranks its name."""
_LEAST_BESIDE, _LEAST_BELOW = 1 / 8, 1 / 4
"""The share of a model's size that another form of it has. A head, an adapter or an encoder has less."""
_CHECKPOINT = re.compile(r"(^|/)(checkpoint|ckpt|(global_)?step|epoch|iter)[-_=]?\d+[^/]*/")
"""A trainer's folder for a save on the way."""


def states_a_layout(path: str) -> bool:
    is_named = posixpath.basename(path) in STATEMENTS or pretrained.VOCABULARY.search(path)
    return bool(is_named) or indexes.is_index(path)


def read_layouts(listing: Listing) -> list[Verdict]:
    verdicts: list[Verdict] = []
    for read in (*_BY_METADATA, *_BY_NAMES):
        found = list(read(listing))
        verdicts += found
        listing.claimed.update(*(verdict.files for verdict in found))
        if read in _BY_METADATA:
            listing.stated = set(listing.claimed)
    return [
        replace(verdict, findings=(), ranks=(), note="describes absent weights, and others are here instead")
        if verdict.absent_bytes is not None and _is_replaced(verdict, verdicts, listing)
        else verdict
        for verdict in verdicts
    ]


def _is_replaced(absent: Verdict, verdicts: Sequence[Verdict], listing: Listing) -> bool:
    """Conversions and partial downloads keep the description of weights that they have left behind."""
    folder = posixpath.dirname(absent.path)
    sizes = {path: listing.sizes[path] for path in _of_other_forms(absent.path, listing)}
    beside = {path: size for path, size in sizes.items() if posixpath.dirname(path) == folder}
    if not absent.absent_bytes:
        models = (other for other in verdicts if not (other.findings or other.layout in pretrained.ADAPTERS))
        return any(not beside.keys().isdisjoint(other.files) for other in models)
    enough = absent.absent_bytes
    return sum(beside.values()) >= _LEAST_BESIDE * enough or sum(sizes.values()) >= _LEAST_BELOW * enough


def _of_other_forms(description: str, listing: Listing) -> list[str]:
    """The weights at or below a description, but for checkpoints and other saves of the same model."""
    folder, name = posixpath.split(description)
    below, text = listing.under(folder), listing.texts.get(description)
    twins = tuple(
        path.removesuffix(name)
        for path in below
        if path != description and path.endswith(f"/{name}") and listing.texts.get(path) == text
    )
    return [
        path
        for path in below
        if is_weights(path) and not path.startswith(twins) and not _CHECKPOINT.search(path[len(folder) :])
    ]
