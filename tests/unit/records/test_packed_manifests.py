"""A version keeps its manifest packed, and nothing that is stored or shown can tell."""

import tracemalloc
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from weightline.etcd import codec
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.records import versions
from weightline.records.machines import Inventory
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.versions import Archived, Version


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
    scheduler, unpacked = Scheduler(SchedulerSettings(), Random(0)), versions._unpacked.cache_info()
    tracemalloc.start()
    try:
        for pair in stored:
            scheduler.observe(codec.decode(Version, *pair), 0.0)
        scheduler.observe(Inventory("m0", 1, 1, tuple(scheduler.state.versions), "/w"), 0.0)
        taken = tracemalloc.get_traced_memory()[0]
        manifests = list(map(manifest, range(500)))
        assert taken < tracemalloc.get_traced_memory()[0] - taken
    finally:
        tracemalloc.stop()
    assert versions._unpacked.cache_info() == unpacked
    assert [each.manifest for each in scheduler.state.versions.values()] == manifests


def test_a_versions_source_on_the_hub_is_known_without_its_manifest():
    saved = Version("m:1", manifest(1), 1, 0.0, published_from="hf://org/model@abc")
    unpacked = versions._unpacked.cache_info()
    assert saved.hub_source == "org/model@abc"
    assert replace(saved, published_from="s3://bucket/model").hub_source == ""
    assert versions._unpacked.cache_info() == unpacked
