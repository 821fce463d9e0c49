from random import Random

from tests.support.faults.models import make_shard
from weightline.transfer.codec import FloatCodec


def test_some_shards_travel_packed_some_plain_and_some_both():
    codec, half = FloatCodec(), 150_000
    shards = [make_shard(Random(seed), 2 * half) for seed in range(20)]
    packs = {
        tuple(
            bool(codec.pack(part, memoryview(bytearray(int(len(part) * 0.98)))))
            for part in (shard[:half], shard[half:])
        )
        for shard in shards
    }
    assert packs == {(False, False), (False, True), (True, True)}
