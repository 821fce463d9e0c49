"""PyTorch's distributed checkpoints. It writes their metadata last, and can load nothing without that."""

from collections.abc import Iterator
from posixpath import basename

from weightline.publish.formats.distributed import METADATA, metadata_for
from weightline.publish.layouts.base import Listing, Verdict, beside
from weightline.publish.layouts.indexes import of_shards

_LAYOUT = "PyTorch distributed checkpoint"


def read(listing: Listing) -> Iterator[Verdict]:
    named: set[str] = set()
    for path, header in listing.headers.items():
        if METADATA.search(path) and header.needs:
            named.update(shards := [beside(path, name) for name in header.needs])
            yield of_shards(_LAYOUT, path, shards, listing, [], sum(header.needs.values()))
    for path in listing.under(""):
        names = [beside(path, name) for name in metadata_for(basename(path))]
        if names and path not in named and not any(map(listing.sizes.get, names)):
            name = next((n for n in names if n in listing.sizes or n in listing.left_out), names[0])
            yield Verdict(_LAYOUT, path, (path,), (listing.lack(path, "cannot be loaded without", name),))
