"""A version keeps its manifest packed, and nothing that is stored or shown can tell."""

import gc
import tracemalloc
from collections.abc import Callable
from random import Random
from unittest.mock import patch

from msgspec import msgpack
from msgspec.structs import replace

from weightline.etcd import codec
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.records import versions
from weightline.records.machines import Inventory
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.versions import Archived, PackedManifest, Version

MANY_FILES = tuple(FileEntry(f"shard-{n}", 1000, f"{n:064x}", 2**20, f"{n:064x}") for n in range(2000))
never_unpacking = patch.object(PackedManifest, "unpacked", side_effect=AssertionError("it was unpacked"))


def manifest(number: int) -> Manifest:
    rng = Random(number)
    files = (
        FileEntry(
            f"model-{n:05}.safetensors", 4 * 10**9, rng.randbytes(32).hex(), 2**20, rng.randbytes(32).hex()
        )
        for n in range(20)
    )
    return Manifest(1, f"m:{number}", tuple(files), folders=("empty",))


def test_a_version_is_stored_with_its_whole_manifest_as_in_every_release():
    key, value = codec.write_of(Version("m:1", manifest(1), 2, 3.0))
    fields = {"type": "version", "name": "m:1", "manifest": manifest(1), "gpus": 2, "published_at": 3.0}
    assert msgpack.decode(codec.unseal(key, value)) == msgpack.decode(msgpack.encode(fields))
    read = codec.decode(Version, key, value)
    assert read == Version("m:1", manifest(1), 2, 3.0) != Version("m:1", manifest(2), 2, 3.0)
    assert read.manifest == replace(read, keep=1).manifest == manifest(1)
    assert Archived(read.bytes, read.digest) == Archived.of(manifest(1))
    assert replace(read, manifest=manifest(2)).digest == Archived.of(manifest(2)).identity


def test_a_scheduler_takes_in_held_versions_in_less_memory_than_their_manifests_alone_need():
    stored = [codec.write_of(Version(f"m:{n}", manifest(n), 1, 0.0)) for n in range(500)]
    scheduler = Scheduler(SchedulerSettings(), Random(0))
    tracemalloc.start()
    try:
        with never_unpacking:
            for pair in stored:
                scheduler.observe(codec.decode(Version, *pair), 0.0)
            scheduler.observe(Inventory("m0", 1, 1, tuple(scheduler.state.versions), "/w"), 0.0)
        taken = tracemalloc.get_traced_memory()[0]
        manifests = list(map(manifest, range(500)))
        assert taken < tracemalloc.get_traced_memory()[0] - taken
    finally:
        tracemalloc.stop()
    assert [each.manifest for each in scheduler.state.versions.values()] == manifests


def test_a_versions_source_on_the_hub_is_known_without_its_manifest():
    saved = Version("m:1", manifest(1), 1, 0.0, published_from="hf://org/model@abc")
    with never_unpacking:
        assert saved.hub_source == "org/model@abc"
        assert replace(saved, published_from="s3://bucket/model").hub_source == ""


def bytes_kept_by(work: Callable[[], object]) -> int:
    tracemalloc.start()
    try:
        work()
        gc.collect()
        return tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()


def test_a_version_whose_record_is_dropped_keeps_at_most_2500_bytes():
    def save_read_and_drop(name: str) -> int:
        return len(Version(name, Manifest(1, name, MANY_FILES), 1, 0.0).manifest.files)

    save_read_and_drop("purged:first")
    assert bytes_kept_by(lambda: [save_read_and_drop(f"purged:{n}") for n in range(10)]) <= 10 * 2500


def test_reading_every_large_manifest_in_turn_keeps_a_bounded_number_of_bytes(monkeypatch):
    monkeypatch.setattr(versions, "UNPACKED_BYTES", bound := 4 * 2**20)
    saved = [Version(f"m:{n}", Manifest(1, f"m:{n}", MANY_FILES), 1, 0.0) for n in range(20)]
    assert bytes_kept_by(lambda: [len(each.manifest.files) for each in saved]) <= bound
    assert saved[-1].manifest is saved[-1].manifest
