"""A manifest's memory is given back with its version's record, as at a purge."""

import gc
import tracemalloc

import pytest

from weightline.records.manifests import FileEntry, Manifest
from weightline.records.versions import Version

FILES = tuple(FileEntry(f"shard-{n}", 1000, f"{n:064x}", 2**20, f"{n:064x}") for n in range(2000))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cache of manifests outlives their records")
def test_a_version_whose_record_is_dropped_keeps_at_most_2500_bytes():
    def save_read_and_drop(name: str) -> int:
        return len(Version(name, Manifest(1, name, FILES), 1, 0.0).manifest.files)

    save_read_and_drop("purged:first")
    tracemalloc.start()
    try:
        for number in range(10):
            save_read_and_drop(f"purged:{number}")
        gc.collect()
        kept = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert kept <= 10 * 2500
